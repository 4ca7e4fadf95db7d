package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// Work takes no time in a simulation, so a call's time counts its rounds between nodes.
func TestAPageTakesFewRoundsHoweverManyGroups(t *testing.T) {
	slow.Test(t)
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

// Simulated groups stamp a batch at one instant, so pages end among changes that share a version. What
// each page must hold is worked out from the writes' results, and not from another audit.
func TestEveryCursorLeadsToItsOwnRowsThoughVersionsTie(t *testing.T) {
	slow.Test(t)
	simulate(t, withGroups(oneGroup(3), 5, 16), func(w *world) {
		dice := rand.New(rand.NewPCG(1, 2))
		var history []*recantpb.Change
		for batch := range 40 {
			req := &recantpb.WriteRequest{}
			for i := range 1 + dice.IntN(400) {
				prefix := "a"
				if batch/10 == 2 && dice.IntN(100) > 0 { // a stretch in which a look ahead gives up
					prefix = "b"
				}
				key := fmt.Sprintf("%s/%x/%d", prefix, dice.Uint32(), i)
				req.Writes = append(req.Writes, &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: key, Value: valueOf(key)})
			}
			resp, err := call(w.machines[0], recantpb.RecantClient.Write, req)
			if err != nil {
				w.t.Fatal(err)
			}
			for i, result := range resp.Results {
				history = append(history, &recantpb.Change{Key: req.Writes[i].Key, Version: result.Version, Value: req.Writes[i].Value})
			}
		}
		slices.SortFunc(history, func(a, b *recantpb.Change) int {
			return cmp.Or(cmp.Compare(a.Version, b.Version), strings.Compare(a.Key, b.Key))
		})
		same := func(a, b *recantpb.Change) bool {
			return a.Key == b.Key && a.Version == b.Version && string(a.Value) == string(b.Value)
		}
		ties, leaps := 0, 0
		for round := range 12 {
			req := &recantpb.AuditRequest{Prefix: []string{"", "a"}[round%2]}
			left := slices.DeleteFunc(slices.Clone(history), func(c *recantpb.Change) bool { return !strings.HasPrefix(c.Key, req.Prefix) })
			usual := pick[uint32](dice, 37, 201, 250)
			for len(left) > 0 {
				req.Limit, req.LookAhead = pick(dice, usual, usual, usual, usual, usual-1, usual+1, 1), dice.IntN(4) == 0
				page, err := call(pick(dice, w.machines...), recantpb.RecantClient.Audit, req)
				rows := min(int(req.Limit), len(left))
				if err != nil || !slices.EqualFunc(page.Changes, left[:rows], same) || (page.Cursor == "") != (rows == len(left)) {
					w.t.Fatalf("with %d rows left, {%v} gave %d rows and the cursor %q: %v", len(left), req, len(page.GetChanges()), page.GetCursor(), err)
				}
				if req.Cursor = page.Cursor; len(page.Ahead) > 0 && dice.IntN(2) == 0 {
					leap := dice.IntN(len(page.Ahead))
					req.Cursor, rows, leaps = page.Ahead[leap], rows+(leap+1)*int(page.AheadRows), leaps+1
				}
				if rows < len(left) && left[rows-1].Version == left[rows].Version {
					ties++
				}
				left = left[rows:]
			}
		}
		if w.t.Logf("%d pages ended within a version, and %d cursors led ahead", ties, leaps); ties == 0 || leaps == 0 {
			w.t.Error("the pages did not meet what this test is for")
		}
	})
}
