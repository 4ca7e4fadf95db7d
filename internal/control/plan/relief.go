package plan

import (
	"cmp"
	"maps"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// Elections give a lost node's groups to its few neighbours, and often all to one. A job's batch waits for the slowest
// node, so the busiest sets the cluster's pace. It therefore passes a group on to a replica with fewer, which may pass
// one of its own on in turn. A node that is slow (speeds.go) counts as busier. No data moves. See journal/even-leaders.md.

// longestChain is the most handovers that are spent on taking one group off the busiest node.
const longestChain = 3

// leastGain is the part of the busiest node's burden that is worth a handover.
const leastGain = 0.02

// relieveLeaders keeps the handovers few. It starts from what the elections gave, makes only steps that lower the
// busiest node, waits while more nodes may be going, and undoes only the steps that were made for a node that leads again.
func (p *planner) relieveLeaders() {
	away := slices.DeleteFunc(slices.Clone(p.usable), func(id cluster.NodeID) bool { return !p.out(id) })
	r := &relief{planner: p, leaders: map[cluster.GroupID]cluster.NodeID{}, speeds: p.Relief.Speeds}
	if p.facts.Speeds != nil {
		r.speeds = p.facts.Speeds
	}
	missed := slices.DeleteFunc(slices.Clone(p.Relief.For), p.needsNoRelief)
	r.absent = slices.Compact(slices.Sorted(slices.Values(slices.Concat(away, missed))))
	if len(r.absent)+len(r.speeds) == 0 {
		p.Relief = cluster.Relief{}
		return
	}
	maps.Copy(r.leaders, p.Relief.Leaders)
	maps.DeleteFunc(r.leaders, func(g cluster.GroupID, id cluster.NodeID) bool { return !r.mayPass(g) || !r.mayTake(g, id) })
	r.tally()
	for _, id := range cluster.Without(p.Relief.For, missed...) {
		for _, neighbour := range p.neighbours(id) {
			r.giveBack(neighbour)
		}
	}
	going := slices.ContainsFunc(p.usable, func(id cluster.NodeID) bool { return p.facts.Nodes[id-1].Late && !p.facts.Nodes[id-1].Away })
	if (len(away) > 0 || len(missed) == 0) && !going {
		for r.lowerBusiest() {
			continue
		}
	}
	if p.Relief = (cluster.Relief{}); len(r.leaders)+len(missed)+len(r.speeds) > 0 {
		p.Relief = cluster.Relief{For: r.absent, Leaders: r.leaders, Speeds: r.speeds}
	}
}

// out reports whether a node can be given nothing to lead.
func (p *planner) out(id cluster.NodeID) bool {
	return p.facts.Nodes[id-1].Away || p.facts.Nodes[id-1].Aside
}

func (p *planner) willing(id cluster.NodeID) bool { return p.up(id) && !p.out(id) }

// needsNoRelief reports whether a node leads half of its groups again, or has lost them for good.
func (p *planner) needsNoRelief(id cluster.NodeID) bool {
	if !p.Node(id).Usable() {
		return true
	}
	own, led := 0, 0
	for _, g := range p.tallies[id].groups {
		if g != cluster.ControlGroup && p.Wanted(g)[0] == id {
			if own++; p.facts.Leaders[g] == id {
				led++
			}
		}
	}
	return p.willing(id) && 2*led >= own
}

// neighbours returns a node and those that can have inherited its groups, some of them more than once.
// Its own may still be passed on, if it began to lead before any plan saw that it was back.
func (p *planner) neighbours(id cluster.NodeID) (nodes []cluster.NodeID) {
	if !p.Node(id).Usable() { // the layout no longer says which those were
		return p.usable
	}
	for _, g := range p.tallies[id].groups {
		if wanted := p.Wanted(g); g != cluster.ControlGroup && wanted[0] == id {
			nodes = append(nodes, wanted...)
		}
	}
	return nodes
}

// relief is a draft of a cluster.Relief.
type relief struct {
	*planner
	absent  []cluster.NodeID
	leaders map[cluster.GroupID]cluster.NodeID
	speeds  cluster.Speeds
	// groups has those that each node would lead, the inherited ones first, and load their weight.
	groups map[cluster.NodeID][]cluster.GroupID
	load   map[cluster.NodeID]int
	// following is what a node does besides leading, as a weight.
	following float64
}

// burden is how busy a node would be with more weight to lead.
func (r *relief) burden(id cluster.NodeID, more int) float64 {
	return r.burdenAt(r.speeds.Of(id), r.load[id]+more)
}

func (r *relief) usualBurden(id cluster.NodeID) float64 {
	return r.burdenAt(cluster.UsualSpeed, r.tallies[id].led)
}

func (r *relief) burdenAt(speed, load int) float64 {
	return (float64(load) + r.following) / float64(speed)
}

func (r *relief) inherited(g cluster.GroupID) bool { return slices.Contains(r.absent, r.Wanted(g)[0]) }

// mayPass is false for a group whose own leader is back, so that it can ask for it.
func (r *relief) mayPass(g cluster.GroupID) bool {
	return r.ShardCount(g) > 0 && (!r.inherited(g) || !r.willing(r.Wanted(g)[0]))
}

func (r *relief) mayTake(g cluster.GroupID, id cluster.NodeID) bool {
	return slices.Contains(r.Wanted(g), id) && !slices.Contains(r.Moves[g].Joining, id) &&
		r.Node(id).Usable() && !slices.Contains(r.absent, id) && !r.facts.Nodes[id-1].DiskFull
}

func (r *relief) tally() {
	r.groups, r.load, r.following = map[cluster.NodeID][]cluster.GroupID{}, map[cluster.NodeID]int{}, 0
	for _, g := range r.AllGroups() {
		r.following += followingPart * float64(r.weight(g)) / float64(max(len(r.usable), 1))
		elected := r.Wanted(g)[0]
		if r.inherited(g) {
			elected = r.facts.Leaders[g]
		}
		if id := cmp.Or(r.leaders[g], elected); id != 0 {
			r.give(g, id)
		}
	}
}

// give puts first the groups that the node does not usually lead, as to pass one of those on leaves nothing more to undo.
func (r *relief) give(g cluster.GroupID, id cluster.NodeID) {
	at := 0
	if r.Wanted(g)[0] == id {
		at = len(r.groups[id])
	}
	r.groups[id] = slices.Insert(r.groups[id], at, g)
	r.load[id] += r.weight(g)
}

// handover is one link of a chain.
type handover struct {
	group    cluster.GroupID
	from, to cluster.NodeID
}

// lowerBusiest takes a group from each of the busiest nodes that are busier than usual. If one of them
// cannot be relieved it changes nothing, since the pace would be the same.
func (r *relief) lowerBusiest() bool {
	burdened := slices.DeleteFunc(slices.Clone(r.usable), func(id cluster.NodeID) bool {
		return r.load[id] == 0 || r.burden(id, 0) <= r.usualBurden(id)
	})
	if len(burdened) == 0 {
		return false
	}
	most := r.burden(slices.MaxFunc(burdened, func(a, b cluster.NodeID) int { return cmp.Compare(r.burden(a, 0), r.burden(b, 0)) }), 0)
	before := maps.Clone(r.leaders)
	for _, id := range burdened {
		if r.burden(id, 0) < most {
			continue
		}
		chain := r.chainFrom(id)
		if chain == nil {
			r.leaders = before
			return false
		}
		for _, h := range chain {
			r.pass(h)
		}
	}
	return true
}

// giveBack undoes the chains that begin at a node, for as far as each node has room for its own group again.
// All other handovers stand: they are for nodes that are still away or slow, and a new plan would choose others.
func (r *relief) giveBack(to cluster.NodeID) {
	for _, g := range r.tallies[to].groups {
		from, passed := r.leaders[g]
		if passed && r.Wanted(g)[0] == to && r.mayTake(g, to) && r.burden(to, r.weight(g)) <= max(r.usualBurden(to), r.burden(from, 0)) {
			r.pass(handover{g, from, to})
			r.giveBack(from)
		}
	}
}

func (r *relief) pass(h handover) {
	r.groups[h.from] = slices.DeleteFunc(r.groups[h.from], func(g cluster.GroupID) bool { return g == h.group })
	r.load[h.from] -= r.weight(h.group)
	r.give(h.group, h.to)
	if r.leaders[h.group] = h.to; r.Wanted(h.group)[0] == h.to {
		delete(r.leaders, h.group)
	}
}

// chainFrom returns a shortest chain that leaves its last node less busy than its first was. Its groups weigh the same, so those between gain nothing.
func (r *relief) chainFrom(first cluster.NodeID) []handover {
	type place struct {
		node   cluster.NodeID
		weight int
	}
	seen := map[place]bool{}
	for chains := [][]handover{nil}; len(chains) > 0; chains = chains[1:] {
		chain, from := chains[0], first
		if len(chain) > 0 {
			from = chain[len(chain)-1].to
		}
		var best []handover
		for _, g := range r.groups[from] {
			weight := r.weight(g)
			if !r.mayPass(g) || len(chain) > 0 && weight != r.weight(chain[0].group) {
				continue
			}
			for _, to := range r.Wanted(g) {
				if to == first || seen[place{to, weight}] || !r.mayTake(g, to) {
					continue
				}
				seen[place{to, weight}] = true
				longer := append(slices.Clip(chain), handover{g, from, to})
				if r.burden(to, weight) < (1-leastGain)*r.burden(first, 0) && (best == nil || r.burden(to, 0) < r.burden(best[len(chain)].to, 0)) {
					best = longer
				}
				if len(longer) < longestChain {
					chains = append(chains, longer)
				}
			}
		}
		if best != nil {
			return best
		}
	}
	return nil
}
