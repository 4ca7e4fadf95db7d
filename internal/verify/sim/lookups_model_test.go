package sim

import (
	"cmp"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/verify/lookups"
	"github.com/harbor-mutual/recant/recantpb"
)

// This file says which changes are tainted through lookups, by the manual alone.

// taintModel follows taint from some targets through a history, in its order.
type taintModel struct {
	byKey   map[string][]*recantpb.Change
	tainted map[string]map[uint64]bool
	// because has, for each key that a lookup has tainted, the first key to blame. hidden counts those that the lookup did not show.
	because map[string]string
	hidden  int
}

func traceByHand(history []*recantpb.Change, isTarget func(*recantpb.Change) bool) *taintModel {
	m := &taintModel{byKey: map[string][]*recantpb.Change{}, tainted: map[string]map[uint64]bool{}, because: map[string]string{}}
	for _, c := range history {
		tainted := isTarget(c) || slices.ContainsFunc(c.Reads, func(r *recantpb.Ref) bool { return m.tainted[r.Key][r.Version] })
		if c.Op == recantpb.Op_OP_REVERT {
			tainted = m.tainted[c.Key][c.Restores]
		}
		for _, l := range c.Scans {
			if !tainted {
				tainted = m.blame(c.Key, l)
			}
		}
		if m.byKey[c.Key] = append(m.byKey[c.Key], c); m.tainted[c.Key] == nil {
			m.tainted[c.Key] = map[uint64]bool{}
		}
		m.tainted[c.Key][c.Version] = tainted
	}
	return m
}

func (m *taintModel) blame(reader string, l *recantpb.ScanRange) bool {
	first, shown := "", false
	for key, all := range m.byKey {
		versions := slices.DeleteFunc(slices.Clone(all), func(c *recantpb.Change) bool {
			txn, _ := change.ParseTxnID(c.Txn)
			return cmp.Or(uint64(txn.Commit), c.Version) > l.AsOf
		})
		if strings.HasPrefix(key, l.Prefix) && lookups.Reads(l, versions, func(i int) bool { return m.tainted[key][versions[i].Version] }) {
			first, shown = min(cmp.Or(first, key), key), shown || lookups.Matches(l, key, versions[len(versions)-1].Value)
		}
	}
	if first == "" {
		return false
	}
	if m.because[reader] = first; !shown {
		m.hidden++
	}
	return true
}
