package store

import (
	"errors"
	"fmt"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/slow"
)

// rebuild loads a new group from a pin and the history up to it.
func rebuild(t *testing.T, p *Pin) *Group {
	g := openStore(t, newDisk(t), tiny).Group(p.group.id)
	for reached := hlc.Timestamp(0); reached < p.at; {
		var fragment []byte
		var err error
		fragment, reached, err = p.group.History(Range{reached, p.at}, 50, 1<<20, noStep)
		check(t, errors.Join(err, g.Load(fragment)))
	}
	for from, more := "", true; more; more = from != "" {
		var page []byte
		var err error
		page, from, err = p.Rows(from, noStep)
		check(t, errors.Join(err, g.LoadRows(page, p.at)))
	}
	return g
}

// Pins are set at stamps between entries, between one entry's fragments, and inside fragments.
func TestAPinAndHistoryRebuildTheGroupAtItsStamp(t *testing.T) {
	t.Parallel()
	type state struct {
		stamp hlc.Timestamp
		model
	}
	d, s := newDice(3), openStore(t, newDisk(t), tiny)
	g := s.Group(testGroups[0])
	w, states := g.NewWriter(), []state{{}}
	pins := map[*Pin]int{} // the last state at or below each
	for index := range uint64(40) {
		var entry []byte
		for range 1 + d.IntN(4) {
			last := states[len(states)-1]
			m := last.clone()
			w.Begin(last.stamp + 1 + hlc.Timestamp(d.IntN(4)))
			for range d.IntN(8) {
				d.write(t, w, &m)
			}
			fragment, stamp := w.Commit()
			pins[g.Pin(max(1, last.stamp+hlc.Timestamp(d.Uint64N(uint64(stamp-last.stamp)))))] = len(states) - 1
			entry, states = append(entry, fragment...), append(states, state{stamp, m})
		}
		same(t, "StampOf", StampOf(entry), states[len(states)-1].stamp)
		if check(t, g.Apply(index+1, 1, entry)); d.oneIn(5) {
			check(t, s.Checkpoint())
		}
	}
	late := g.Pin(g.Applied().Stamp - 1)
	check(t, g.LoadRows(nil, 0))
	same(t, "a late pin is missed", errors.Is(late.Settle(), ErrMissed), true)

	missed := 0
	for p, i := range pins {
		t.Cleanup(p.Close)
		if p.at >= states[i+1].stamp {
			continue
		}
		inside := len(must(collectChanges(g.Changes(Range{states[i].stamp, p.at})))(t)) > 0
		same(t, "missed", errors.Is(p.Settle(), ErrMissed), inside)
		if inside {
			missed++
			continue
		}
		rebuilt := rebuild(t, p)
		d.checkAll(t, rebuilt, states[i].model)
		same(t, "the chain", must(rebuilt.Chain(p.at))(t), must(g.Chain(p.at))(t))
	}
	if missed < 10 || len(pins)-missed < 10 {
		t.Errorf("%d of %d pins were missed; the test needs both kinds", missed, len(pins))
	}
}

func TestANewRowChangesOnePageOfAPin(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	g := openStore(t, newDisk(t), Options{CacheBytes: 1 << 20}).Group(testGroups[0])
	pagesAfter := func(first, end int) map[string]bool {
		w := g.NewWriter()
		w.Begin(0)
		for i := first; i < end; i++ {
			w.SetRow(Rollbacks, fmt.Sprint(i), []byte{1})
		}
		fragment, stamp := w.Commit()
		p := g.Pin(stamp)
		defer p.Close()
		check(t, errors.Join(g.Load(fragment), g.LoadRows(nil, 0), p.Settle()))
		pages := map[string]bool{}
		for from, more := "", true; more; more = from != "" {
			page, next, err := p.Rows(from, noStep)
			check(t, err)
			pages[string(page)], from = true, next
		}
		return pages
	}
	before, changed := pagesAfter(0, 100_000), 0
	for page := range pagesAfter(100_000, 100_001) {
		if !before[page] {
			changed++
		}
	}
	if len(before) < 3 || changed != 1 {
		t.Errorf("%d of %d pages changed", changed, len(before))
	}
}
