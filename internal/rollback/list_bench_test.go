package rollback_test

import (
	"io"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/recantpb"
)

// BenchmarkList reads a whole conflict list in the largest pages from one node, as the Go client does, and then also encodes each as JSON.
func BenchmarkList(b *testing.B) {
	const conflicts = 400_000
	h := newHarness(b)
	d := h.tangle("job", conflicts)
	for _, form := range []string{"grpc", "json"} {
		b.Run(form, func(b *testing.B) {
			cpu, began := cpuTime(b), time.Now()
			for b.Loop() {
				rows, last := 0, ""
				for req := (&recantpb.ListConflictsRequest{Id: d.id, Limit: recantpb.MaxPageRows}); rows == 0 || req.Cursor != ""; {
					page, err := h.nodes[0].ListConflicts(h.ctx, req)
					if err != nil {
						b.Fatal(err)
					}
					for _, c := range page.GetConflicts() {
						if c.GetKey() <= last {
							b.Fatalf("%q follows %q", c.GetKey(), last)
						}
						rows, last = rows+1, c.GetKey()
					}
					if req.Cursor = page.GetCursor(); form == "json" {
						if err := apijson.Encode(io.Discard, page); err != nil {
							b.Fatal(err)
						}
					}
				}
				if rows != conflicts {
					b.Fatalf("%d conflicts", rows)
				}
			}
			b.ReportMetric(float64(b.N*conflicts)/time.Since(began).Seconds(), "rows/s")
			b.ReportMetric(float64(cpuTime(b)-cpu)/float64(b.N*conflicts), "cpu-ns/row")
		})
	}
}
