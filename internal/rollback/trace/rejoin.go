package trace

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
)

// This file brings groups into a search that is under way (party.go).

// recover is for a call that failed. It takes on the children of any groups that have been split.
func (p *party) recover(failure error) error {
	for _, m := range p.members { // its work may be what failed, and is then begun again
		m.working = false
	}
	now := p.driver.Cluster.Groups()
	if slices.Equal(now.IDs, p.groups.IDs) {
		if !errors.Is(failure, ErrLost) {
			return interruption{failure}
		}
		if p.failures++; p.failures > maxAttempts {
			return failure
		}
		return nil // the next call shows which group it was
	}
	current := map[cluster.GroupID]bool{}
	var children []cluster.GroupID
	for _, g := range now.IDs {
		if current[g] = true; p.members[g] == nil {
			children = append(children, g)
		}
	}
	for g, m := range p.members {
		if !current[g] {
			p.wasted += m.cost
			delete(p.members, g)
		}
	}
	p.groups = now
	return p.rejoin(children)
}

// rejoin is for groups that do not have the search. It returns ErrLost if that ends it.
func (p *party) rejoin(groups []cluster.GroupID) error {
	// A group judges scans by all of its taint.
	mayStandIn := p.rejoined > 0 && !p.closing && p.log.scans.isEmpty() && p.groups.Format.Has(format.StandIns)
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

// begin has some groups start afresh, in a new lane.
func (p *party) begin(groups []cluster.GroupID, standsIn bool) error {
	if len(groups) == 0 {
		return nil
	}
	if p.log.room < 0 {
		return ErrLost
	}
	l, req, heard := &lane{id: max(rand.Uint64(), 1), standsIn: standsIn}, p.searching(), 0
	if req.OnlyReaders = standsIn; standsIn {
		heard = len(p.log.entries)
		for _, g := range groups {
			heard = min(heard, p.members[g].past.heard)
		}
	}
	p.push(l, p.driver.opening(false), 0)
	first := l.head
	p.push(l, req, heard)
	p.lanes = append(p.lanes, l)
	for _, g := range groups {
		m := &member{lane: l, at: first, rejoined: true, attempts: 1, horizon: len(p.log.entries)}
		if last := p.members[g]; last != nil {
			m.attempts, m.past, m.found, p.wasted = last.attempts+1, last.past, last.found, p.wasted+last.cost
		}
		if p.members[g] = m; m.attempts > maxAttempts {
			return ErrLost
		}
	}
	return nil
}
