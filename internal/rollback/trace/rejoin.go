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
	var standIns, others []cluster.GroupID
	for _, g := range groups {
		if last := p.members[g]; p.mayStandIn() && last != nil && last.past != nil {
			standIns = append(standIns, g)
		} else {
			others = append(others, g)
		}
	}
	p.rejoined += len(groups)
	return cmp.Or(p.begin(standIns, true), p.begin(others, false))
}

// mayStandIn is false once there are scans, as a group judges those by all of its taint. One that already stands in
// is never asked to: they are first sent when the log is at rest, and plan replaces it before that.
func (p *party) mayStandIn() bool {
	return !p.closing && p.log.scans.isEmpty() && p.groups.Format.Has(format.StandIns)
}

// awaitsShares reports whether some group has yet to search its share, so that the log is far from its end.
func (p *party) awaitsShares() bool { return len(p.shares) < len(p.members) }

// A group hears of about 32 versions in the time that it takes to find one. A new leader is taken to be half as quick.
const heardPerFound = 64

// haveTimeForShares returns the early stand-ins that have caught up, and can search their own shares before the log could end anyway.
// A cold one catches up too late for that, and so keeps no other group from closing. See journal/digests-for-new-leaders.md.
func (p *party) haveTimeForShares() []cluster.GroupID {
	idle := slices.DeleteFunc(p.standIns(), func(g cluster.GroupID) bool {
		m := p.members[g]
		return !m.early || !m.rests() || m.heard < len(p.log.entries)
	})
	if len(idle) == 0 || p.awaitsShares() {
		return idle
	}
	from, unheard := len(p.log.entries), int64(0)
	for _, m := range p.members {
		if !m.rejoined {
			from = min(from, m.from)
		}
	}
	for _, e := range p.log.entries[max(from, p.log.forgotten):] {
		unheard += int64(e.mentions)
	}
	return slices.DeleteFunc(idle, func(g cluster.GroupID) bool { return p.members[g].found*heardPerFound >= unheard })
}

// begin has some groups start afresh.
func (p *party) begin(groups []cluster.GroupID, standsIn bool) error {
	for _, g := range groups {
		m := newMember()
		m.standsIn, m.rejoined, m.attempts, m.horizon = standsIn, true, 1, len(p.log.entries)
		m.early = p.awaitsShares()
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
