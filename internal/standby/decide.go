package standby

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// All that a mirror decides is decided here, from a situation. The puller and the applier only carry it out.
// model_test.go explores that together with count: once faults end, the cut reaches the present from every state.

// A mirror that lags by less than fresh passes its entries on, so that they cross between the regions once.
const fresh = 1500 * time.Millisecond

// situation is what one mirror knows.
type situation struct {
	// own is how it stands now.
	own mirror
	// due is the stamp of the first entry that it has yet to apply, or hlc.Max. overflows says that it has too many of those.
	due       hlc.Timestamp
	overflows bool
	// leaving says that its group has been split, or is mirrored elsewhere, so it fetches no copy.
	leaving bool

	tally
	// counted is how the tally has it, and peers are its group's other mirrors that are up, of which the first few come before it.
	counted mirror
	peers   []mirror
	earlier int
}

// step is what a mirror is to do.
type step struct {
	pull, copy bool
	applyUpTo  hlc.Timestamp
	// away is what it must say of itself, from now until it has applied or copied.
	away bool
}

func (s situation) decide() step {
	hasRoom, spare := s.own.failures != noRoom, s.counted.spare
	leads := spare && s.torn && !s.own.needsCopy
	copies := spare && s.own.needsCopy && hasRoom && !s.leaving && !s.awaitsScout()
	stride := s.rear
	if leads {
		stride = s.front
	}
	next := step{
		// A line that overflows waits only for entries that it can apply, or for other lines to log the next cut.
		pull:      hasRoom && (!s.overflows || s.due > stride.limit && s.own.Received < stride.next),
		applyUpTo: s.rear.limit,
		away:      s.clear && (copies || leads && s.own.Received > s.rear.limit),
	}
	if next.away && s.own.away != 0 && s.counted.away == s.own.away {
		next.copy, next.applyUpTo = copies, stride.limit
	}
	return next
}

// awaitsScout reports whether another mirror is to fetch a copy for all. One that keeps failing is no longer the scout.
func (s situation) awaitsScout() bool {
	return len(s.copySources()) == 0 && slices.ContainsFunc(s.peers, func(p mirror) bool { return p.scout && p.needsCopy && (s.torn || p.Lacks != 0 || p.away != 0) })
}

// copySources returns the nearby mirrors whose copy would get this one further.
func (s situation) copySources() []cluster.NodeID {
	have := s.own.Received
	if s.own.Lacks != 0 { // it may be damaged
		have = s.own.Applied
	}
	return s.nearby(func(p mirror) bool { return p.Applied > have && !p.needsCopy })
}

// healSources returns the nearby mirrors that have the history which this one lacks. With none, it waits while an earlier one is fetching that.
func (s situation) healSources() (near []cluster.NodeID, waits bool) {
	near = s.nearby(func(p mirror) bool { return p.Lacks == 0 && p.Applied >= s.own.Lacks })
	return near, len(near) == 0 && slices.ContainsFunc(s.peers[:s.earlier], func(p mirror) bool { return p.Lacks != 0 && !p.needsCopy && p.failures == 0 })
}

// feeder returns the nearby mirror to pull from, or zero: the first that is fresh, or any that is well ahead. It takes the serving region's time.
func (s situation) feeder(now hlc.Timestamp) cluster.NodeID {
	for i, p := range s.peers {
		if p.keptAfter <= s.own.Received && (p.Received > s.own.Received.Add(fresh) || i < s.earlier && !p.needsCopy && p.Received.Add(fresh) > now) {
			return p.Node
		}
	}
	return 0
}

// lastFeeders returns the nearby mirrors that have any of the next entries, for when the other region does not answer.
func (s situation) lastFeeders() []cluster.NodeID {
	return s.nearby(func(p mirror) bool { return p.keptAfter <= s.own.Received && p.Received > s.own.Received })
}

func (s situation) nearby(serves func(mirror) bool) (nodes []cluster.NodeID) {
	for _, p := range s.peers {
		if serves(p) {
			nodes = append(nodes, p.Node)
		}
	}
	return nodes
}

// wantedFrom returns the first entry that some mirror of a group may lack. One that is unheard may lack any, until it is dead.
func (t *tallied) wantedFrom(layout *cluster.Layout, g cluster.GroupID) uint64 {
	logged := uint64(math.MaxUint64 - 1)
	for _, id := range layout.MirrorsOf(g) {
		if i := slices.IndexFunc(t.mirrors[g], func(m mirror) bool { return m.Node == id }); i >= 0 {
			logged = min(logged, t.mirrors[g][i].index)
		} else if !layout.Node(id).Dead {
			logged = 0
		}
	}
	return logged + 1
}

// inStep reports whether a mirror is whole and has the cut, or nearly, and that can move.
func (t tally) inStep(m mirror, within time.Duration) bool {
	return !t.torn && m.Lacks == 0 && !m.needsCopy && m.Received > 0 && m.Applied <= t.cut && t.cut <= min(t.last, m.Received.Add(within))
}

// relieves reports whether a group can do without the mirrors that the layout no longer lists.
func (t *tallied) relieves(layout *cluster.Layout, g cluster.GroupID) bool {
	able := slices.DeleteFunc(slices.Clone(t.mirrors[g]), func(m mirror) bool { return !slices.Contains(layout.Mirrors[g], m.Node) || !t.inStep(m, 0) })
	return len(able) > layout.Replicas()/2
}

// situationOf fills in what the tally and the layout say. Mirrors that are no longer listed come last.
func (t *tallied) situationOf(own mirror, layout *cluster.Layout, silent func(cluster.NodeID) bool) situation {
	placed := layout.MirrorsOf(own.Group)
	place := func(m mirror) uint { return uint(slices.Index(placed, m.Node)) }
	s := situation{own: own, tally: t.tally, leaving: layout.Ended(own.Group) || !slices.Contains(placed, own.Node)}
	for _, m := range t.mirrors[own.Group] {
		if m.Node == own.Node {
			s.counted = m
		} else if !silent(m.Node) {
			if s.peers = append(s.peers, m); place(m) < place(own) {
				s.earlier++
			}
		}
	}
	slices.SortStableFunc(s.peers, func(a, b mirror) int { return cmp.Compare(place(a), place(b)) })
	return s
}
