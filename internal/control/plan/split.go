package plan

import (
	"cmp"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// Groups are split in rounds, each of which halves them all, so that they stay alike in size. A round begins once there are
// fewer than leastGroupsPerNode, so a default cluster that has been doubled has the groups that it would have been made with.
//
// It begins only when nothing is left to move. Heirs on one node share their files, while each that moves takes all their
// common history along, so the later the split, the fewer the copies. journal/splitting.md has the counts.
const leastGroupsPerNode = 1.5

// SplitPace holds back splits that have yet to be planned. The zero value holds back none.
type SplitPace struct {
	// NoRound lets no round begin.
	NoRound bool
	// Few allows one group in fewShare to be planned or divided at a time, and None allows no more.
	Few, None bool
}

const fewShare = 8

func (p *planner) paceAllows() bool {
	pace := p.facts.SplitPace
	return !pace.None && (!pace.Few || len(p.plannedParents())+len(p.Dividing) < max(len(p.Ranges)/fewShare, 1))
}

// finishSplits waits for every usable node. One that lost the parent first would need a copy of each heir, and
// until it had them, they could not bear the loss of another.
func (p *planner) finishSplits() {
	for _, g := range p.Dividing {
		done, holders := p.facts.Divided[g], p.Wanted(g)
		waiting := cluster.Without(holders, done...)
		if len(waiting) <= len(holders)/2 && !slices.ContainsFunc(waiting, func(id cluster.NodeID) bool { return p.Node(id).Usable() }) {
			p.FinishSplit(g)
		}
	}
}

// SplitsDue reports whether some groups are being split, or are to be as soon as they are fit.
func SplitsDue(l *cluster.Layout) bool {
	p := &planner{Layout: l}
	return p.inRound() || p.tooFewGroups() && len(p.largerThan(1)) > 0
}

func (p *planner) inRound() bool { return len(p.Dividing)+len(p.Planned)+len(p.unsplit()) > 0 }

// tooFewGroups is false of a cluster that has not grown, unless it is told otherwise, as its founder may have asked for few groups.
func (p *planner) tooFewGroups() bool {
	usable := len(slices.DeleteFunc(slices.Clone(p.Nodes), func(n cluster.Node) bool { return !n.Usable() }))
	founders := len(slices.DeleteFunc(slices.Clone(p.Nodes), func(n cluster.Node) bool { return n.Key != "" }))
	outgrown := usable > founders && float64(len(p.Ranges)) < leastGroupsPerNode*float64(usable)
	return outgrown || len(p.Ranges) < int(p.LeastGroups)
}

func (p *planner) beginRound() {
	if p.tooFewGroups() && len(p.Moves) == 0 && !p.inRound() && !p.facts.SplitPace.NoRound && !slices.ContainsFunc(p.usable, p.awaited) {
		p.splitAll(p.largerThan(1))
	}
}

// awaited reports whether an empty node has yet to be heard, as just after it joins. Until then no move to it is planned.
func (p *planner) awaited(id cluster.NodeID) bool {
	return p.tallies[id].held == 0 && (!p.up(id) || p.unmeasured(id))
}

// continueRound reports whether it has work, or soon will. Moves that can wait then do.
func (p *planner) continueRound() bool {
	planned := p.plannedParents()
	return p.splitAll(append(planned, slices.DeleteFunc(p.unsplit(), func(g cluster.GroupID) bool { return slices.Contains(planned, g) })...))
}

func (p *planner) plannedParents() (groups []cluster.GroupID) {
	for _, heir := range p.Planned {
		groups = append(groups, p.Ranges.Holding(heir.First).Group)
	}
	return slices.Compact(groups)
}

// unsplit returns the groups that a round has yet to come to. Those of one round differ by a shard at most.
func (p *planner) unsplit() []cluster.GroupID {
	smallest := slices.MinFunc(p.Ranges, func(a, b cluster.Range) int { return cmp.Compare(a.Last-a.First, b.Last-b.First) })
	return p.largerThan(smallest.Last - smallest.First + 2)
}

func (p *planner) largerThan(shards uint32) []cluster.GroupID {
	return slices.DeleteFunc(slices.Clone(p.Ranges), func(r cluster.Range) bool { return r.Last-r.First < shards }).Groups()
}

// splitAll takes a step with those of some groups that are fit to be split. It reports whether any was fit.
func (p *planner) splitAll(groups []cluster.GroupID) (anyFit bool) {
	if len(groups) == 0 || p.upgrading() {
		return false
	}
	preparing, dividing := p.newStage(p.plannedParents()), p.newStage(p.Dividing)
	for _, g := range groups {
		wanted := p.Wanted(g)
		if !p.facts.Sound[g] || !p.canImprove(g) || slices.ContainsFunc(wanted, p.lacksRoomToSplit) {
			continue
		}
		anyFit = true
		switch planned := len(p.PlannedFor(g)) > 0; {
		case !planned && p.paceAllows() && preparing.admit(wanted):
			p.PlanSplit(g)
		case planned && len(cluster.Without(wanted, p.facts.Prepared[g]...)) == 0 && dividing.admit(wanted):
			p.count(g, -1)
			p.Split(g)
			for _, heir := range p.HeirsOf(g) {
				p.count(heir.Group, +1)
			}
		}
	}
	return anyFit
}

func (p *planner) lacksRoomToSplit(id cluster.NodeID) bool {
	return p.facts.Nodes[id-1].DiskFull || p.facts.Nodes[id-1].NoRoomToSplit
}

// makeRoomToSplit moves a node's only group to an empty node that has the room to split it, which balance would never do.
// It moves groups only to newer nodes, so it comes to an end even if the estimates of room are wrong.
func (p *planner) makeRoomToSplit() {
	if !SplitsDue(p.Layout) {
		return
	}
	for _, g := range p.largerThan(1) {
		for _, from := range p.Wanted(g) {
			heard, rest := p.facts.Nodes[from-1], cluster.Without(p.Wanted(g), from)
			if !heard.NoRoomToSplit || heard.NeededBytes == 0 || p.tallies[from].held != p.weight(g) || !p.canImprove(g) {
				continue
			}
			if i := slices.IndexFunc(p.usable, func(to cluster.NodeID) bool {
				return to > from && p.tallies[to].held == 0 && p.facts.Nodes[to-1].SpareBytes >= heard.NeededBytes &&
					p.canReceive(to, balanceCopies) && p.staysPut(g, from, to, 0) && p.CrowdingWith(rest, to) <= p.CrowdingWith(rest, from)
			}); i >= 0 {
				p.place(g, append(rest, p.usable[i]))
				break
			}
		}
	}
}

// stage counts each node's groups that are at one step of a split.
type stage struct {
	planner *planner
	count   map[cluster.NodeID]int
}

func (p *planner) newStage(groups []cluster.GroupID) stage {
	s := stage{p, map[cluster.NodeID]int{}}
	for _, g := range groups {
		s.add(p.Wanted(g))
	}
	return s
}

func (s stage) add(nodes []cluster.NodeID) {
	for _, id := range nodes {
		s.count[id]++
	}
}

// admit adds a group's nodes if each may take on another.
func (s stage) admit(nodes []cluster.NodeID) bool {
	if slices.ContainsFunc(nodes, func(id cluster.NodeID) bool {
		return s.count[id] >= cluster.SplitsAtOnce(len(s.planner.tallies[id].groups))
	}) {
		return false
	}
	s.add(nodes)
	return true
}

// upgrading reports whether the nodes may run different builds. Each replica divides its rows by itself, and they must agree.
func (p *planner) upgrading() bool {
	return slices.ContainsFunc(p.Members(), func(n cluster.Node) bool { return !n.Dead && p.facts.Nodes[n.ID-1].Format != p.ActiveFormat() })
}
