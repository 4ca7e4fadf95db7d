package trace

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/knownbug"
)

var errFull = errors.New("the disk is full")

func (*rows) LacksRoom(err error) bool { return errors.Is(err, errFull) }

func historiesIn(t *testing.T, rows Rows, prefix, from string, asOf hlc.Timestamp) (all []string) {
	t.Helper()
	for h, err := range Histories(rows, prefix, from, Moment{At: asOf}) {
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, fmt.Sprint(*h))
	}
	return all
}

// Disks fill and empty one by one, and leaders change. The other model has the same history, and room throughout.
func TestOverlaysReadLikeSavedRows(t *testing.T) {
	held := 0
	for seed := range seeds(100) {
		rng := rand.New(rand.NewPCG(seed, 4))
		m, roomy := newScanningModel(seed, 100, 5), newScanningModel(seed, 100, 5)
		m.packFrom = []int{0, 20, plenty}[seed%3]
		roomy.saveThrough(t, m.end)
		d := m.driver(t)
		for upTo := hlc.Timestamp(1); upTo < m.end; {
			upTo = min(upTo+1+hlc.Timestamp(rng.IntN(int(m.end)/4)), m.end)
			if m.rows.full = rng.IntN(2) == 0; rng.IntN(4) == 0 {
				d = m.driver(t)
			}
			for _, g := range m.groups {
				if g.rows.full = rng.IntN(2) == 0; rng.IntN(4) == 0 {
					g.lose()
				}
			}
			if err := d.Advance(t.Context(), upTo, true, func() {}); errors.Is(err, errFull) == (d.Saved().Through >= upTo) {
				t.Fatalf("seed %d: asked for %d, saved %d, and got %v", seed, upTo, d.Saved().Through, err)
			}
			checkList(t, m, "", "", d.Saved().Through)
			for i, g := range m.groups {
				overlay := g.part.overlay
				if overlay == nil || overlay.Through < upTo {
					t.Fatalf("seed %d: asked for %d, and the overlay is %v", seed, upTo, overlay)
				}
				held += len(overlay.rows)
				for prefix, from := range map[string]string{"": "", "a": "", "c": modelKeys[rng.IntN(len(modelKeys))]} {
					if got, want := historiesIn(t, overlay.Over(g.rows), prefix, from, upTo), historiesIn(t, roomy.groups[i].rows, prefix, from, upTo); !slices.Equal(got, want) {
						t.Fatalf("seed %d: as of %d the spans are\n%v, want\n%v", seed, upTo, got, want)
					}
				}
			}
		}
	}
	if held == 0 {
		t.Error("no overlay had a row")
	}
}

func TestAPlanThatStartsOnFullDisksReadsLikeOneThatWasCopied(t *testing.T) {
	loans := 0
	for seed := range seeds(30) {
		rng := rand.New(rand.NewPCG(seed, 6))
		plan, cut, end := sparseWorld(seed)
		plan.cut, plan.packFrom = cut, []int{0, 20, plenty}[seed%3]
		want := traced(t, plan, end)
		w, _, _ := sparseWorld(seed)
		w.plan, w.cut, w.packFrom = plan, cut, plan.packFrom
		d := w.driver(t)
		for upTo := cut + 1; upTo < end; upTo += 1 + hlc.Timestamp(rng.IntN(int(end)/4)) {
			for _, g := range w.groups {
				if g.rows.full = rng.IntN(4) > 0; rng.IntN(3) == 0 {
					g.lose()
				}
			}
			if err := d.Advance(t.Context(), upTo, true, func() {}); err != nil && !errors.Is(err, errFull) {
				t.Fatal(seed, err)
			}
			for i, g := range w.groups {
				overlay := g.part.overlay
				if overlay == nil || overlay.Through < upTo {
					t.Fatalf("seed %d: asked for %d, and the overlay is %v", seed, upTo, overlay)
				}
				if overlay.loan != nil {
					loans++
				}
				for prefix, from := range map[string]string{"": "", "k/1": "k/15"} {
					if got, want := historiesIn(t, overlay.Over(g.rows), prefix, from, upTo), historiesIn(t, plan.groups[i].rows, prefix, from, upTo); !slices.Equal(got, want) {
						t.Fatalf("seed %d: as of %d the spans are\n%v, want\n%v", seed, upTo, got, want)
					}
				}
			}
		}
		for _, g := range w.groups {
			g.rows.full = false
		}
		if got := traced(t, w, end); !slices.Equal(got, want) {
			t.Fatalf("seed %d: with room it saved\n%v, want\n%v", seed, got, want)
		}
		checkMarks(t, w, end)
	}
	if loans == 0 {
		t.Error("no part had a loan")
	}
}

func TestATraceThatOutgrowsItsMemoryOnFullDisksCanBeRead(t *testing.T) {
	w := newWorld(1, 1000, 0)
	const end = 100
	for v := hlc.Timestamp(2); v <= end; v++ {
		w.add(&entry{Change: change.Change{Key: fmt.Sprint(v), Version: v}, kind: Target})
	}
	g := w.groups[0]
	w.maxBacklogBytes, g.rows.full = 300, true
	err := w.driver(t).Advance(t.Context(), end, true, func() {})
	if !errors.Is(err, errFull) {
		t.Fatalf("the save gave %v", err)
	}
	if overlay := g.part.overlay; overlay != nil && overlay.Through >= end {
		err = nil
	}
	knownbug.Shows(t, "spent-reserve-refuses-conflict-lists", err)
}
