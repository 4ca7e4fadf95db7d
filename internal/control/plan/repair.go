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
				rest := cluster.Without(p.Wanted(g), replaceable[i])
				if id, _ := p.target(rest, repairCopies); id != 0 {
					p.place(g, append(rest, id))
				}
			}
		}
	}
}

// fitControl gives the control group as many seats as the cluster's size calls for, one at a time.
func (p *planner) fitControl() {
	const g = cluster.ControlGroup
	joining := p.Moves[g].Joining
	lost := slices.IndexFunc(joining, func(id cluster.NodeID) bool { return !p.Node(id).Usable() })
	switch seats := p.ControlSeats(); {
	case len(p.Control) > seats && lost >= 0: // there may be no node to take over its move
		p.place(g, cluster.Without(p.Control, joining[lost]))
	case !p.canRepair(g):
	case len(p.Control) < seats:
		if id, _ := p.target(p.Control, repairCopies); id != 0 {
			p.place(g, append(slices.Clone(p.Control), id))
		}
	case len(p.Control) > seats:
		i := slices.IndexFunc(p.Control, func(id cluster.NodeID) bool { return !p.Node(id).Usable() || !p.up(id) })
		if i < 0 {
			i = len(p.Control) - 1
		}
		p.place(g, cluster.Without(p.Control, p.Control[i]))
	}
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
			id, crowding := p.target(rest, balanceCopies)
			if gain := p.CrowdingWith(rest, leaver) - crowding; id != 0 && gain > bestGain {
				best, bestGain = slices.Concat(rest, []cluster.NodeID{id}), gain
			}
		}
		if best != nil {
			p.place(g, best)
		}
	}
}
