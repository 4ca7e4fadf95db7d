package trace

import (
	"cmp"
	"errors"
	"slices"
	"sort"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
)

// This file brings groups into a search that is under way (party.go).

// A group that has had maxAttempts without catching up has leaders that do not last for its share.
const maxAttempts = 6

// recover is for calls that failed. It takes on the children of any groups that have been split.
func (p *party) recover(failed []answer) error {
	for _, a := range failed { // its work may be what failed, and is then begun again
		p.members[a.group].working = false
	}
	if now := p.driver.Cluster.Groups(); !slices.Equal(now.IDs, p.groups.IDs) {
		return p.regroup(now)
	}
	for _, a := range failed {
		m := p.members[a.group]
		if !errors.Is(a.err, ErrLost) {
			return interruption{a.err}
		}
		if m.failures++; m.failures > maxAttempts {
			return a.err
		}
	}
	return nil
}

func (p *party) regroup(now Groups) error {
	current := map[cluster.GroupID]bool{}
	var children []cluster.GroupID
	for i, g := range now.IDs {
		if current[g] = true; p.members[g] == nil {
			next := sort.Search(len(p.groups.IDs), func(j int) bool { return p.groups.FirstShards[j] > now.FirstShards[i] })
			children, p.log.byGroup[g] = append(children, g), slices.Clone(p.log.byGroup[p.groups.IDs[next-1]])
		}
	}
	for g, m := range p.members {
		if !current[g] {
			p.wasted += m.cost
			delete(p.members, g)
			delete(p.log.byGroup, g)
		}
	}
	p.groups = now
	return p.rejoin(children)
}

// rejoin is for groups that do not have the search. It returns ErrLost if that ends it.
func (p *party) rejoin(groups []cluster.GroupID) error {
	if len(groups) == 0 {
		return nil
	}
	// A group judges scans by all of its taint. And while any has yet to search its share, the log is far from its end.
	mayStandIn := !p.closing && p.log.scans.isEmpty() && p.groups.Format.Has(format.StandIns) && len(p.shares) >= len(p.members)
	var standIns, others []cluster.GroupID
	for _, g := range groups {
		if last := p.members[g]; mayStandIn && last != nil && last.past != nil {
			standIns = append(standIns, g)
		} else {
			others = append(others, g)
		}
	}
	p.rejoined += len(groups)
	return cmp.Or(p.begin(standIns, true), p.begin(others, false))
}

// begin has some groups start afresh.
func (p *party) begin(groups []cluster.GroupID, standsIn bool) error {
	for _, g := range groups {
		m := newMember()
		m.standsIn, m.rejoined, m.attempts, m.horizon = standsIn, true, 1, len(p.log.entries)
		if last := p.members[g]; last != nil {
			m.attempts, m.past, m.found, p.wasted = last.attempts+1, last.past, last.found, p.wasted+last.cost
		}
		if p.log.room < 0 || m.attempts > maxAttempts {
			return ErrLost
		}
		p.members[g] = m
		p.push(m, p.driver.opening(false))
	}
	return nil
}

// pushSearch is for a new leader that has opened. It is spared the entries that its group has heard, unless a recovery
// has changed history since. Then it hears them all, so that the search ends if it finds other taint.
func (p *party) pushSearch(g cluster.GroupID, m *member) {
	switch {
	case m.past == nil || m.past.gaps != m.reply.GetGaps():
		m.standsIn = false
	case !m.standsIn && p.log.hashCut > 0 && p.log.room >= 0 && p.log.scans.isEmpty() && p.groups.Format.Has(format.HeldNews):
		m.digest = p.log.digestFor(g, p.room())
	}
	if m.standsIn || m.digest != nil {
		m.heard = m.past.heard
	}
	p.push(m, p.searching(m.standsIn))
}
