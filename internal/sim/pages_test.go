package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

// Work takes no time in a simulation, so a call's time counts its rounds between nodes.
func TestAPageTakesFewRoundsHoweverManyGroups(t *testing.T) {
	const batches, batchItems, pageRows = 40, 250, 250
	simulate(t, withGroups(oneGroup(3), 12, 64), func(w *world) {
		via := w.machines[0]
		for batch := range batches {
			req := &recantpb.WriteRequest{}
			for i := range batchItems {
				key := fmt.Sprintf("k%05d", batch*batchItems+i)
				req.Writes = append(req.Writes, &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: key, Value: valueOf(key)})
			}
			if _, err := call(via, recantpb.RecantClient.Write, req); err != nil {
				w.t.Fatal(err)
			}
		}
		timed := func(work func() error) float64 {
			began := time.Now()
			if err := work(); err != nil {
				w.t.Fatal(err)
			}
			return float64(time.Since(began)) / float64(2*w.latency)
		}
		overhead := timed(func() error { _, err := call(via, recantpb.RecantClient.Routes, &recantpb.RoutesRequest{}); return err })
		require := func(what string, most float64, page func(cursor string) (rows int, next string, err error)) {
			rounds, pages, rows := 0.0, 0.0, 0
			for cursor := ""; pages == 0 || cursor != ""; pages++ {
				rounds += timed(func() (err error) {
					var n int
					n, cursor, err = page(cursor)
					rows += n
					return err
				}) - overhead
			}
			if w.t.Logf("%s: %.2f rounds a page", what, rounds/pages); rows != batches*batchItems || rounds/pages > most {
				w.t.Errorf("%s: %d rows, and %.2f rounds a page", what, rows, rounds/pages)
			}
		}
		audit := func(limit uint32) func(string) (int, string, error) {
			return func(cursor string) (int, string, error) {
				page, err := call(via, recantpb.RecantClient.Audit, &recantpb.AuditRequest{Limit: limit, Cursor: cursor})
				return len(page.GetChanges()), page.GetCursor(), err
			}
		}
		require("an export", 1.8, audit(pageRows))
		require("a person's audit", 3.5, audit(100))
		require("a scan", 3, func(cursor string) (int, string, error) {
			page, err := call(via, recantpb.RecantClient.Scan, &recantpb.ScanRequest{Limit: pageRows, Cursor: cursor})
			return len(page.GetRecords()), page.GetCursor(), err
		})
	})
}
