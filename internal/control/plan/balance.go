package plan

import (
	"math"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

const (
	// A group below quietLoad, in bytes of log a second, is never hot, however idle the others are.
	quietLoad = 256 << 10
	maxWeight = 4
	// A weight stands until the load is this far from it, so that noise moves nothing.
	weightSlack = 0.75
)

// Reweigh returns the weights that follow from the last ones and each group's load. A group weighs
// about its load over the mean, and at least one. One whose load is NaN, not known, keeps its weight.
func Reweigh(last map[cluster.GroupID]int, loads []float64) map[cluster.GroupID]int {
	mean, known := 0.0, slices.DeleteFunc(slices.Clone(loads), math.IsNaN)
	for _, load := range known {
		mean += load / float64(len(known))
	}
	weights := map[cluster.GroupID]int{}
	for i, load := range loads {
		g := cluster.GroupID(i)
		weight := max(last[g], 1)
		if ratio := min(load/max(mean, quietLoad), maxWeight); !math.IsNaN(load) && math.Abs(ratio-float64(weight)) > weightSlack {
			weight = int(math.Round(ratio))
		}
		if weight > 1 {
			weights[g] = weight
		}
	}
	return weights
}

// balanceReplicas moves a group from a node with many to one with few if that brings the two closer,
// leaves the group no more crowded, and leaves room on the disk. It scatters families only once no other move will do.
func (p *planner) balanceReplicas() {
	if p.balanceBy(p.keepsTogether); len(p.families) > 0 && !p.familiesMoving() {
		p.balanceBy(func(cluster.GroupID, cluster.NodeID) bool { return true })
	}
}

// moveFilter reports whether a group may go to a node.
type moveFilter func(cluster.GroupID, cluster.NodeID) bool

func (p *planner) balanceBy(allows moveFilter) {
	nodes := slices.Clone(p.usable)
	slices.SortStableFunc(nodes, func(a, b cluster.NodeID) int { return p.tallies[a].held - p.tallies[b].held })
	for _, from := range slices.Backward(nodes) {
		movable := slices.DeleteFunc(slices.Clone(p.tallies[from].groups), func(g cluster.GroupID) bool {
			return g == cluster.ControlGroup || !p.canImprove(g)
		})
		for _, to := range nodes {
			if p.tallies[from].held-p.tallies[to].held > 1 && p.canReceive(to, balanceCopies) && p.shift(movable, from, to, allows) {
				break
			}
		}
	}
}

// shift moves the group that gives its new node the fewest new peers.
func (p *planner) shift(groups []cluster.GroupID, from, to cluster.NodeID, allows moveFilter) bool {
	var best cluster.GroupID
	var bestRest []cluster.NodeID
	fewest := math.MaxInt
	for _, g := range groups {
		if p.tallies[from].held-p.tallies[to].held <= p.weight(g) || !allows(g, to) || !p.canShift(g, from, to) {
			continue
		}
		rest := cluster.Without(p.Wanted(g), from)
		if strangers := p.strangers(to, rest); strangers < fewest {
			best, bestRest, fewest = g, rest, strangers
		}
	}
	if fewest < math.MaxInt {
		p.place(best, append(bestRest, to))
	}
	return fewest < math.MaxInt
}

// canShift reports whether a replica would have room on another node, and leave its group no more crowded.
func (p *planner) canShift(g cluster.GroupID, from, to cluster.NodeID) bool {
	if slices.Contains(p.Wanted(g), to) || !p.staysPut(g, from, to, fillSlack) {
		return false
	}
	rest := cluster.Without(p.Wanted(g), from)
	return p.CrowdingWith(rest, to) <= p.CrowdingWith(rest, from)
}

// balanceLeaders changes which replica a group prefers. A node that is briefly down stays the
// preferred one: its groups elect another meanwhile (relief.go), and give it back.
func (p *planner) balanceLeaders() {
	for _, g := range p.WithControl() {
		// Hot groups are spread among themselves, and the others fill in around them.
		led := func(id cluster.NodeID) int { return p.tallies[id].led }
		if p.weight(g) > 1 {
			led = func(id cluster.NodeID) int { return p.tallies[id].hotLed }
		}
		wanted, best := p.Wanted(g), cluster.NodeID(0)
		for _, id := range wanted[1:] {
			if p.Node(id).Usable() && p.up(id) && !p.facts.Nodes[id-1].DiskFull && (best == 0 || led(id) < led(best)) {
				best = id
			}
		}
		if best == 0 || p.Unsettled(g) {
			continue
		}
		if g != cluster.ControlGroup && led(wanted[0])-led(best) > p.weight(g) || !p.Node(wanted[0]).Usable() {
			p.place(g, append([]cluster.NodeID{best}, cluster.Without(wanted, best)...))
		}
	}
}
