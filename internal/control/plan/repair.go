package plan

import (
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// repair replaces one replica of each group that has one on a node that is dead or on its way out.
func (p *planner) repair() {
	dead := func(id cluster.NodeID) bool { return p.Node(id).Dead || !p.Node(id).Usable() && !p.up(id) }
	unusable := func(id cluster.NodeID) bool { return !p.Node(id).Usable() }
	p.fitControl()
	for _, bad := range []func(cluster.NodeID) bool{dead, unusable} {
		for _, g := range p.WithControl() {
			replaceable := p.Moves[g].Joining // a move to a bad node would never end
			if p.canRepair(g) {
				replaceable = p.Wanted(g)
			}
			if i := slices.IndexFunc(replaceable, bad); i >= 0 {
				p.replace(g, replaceable[i])
			}
		}
	}
	full := func(id cluster.NodeID) bool { return p.facts.Nodes[id-1].DiskFull }
	for _, g := range p.WithControl() { // nor would a move to a full disk
		if move := p.Moves[g]; move.Since < p.Version {
			if i := slices.IndexFunc(move.Joining, full); i >= 0 {
				p.replace(g, move.Joining[i])
			}
		}
	}
}

// replace may choose a node that the group is leaving, which calls the move off.
func (p *planner) replace(g cluster.GroupID, old cluster.NodeID) {
	rest := cluster.Without(p.Wanted(g), old)
	if id, _ := p.target(g, rest, repairCopies); id != 0 {
		p.place(g, append(rest, id))
	}
}

// fitControl gives the control group as many seats as the cluster's size calls for. It does so in one
// move, since four seats in three zones would not outlast the zone that has two.
func (p *planner) fitControl() {
	const g = cluster.ControlGroup
	switch seats := p.ControlSeats(); {
	// There may be no node to take over a lost joiner's move.
	case len(p.Control) > seats && (p.canRepair(g) || slices.ContainsFunc(p.Moves[g].Joining, p.lostJoiner)):
		p.place(g, p.fewerSeats(seats))
	case len(p.Control) < seats && p.canRepair(g):
		wanted := slices.Clone(p.Control)
		for len(wanted) < seats {
			id, _ := p.target(g, wanted, repairCopies)
			if id == 0 {
				return
			}
			wanted = append(wanted, id)
		}
		if !p.MoreFragile(wanted, p.Control) {
			p.place(g, wanted)
		}
	}
}

func (p *planner) lostJoiner(id cluster.NodeID) bool {
	return !p.Node(id).Usable() && slices.Contains(p.Moves[cluster.ControlGroup].Joining, id)
}

// fewerSeats lets go of the nodes that cannot vote, and then of the most crowded. A draining node that is
// alone in its zone stays, until a later move gives its seat to another.
func (p *planner) fewerSeats(seats int) []cluster.NodeID {
	wanted := p.Control
	spareness := func(id cluster.NodeID) []int {
		n := p.Node(id)
		joins := slices.Contains(p.Moves[cluster.ControlGroup].Joining, id)
		return []int{rank(p.lostJoiner(id)), rank(joins), rank(!p.up(id)), int(p.CrowdingWith(cluster.Without(wanted, id), id)), rank(!n.Usable()), slices.Index(wanted, id)}
	}
	for len(wanted) > seats {
		wanted = cluster.Without(wanted, slices.MaxFunc(wanted, func(a, b cluster.NodeID) int { return slices.Compare(spareness(a), spareness(b)) }))
	}
	return wanted
}

func rank(first bool) int {
	if first {
		return 1
	}
	return 0
}

// spread moves a replica wherever that leaves its group less crowded.
func (p *planner) spread() {
	machines, zones := map[string]bool{}, map[string]bool{}
	for _, id := range p.usable {
		machines[p.Node(id).Machine], zones[p.Node(id).Zone] = true, true
	}
	for _, g := range p.WithControl() {
		wanted := p.Wanted(g)
		if !p.canImprove(g) || p.Crowding(wanted) <= cluster.LeastCrowding(len(wanted), len(machines), len(zones)) {
			continue
		}
		var best []cluster.NodeID
		var bestGain cluster.Crowding
		for _, leaver := range slices.Backward(wanted) {
			rest := cluster.Without(wanted, leaver)
			id, crowding := p.target(g, rest, balanceCopies)
			if gain := p.CrowdingWith(rest, leaver) - crowding; id != 0 && gain > bestGain {
				best, bestGain = slices.Concat(rest, []cluster.NodeID{id}), gain
			}
		}
		if best != nil {
			p.place(g, best)
		}
	}
}
