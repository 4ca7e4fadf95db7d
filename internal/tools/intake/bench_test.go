package intake

import (
	"bytes"
	"fmt"
	"testing"
)

func BenchmarkRecords(b *testing.B) {
	const rows, pairs = 50_000, 10
	files := map[string][]byte{"csv": []byte("key")}
	for f := range pairs {
		files["csv"] = fmt.Appendf(files["csv"], ",amount_%d,holder_%[1]d", f)
	}
	for n := range rows {
		cells, members := fmt.Appendf(nil, "\np/%d", n), []byte(nil)
		for f := range pairs {
			cells = fmt.Appendf(cells, ",%d.25,holder %x", n*31+f, n*f*104729)
			members = fmt.Appendf(members, `,"amount_%d":%d.25,"holder_%[1]d":"holder %[3]x"`, f, n*31+f, n*f*104729)
		}
		files["csv"] = append(files["csv"], cells...)
		files["jsonl"] = fmt.Appendf(files["jsonl"], `{"key":"p/%d","value":{%s}}`+"\n", n, members[1:])
	}
	for _, form := range []string{"csv", "jsonl"} {
		b.Run(form, func(b *testing.B) {
			for b.Loop() {
				for row, err := range NewFile(bytes.NewReader(files[form]), Options{}).Rows {
					if err != nil || row.Err != nil {
						b.Fatal(err, row.Err)
					}
				}
			}
			b.ReportMetric(float64(b.N*rows)/b.Elapsed().Seconds(), "rows/s")
		})
	}
}
