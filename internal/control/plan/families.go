package plan

import (
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// family is all the heirs of one of a cluster's first groups. Each of them begins with that group's whole history, and
// a node keeps one copy of it for all that it holds. So the fewer nodes a family is on, the less disk it takes.
// journal/history-after-growth.md has the counts.
//
// A nil family is that of a group whose place does not matter.
type family struct {
	groups []cluster.GroupID
	// held counts its groups on each node that has any. It follows the draft.
	held map[cluster.NodeID]int
}

func (f *family) count(id cluster.NodeID, sign int) {
	if f == nil {
		return
	}
	if f.held[id] += sign; f.held[id] == 0 {
		delete(f.held, id)
	}
}

func (f *family) on(id cluster.NodeID) int {
	if f == nil {
		return 0
	}
	return f.held[id]
}

// findFamilies must come before any group is counted. A parent speaks for its heirs until they have been measured.
func (p *planner) findFamilies() {
	worthwhile := map[cluster.Span]*family{}
	for _, n := range p.Nodes {
		if d := p.disk(n.ID); d != nil {
			for _, g := range d.Inherited {
				if g != cluster.ControlGroup && p.HasGroup(g) {
					worthwhile[p.RangeOf(g).Stored()] = &family{held: map[cluster.NodeID]int{}}
				}
			}
		}
	}
	p.families = map[cluster.GroupID]*family{}
	for _, r := range p.Ranges {
		if f := worthwhile[r.Stored()]; f != nil && r.Stored() != r.Span() {
			p.families[r.Group], f.groups = f, append(f.groups, r.Group)
		}
	}
}

// keepsTogether is the moveFilter that sends a group to its own family's nodes. An empty node goes to the family that most needs one.
func (p *planner) keepsTogether(g cluster.GroupID, to cluster.NodeID) bool {
	f := p.families[g]
	if f == nil || f.on(to) > 0 {
		return true
	}
	for _, other := range p.families {
		if p.tallies[to].held > 0 || len(other.groups)*len(f.held) > len(f.groups)*len(other.held) {
			return false
		}
	}
	return true
}

func (p *planner) familiesMoving() bool {
	for g := range p.Moves {
		if p.families[g] != nil && !p.facts.Leaderless[g] {
			return true
		}
	}
	return false
}

// gatherFamilies has pairs of nodes swap groups, so that the balance stays. A node gains one of its largest family from a
// node that has no more of those. The largest count that changes so rises, which brings the swaps to an end.
func (p *planner) gatherFamilies() {
	if len(p.families) == 0 || len(p.Moves) > 0 {
		return
	}
	for _, to := range p.usable {
		var home *family
		for _, g := range p.tallies[to].groups {
			if f := p.families[g]; f.on(to) > home.on(to) {
				home = f
			}
		}
		spare := slices.DeleteFunc(slices.Clone(p.tallies[to].groups), func(g cluster.GroupID) bool {
			return g == cluster.ControlGroup || p.families[g] == home || !p.canImprove(g)
		})
		if home != nil && home.on(to) < len(home.groups) && len(spare) > 0 && p.canReceive(to, balanceCopies) {
			p.gather(home, to, spare)
		}
	}
}

// gather swaps one of some groups that a node can spare for one of a family, if it can.
func (p *planner) gather(f *family, to cluster.NodeID, spare []cluster.GroupID) {
	var best []hop
	var least []int
	for _, from := range p.usable {
		if from == to || f.on(from) == 0 || f.on(from) > f.on(to) {
			continue
		}
		var there []hop
		for _, in := range p.tallies[from].groups {
			if p.families[in] == f && len(there) != 1 {
				if hops := p.route(in, from, to); hops != nil {
					there = hops
				}
			}
		}
		for _, out := range spare {
			other := p.families[out]
			scatters := other != nil && other.on(from) == 0 // which pays only if each node can be rid of a whole family
			if there == nil || p.weight(there[0].group) != p.weight(out) || scatters && other.on(to) != f.on(from) {
				continue
			}
			back := p.route(out, to, from)
			cost := []int{f.on(from), rank(scatters), len(there) + len(back), other.on(to)}
			if back != nil && back[0].to != there[0].to && (best == nil || slices.Compare(cost, least) < 0) {
				best, least = slices.Concat(there, back), cost
			}
		}
	}
	for _, h := range best {
		p.place(h.group, append(cluster.Without(p.Wanted(h.group), h.from), h.to))
	}
}

// hop is the move of one replica.
type hop struct {
	group    cluster.GroupID
	from, to cluster.NodeID
}

func (p *planner) canHop(h hop) bool {
	return p.canShift(h.group, h.from, h.to) && p.canImprove(h.group) && p.canReceive(h.to, balanceCopies)
}

// route returns the hops that take a group off one node and give another one of its family, or nil.
// If that node has the group already, a third takes it and passes on a sibling.
func (p *planner) route(g cluster.GroupID, from, to cluster.NodeID) []hop {
	f := p.families[g]
	if direct := (hop{g, from, to}); p.canHop(direct) {
		return []hop{direct}
	} else if f == nil || !slices.Contains(p.Wanted(g), to) {
		return nil
	}
	for _, sibling := range f.groups {
		for _, third := range p.Wanted(sibling) {
			if first, second := (hop{g, from, third}), (hop{sibling, third, to}); p.weight(g) == p.weight(sibling) && p.canHop(first) && p.canHop(second) {
				return []hop{first, second}
			}
		}
	}
	return nil
}
