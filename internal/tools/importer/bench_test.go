package importer_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/node/nodetest"
	"github.com/harbor-mutual/recant/internal/tools/importer"
	"github.com/harbor-mutual/recant/internal/tools/intake"
)

const benchRows, benchFields = 50_000, 20

// policies returns the same records, of about 500 bytes each, in three forms.
func policies(prefix string, edition int, overwrite bool) (writes []client.Write, jsonl, csv []byte) {
	csv = []byte("key")
	for f := range benchFields {
		csv = fmt.Appendf(csv, ",field_%d", f)
	}
	for n := range benchRows {
		key, members := fmt.Sprint(prefix, n), make([]string, benchFields)
		csv = append(csv, "\n"+key...)
		for f := range members {
			cell := fmt.Sprint(n*31+f*7919+edition, ".25")
			members[f] = fmt.Sprintf(`"field_%d":%s`, f, cell)
			if f%2 == 1 {
				cell = fmt.Sprintf("holder %x", n*f*104729)
				members[f] = fmt.Sprintf(`"field_%d":%q`, f, cell)
			}
			csv = append(csv, ","+cell...)
		}
		value := "{" + strings.Join(members, ",") + "}"
		writes = append(writes, client.Write{Op: client.OpPut, Key: key, Value: []byte(value), Overwrite: overwrite})
		jsonl = fmt.Appendf(jsonl, `{"key":%q,"value":%s}`+"\n", key, value)
	}
	return writes, jsonl, csv
}

// BenchmarkImport compares an import with eight callers that write prepared batches. The three take
// turns on one cluster, so that whatever else the machine is doing falls on them alike.
func BenchmarkImport(b *testing.B) {
	for _, mode := range []string{"create", "overwrite"} {
		b.Run(mode, func(b *testing.B) {
			c, spent, overwrite := nodetest.Start(b, 3).Dial(), map[string]time.Duration{}, mode == "overwrite"
			forms := []string{"client", "jsonl", "csv"}
			for round := 0; b.Loop(); round++ {
				for turn := range forms {
					form, prefix := forms[(round+turn)%len(forms)], fmt.Sprintf("p/%d/%d/", round, turn)
					if overwrite {
						earlier, _, _ := policies(prefix, 0, false)
						writeInBulk(b, c, earlier)
					}
					writes, jsonl, csv := policies(prefix, 1, overwrite)
					began := time.Now()
					if form == "client" {
						writeInBulk(b, c, writes)
					} else {
						importAll(b, c, map[string][]byte{"jsonl": jsonl, "csv": csv}[form], overwrite)
					}
					spent[form] += time.Since(began)
				}
			}
			for form, total := range spent {
				b.ReportMetric(float64(b.N*benchRows)/total.Seconds(), form+"-rows/s")
			}
		})
	}
}

func writeInBulk(b *testing.B, c *client.Client, writes []client.Write) {
	var callers errgroup.Group
	callers.SetLimit(8)
	for batch := range slices.Chunk(writes, 2000) {
		callers.Go(func() error {
			for _, result := range c.Write(b.Context(), batch) {
				if result.Err != nil {
					return result.Err
				}
			}
			return nil
		})
	}
	if err := callers.Wait(); err != nil {
		b.Fatal(err)
	}
}

func importAll(b *testing.B, c *client.Client, file []byte, overwrite bool) {
	rows := intake.NewFile(bytes.NewReader(file), intake.Options{Defaults: client.Write{Overwrite: overwrite}})
	err := importer.Run(b.Context(), c, rows, importer.Options{}, func(batch []importer.Outcome) {
		for _, row := range batch {
			if row.Err != nil || row.Unchanged {
				b.Fatalf("line %d was not written: %v", row.Line, row.Err)
			}
		}
	})
	if err != nil {
		b.Fatal(err)
	}
}
