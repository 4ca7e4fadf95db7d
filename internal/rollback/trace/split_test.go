package trace

import (
	"cmp"
	"fmt"
	"strconv"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/store"
)

// A save writes the checkpoint at the cut, and is then cut short by the end of its group.
func TestHeirsThatCrossTheCutAgainCountEachTargetOnce(t *testing.T) {
	slow.Test(t)
	for seed := range seeds(30) {
		whole, cut, end := sparseWorld(seed)
		plan, _, _ := sparseWorld(seed)
		started, _, _ := sparseWorld(seed)
		whole.cut, plan.cut, started.cut, started.plan = cut, cut, cut, plan
		traced(t, whole, end)
		atCut, _ := whole.groups[0].rows.Get(cutRow)
		plan.groups[0].rows.Set(cutRow, atCut)
		plan.split(t, 0)
		started.split(t, 0)
		traced(t, plan, end)
		traced(t, started, end)
		if got, want := started.driver(t).Progress().Counts, whole.driver(t).Progress().Counts; got != want {
			t.Fatalf("seed %d: the started plan counts %+v, want %+v", seed, got, want)
		}
	}
}

// With little room for a backlog, a part may save as it reaches the cut. Its next leader goes on from there.
func TestAPlanThatSavesAtTheCutKeepsItsCheckpointThere(t *testing.T) {
	for seed := range uint64(10) {
		plan, cut, end := sparseWorld(seed)
		plan.cut, plan.maxBacklogBytes, plan.roundBytes = cut, 300, plenty
		if err := plan.driver(t).Advance(t.Context(), cut, false, func() {}); err != nil {
			t.Fatal(err)
		}
		for _, g := range plan.groups {
			g.lose()
		}
		plan.saveThrough(t, end)
		for _, g := range plan.groups {
			if c, err := readCheckpoint(g.rows, cutRow); err != nil || c.Through != cut {
				t.Errorf("seed %d: group %d has %+v at the cut %d: %v", seed, g.id, c, cut, err)
			}
		}
	}
}

// An heir saves a range again that its parent had begun to, and is then split itself.
func TestHeirsKeepPacksApartFromTheirOwnOfTheSameRange(t *testing.T) {
	const keys = 2000
	w, pack := newWorld(1, 500, 0), packName(0, keys)
	rows := w.groups[0].rows
	for every := 1; every <= 2; every *= 2 {
		rows.Set(directoryRow(pack).Key, directoryRow(pack).Value)
		for block := range packed(pack, func(yield func(name, value []byte) bool) {
			for n := 0; n < keys && yield(appendRun(nil, nil, []unsaved{{from: 1, key: fmt.Appendf(nil, "%04d", n)}})); n += every {
				continue
			}
		}) {
			rows.Set(block.Key, block.Value)
		}
		heirs := []*group{w.newGroup(0), w.newGroup(0)}
		heirOf := func(key string) int { n, _ := strconv.Atoi(key); return n / every % 2 }
		for row, err := range rows.Scan("", "") {
			if err := cmp.Or(err, Divide(row, 2, heirOf, func(heir int, row store.Row) { heirs[heir].rows.Set(row.Key, row.Value) })); err != nil {
				t.Fatal(err)
			}
		}
		rows = heirs[0].rows
	}
	if rows.Len() > keys/100 {
		t.Errorf("a quarter of the keys take %d rows", rows.Len())
	}
	next := 0
	for h, err := range Histories(rows, "", "", Moment{At: keys}) {
		if want := fmt.Sprintf("%04d", next); err != nil || h.Key != want || len(h.spans) != 1 {
			t.Fatalf("in place of %s comes %v, %v", want, h, err)
		}
		next += 4
	}
	if next != keys {
		t.Errorf("the keys end before %d", next)
	}
}
