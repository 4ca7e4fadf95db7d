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

func TestAKeptWindowHoldsNoSpareMemoryAndSharesNone(t *testing.T) {
	w := newWorld(1, 100_000, 0)
	w.length = 50_000 // a guess that is far too high
	for v := range hlc.Timestamp(200) {
		w.add(&entry{Change: change.Change{Key: fmt.Sprint(int(v)), Version: v + 1}})
	}
	var kept []*Window
	for _, after := range []uint64{0, 100} {
		req := &pb.StepRequest{After: after, UpTo: after + 100, WindowBytes: 1 << 20, ReadBytes: 1 << 20, Shards: 2, FirstShards: []uint32{0}}
		window, _, err := ReadToKeep(t.Context(), w.groups[0], w, req)
		if err != nil || cap(window.list) > 2*len(window.list) || cap(window.text) > 2*len(window.text) || cap(window.reads) > 0 {
			t.Fatalf("room for %d events and %d bytes: %v", cap(window.list), cap(window.text), err)
		}
		kept = append(kept, window)
	}
	if e := kept[0].list[1]; e.version != 1 || string(kept[0].textAt(e.text)) != "0" {
		t.Errorf("the first window now begins with %+v", e)
	}
}
