package trace

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store"
)

// sweep is the oracle: all the groups' events pass through one table, in
// version order. A change is above everything that it read, so each is settled the moment it is met.
// It leaves its rows with the driver.
func sweep(t *testing.T, w *world, upTo hlc.Timestamp) {
	t.Helper()
	var all []*entry
	for _, g := range w.groups {
		all = append(all, g.within(store.Range{UpTo: upTo})...)
	}
	slices.SortStableFunc(all, func(a, b *entry) int { return cmp.Compare(a.Version, b.Version) })
	p, keys := NewPart(Config{Rows: w.rows, Pacer: w, Memory: w.memory, PackFrom: w.packFrom}), slices.Sorted(maps.Keys(w.versions))
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	must(p.load(t.Context()))
	for _, e := range all {
		reads := slices.Clip(e.Reads)
		for _, scan := range e.Scans {
			for _, key := range keys {
				if scan.Place(key) == 0 {
					reads = append(reads, change.Ref{Key: key, Version: w.versionAt(key, scan.AsOf)})
				}
			}
		}
		one := newEvents()
		p.step = &step{events: &one, causes: map[uint32]cause{}}
		one.fill(one.place(e.Version), e.kind, &e.Change)
		var drawn change.Ref // the oldest tainted version from its own key's past, which for a resolve comes before any other cause
		for _, read := range slices.Backward(reads) {
			inSpan, _, err := p.inTaintedSpan(hashedKey(read.Key), read.Version)
			if must(err); !inSpan || w.byRef[read] == nil {
				continue
			}
			if e.kind.draws() && read.Key == e.Key && read.Version < cmp.Or(drawn.Version, e.Prev) {
				drawn = read
			}
			first := cmp.Or(drawn, read)
			p.step.causes[1] = cause{key: []byte(first.Key), version: first.Version}
		}
		p.Source = w.groupOf(e.Key)
		must(p.take(1, hashedKey(e.Key)))
	}
	p.progress.Through = upTo
	must(p.save(t.Context()))
	p.Unload()
}

func describe(histories []*History, c checkpoint) (all []string) {
	for _, h := range histories {
		all = append(all, fmt.Sprint(h))
	}
	return append(all, fmt.Sprintf("%+v %v", c.Progress, maps.Collect(maps.All(c.unconditional))))
}

// swept returns all that the oracle saves.
func swept(t *testing.T, w *world, upTo hlc.Timestamp) []string {
	t.Helper()
	sweep(t, w, upTo)
	c, err := readCheckpoint(w.rows, checkpointRow)
	if err != nil {
		t.Fatal(err)
	}
	c.Through, w.groups = upTo, []*group{{rows: w.rows}}
	return describe(w.histories(t, "", "", upTo), c)
}

// traced returns all that the groups save.
func traced(t *testing.T, w *world, upTo hlc.Timestamp) []string {
	t.Helper()
	d := w.saveThrough(t, upTo)
	return describe(w.histories(t, "", "", upTo), d.saved)
}
