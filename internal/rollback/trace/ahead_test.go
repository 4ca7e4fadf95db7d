package trace

import (
	"fmt"
	"iter"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store"
)

type countedRows struct {
	Rows
	scans int
}

func (r *countedRows) Scan(prefix, from string) iter.Seq2[store.Row, error] {
	r.scans++
	return r.Rows.Scan(prefix, from)
}

// A window that several rollbacks share may begin below the watermark of one.
func TestAWindowReadsNoRowForEventsThatWereTaken(t *testing.T) {
	const keys, rounds = 100, 5
	w := newWorld(1, plenty, 0)
	at := func(round, key int) hlc.Timestamp { return hlc.Timestamp(1000*(round+1) + key) }
	for round := range rounds { // a target, and then undos of it and of each other
		for key := range keys {
			e := &entry{Change: change.Change{Key: fmt.Sprint(key), Version: at(round, key)}, kind: Target}
			if round > 0 {
				e.kind, e.Op, e.Prev = Revert, change.Revert, at(round-1, key)
			}
			if round > 1 {
				e.Restores = at(round-2, key)
			}
			w.add(e)
		}
	}
	end := at(rounds, 0)
	d := w.saveThrough(t, end)
	part := w.groups[0].part
	rows := &countedRows{Rows: part.Rows}
	part.Rows = rows

	s := d.newStep()
	window, err := s.read(t.Context(), store.Range{After: at(3, 0) - 1, UpTo: end + 1}, plenty)
	if err == nil {
		_, err = s.askWith(t.Context(), &pb.StepRequest{Do: pb.StepRequest_BEGIN, After: uint64(window.After), UpTo: uint64(window.UpTo)}, window.inbound)
	}
	if err != nil || rows.scans > 0 {
		t.Errorf("%d look-ups, and the error %v", rows.scans, err)
	}
}
