package trace

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/watch"
	"github.com/harbor-mutual/recant/internal/store"
)

// bystander is a group's history as it is to no pass in particular.
type bystander struct{ *group }

func (b bystander) KindOf(*change.Change) Kind {
	if b.last.is(Resolve) {
		return Edit | Drawing
	}
	return b.last.kind &^ AfterCut
}

// watched returns the index of the group's present leader.
func (g *group) watched() *watch.Index {
	if g.index == nil {
		room := new(atomic.Int64)
		room.Store(plenty)
		g.index = watch.New(func(string) iter.Seq2[watch.Key, error] { return WatchedKeys(g.rows) }, room)
		g.index.Changed("rb", 0)
	}
	return g.index
}

// touched has all the groups read and check a range.
func (w *world) touched(t *testing.T, r store.Range) (is bool) {
	windows, inbound := make([]*Window, len(w.groups)), make([][]*pb.Reads, len(w.groups))
	req := &pb.StepRequest{After: uint64(r.After), UpTo: uint64(r.UpTo), WindowBytes: plenty, ReadBytes: plenty, Shards: w.shards, FirstShards: w.Groups().FirstShards}
	var scans []change.Scan
	for i, g := range w.groups {
		windows[i] = NewWindow()
		resp, err := windows[i].Read(t.Context(), bystander{g}, w, req)
		if err != nil {
			t.Fatal(err)
		}
		for _, reads := range resp.Reads {
			inbound[reads.Range] = append(inbound[reads.Range], reads)
		}
		for _, scan := range windows[i].Scans() {
			scans = append(scans, change.ScanOf(scan))
		}
	}
	for i, g := range w.groups {
		if err := windows[i].Deliver(t.Context(), w, inbound[i]); err != nil {
			t.Fatal(err)
		}
		g.watched().Refresh(t.Context(), w)
		selected := slices.ContainsFunc(g.within(r), func(e *entry) bool { return e.kind&AfterCut != 0 })
		is = is || selected || len(g.watched().Touched(t.Context(), w, windows[i].Touches, scans)) > 0
	}
	return is
}

// finishedModel has some writes with no condition, and returns when its last decision was.
func finishedModel(seed uint64) (m *model, ended hlc.Timestamp) {
	m, ended = newScanningModel(seed, []int{15, 40, 150}[seed%3], int(seed%2)*30), 2
	for _, key := range m.keys() {
		for _, e := range m.byKey[key] {
			if e.kind&^AfterCut <= Overwrite && e.Version%5 == 0 {
				e.kind, e.Actor = e.kind|Unconditional, "ann"
			}
			if e.isDecision() || e.is(Target, Undo) {
				ended = max(ended, e.Version)
			}
		}
	}
	return m, ended
}

// Failed steps leave some groups ahead of the driver when a range is checked.
func TestATraceThatSkipsUntouchedRangesIsTheSweeps(t *testing.T) {
	beside(t)
	var skipped, taken int
	for seed := range seeds(900) {
		rng := rand.New(rand.NewPCG(seed, 7))
		m, ended := finishedModel(seed)
		m.packFrom = []int{0, plenty}[rng.IntN(2)]
		d := m.saveThrough(t, ended)
		m.failOneIn, m.loseOneIn = 12*rng.IntN(2), 100*rng.IntN(2)
		for saved := d.Saved(); saved.Through < m.end; saved = d.Saved() {
			if rng.IntN(30) == 0 {
				m.split(t, 2*rng.Uint32N(m.shards/2))
			}
			upTo := min(saved.Through+1+hlc.Timestamp(rng.IntN(3)), m.end)
			if !m.touched(t, store.Range{After: saved.Through, UpTo: upTo}) {
				saved.Through, skipped = upTo, skipped+1
				d.Skip(saved)
			} else if taken++; errors.Is(d.Advance(t.Context(), upTo, true, func() {}), errInjected) && rng.IntN(2) == 0 {
				d = m.driver(t)
			}
			if got := d.Saved(); seed%3 < 2 && got.Counts != m.counts(got.Through) {
				t.Fatalf("seed %d has %+v, want %+v", seed, got, m.counts(got.Through))
			}
		}
		plain, _ := finishedModel(seed)
		if got, want := describe(m.histories(t, "", "", m.end), d.saved), swept(t, plain.world, m.end); !slices.Equal(got, want) {
			t.Fatalf("seed %d gives\n%v, want\n%v", seed, got, want)
		}
	}
	if skipped < taken/2 {
		t.Errorf("only %d ranges were skipped, and %d taken", skipped, taken)
	}
}

func TestOrdinaryWorkOnARollbacksKeysTouchesNothing(t *testing.T) {
	w := newWorld(2, plenty, 0)
	add := func(version hlc.Timestamp, key string, kind Kind, reads ...change.Ref) {
		w.add(&entry{Change: change.Change{Key: key, Version: version, Prev: w.versionAt(key, version), Reads: reads}, kind: kind})
	}
	add(2, "reverted", Target)
	add(3, "edited", Target)
	add(4, "edited", Edit)
	add(5, "reverted", Undo)
	add(6, "edited", Conflict)
	d := w.saveThrough(t, 6)
	add(7, "other", Overwrite, change.Ref{Key: "reverted", Version: 5})
	add(8, "reverted", Edit)
	add(9, "edited", Edit)
	add(10, "late", Overwrite, change.Ref{Key: "edited", Version: 9})
	if w.touched(t, store.Range{After: 6, UpTo: 9}) || !w.touched(t, store.Range{After: 9, UpTo: 10}) {
		t.Fatal("only the last change matters")
	}
	saved, held := d.Saved(), w.groupOf("edited").part.table
	saved.Through = 9
	d.Skip(saved)
	if err := d.Advance(t.Context(), 10, true, func() {}); err != nil || !w.open()["late"] || w.groupOf("edited").part.table != held {
		t.Error(cmp.Or(err, fmt.Errorf("the marks are %v, or the keys were read back", w.open())))
	}
}
