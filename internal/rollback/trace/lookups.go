package trace

import (
	"context"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/rollback/fieldtaint"
)

// judgeLookups returns, by number, the first key of which each of the step's lookups read a tainted version.
func (s *step) judgeLookups(ctx context.Context, keys *timeline) (map[int]string, error) {
	type index struct{ prefix, field string }
	p, numbers := s.part, map[index][]int{}
	for i, scan := range s.judged.scans {
		if x := (index{scan.Prefix, scan.Field}); scan.IsLookup() {
			numbers[x] = append(numbers[x], i)
		}
	}
	verdicts := map[int]string{}
	for x, some := range numbers {
		reach, free := change.Scan{Prefix: x.prefix, AsOf: hlc.Max}, int(p.Memory.Keys-p.account())
		c := fieldtaint.Case{
			History: p.History, Pace: func() error { return p.Pacer.Step(ctx) }, Room: (p.lookups.Size() + free) / 2,
			Keys:    func(yield func(string, []fieldtaint.Spell) bool) { keys.eachTaintedFrom(&reach, yield) },
			Excused: func(n int, key string) bool { return s.excuses(ctx, &s.judged.scans[some[n]], key) },
		}
		for _, i := range some {
			c.Lookups, reach.AsOf = append(c.Lookups, s.judged.scans[i].Scan), min(reach.AsOf, s.judged.scans[i].AsOf)
		}
		first, err := p.lookups.First(c)
		if err != nil {
			return nil, err
		}
		for n, i := range some {
			verdicts[i] = first[n]
		}
	}
	return verdicts, nil
}

// eachTaintedFrom yields, in order, the keys in a scan's range that are tainted at its time or later. It reports whether to go on.
func (n *timeline) eachTaintedFrom(scan *change.Scan, yield func(string, []fieldtaint.Spell) bool) bool {
	for ; n != nil && scan.AsOf < n.ended; n = n.right {
		place := scan.Place(n.key)
		if place < 0 {
			continue
		}
		if !n.left.eachTaintedFrom(scan, yield) || place > 0 {
			return false
		}
		if spells := n.spells(); len(spells) > 0 && scan.AsOf < spells[len(spells)-1].Until && !yield(n.key, spells) {
			return false
		}
	}
	return true
}

func (n *timeline) spells() (spells []fieldtaint.Spell) {
	for _, m := range n.marks {
		if m.tainted {
			spells = append(spells, fieldtaint.Spell{From: m.from, Until: hlc.Max})
		} else if len(spells) > 0 {
			spells[len(spells)-1].Until = m.from
		}
	}
	return spells
}

// ReadBy reports whether a scan read the key, which must be in its range and tainted at its time.
func (h *History) ReadBy(scan change.Scan, history fieldtaint.History, pace func() error) (bool, error) {
	if !scan.IsLookup() {
		return true, nil
	}
	var n timeline
	n.prepend(h.spans)
	return n.readBy(h.Key, scan, history, pace)
}

// readBy reports whether a lookup read a tainted version of the key whose marks these are.
func (n *timeline) readBy(key string, scan change.Scan, history fieldtaint.History, pace func() error) (bool, error) {
	first, err := new(fieldtaint.Judge).First(fieldtaint.Case{
		History: history, Pace: pace, Lookups: []change.Scan{scan}, Keys: func(yield func(string, []fieldtaint.Spell) bool) { yield(key, n.spells()) },
	})
	return err == nil && first[0] != "", err
}
