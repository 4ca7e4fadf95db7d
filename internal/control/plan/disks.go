package plan

import (
	"cmp"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// A disk's fill is the share that its replicas and its reserve take of the room that other programs leave. Writes stop at one.
//
// Measures come late and are rough, so every doubt counts against a move. A disk that may lose a group is taken at its
// emptiest, and one that may gain it at its fullest. journal/placement-by-bytes.md has the other rules that were considered.
const (
	// Groups leave a disk that is fuller than highFill.
	highFill = 0.8
	// A move that could wait leaves its target fillSlack short of highFill, or of a fuller source, so that noise cannot reverse it.
	fillSlack = 0.1
)

// Disk is a node's measure of its store's volume, in bytes.
type Disk struct {
	// Volume is the same on nodes that share a filesystem. Zero is shared with none.
	Volume        uint64
	Size, Reserve int64
	// LeastFree and MostFree bound what the last few seconds' measures would leave free beside the present replicas.
	LeastFree, MostFree int64
	// Replicas has the size of each that the node has, wanted or not.
	Replicas map[cluster.GroupID]int64
	// Inherited has those of them that are mostly their family's common history.
	Inherited []cluster.GroupID
}

// volume adds up the replicas of the nodes that share a filesystem.
type volume struct {
	// stored is there now. In the draft, kept of that is to stay, and owed is still to come, as copies or as backlogs.
	stored, kept, owed int64
}

// measureDisks must come before any group is counted.
func (p *planner) measureDisks() {
	p.sizes = map[cluster.GroupID]int64{}
	shared := map[uint64]*volume{}
	for _, n := range p.Nodes {
		d := p.disk(n.ID)
		if d == nil {
			continue
		}
		if d.Volume == 0 || shared[d.Volume] == nil {
			shared[d.Volume] = &volume{}
		}
		p.tallies[n.ID].volume = shared[d.Volume]
		for g, size := range d.Replicas {
			shared[d.Volume].stored += size
			if p.HasGroup(g) && slices.Contains(p.Holders(g), n.ID) {
				p.sizes[g] = max(p.sizes[g], size)
			}
		}
	}
}

// disk returns nil if there is no recent measure.
func (p *planner) disk(id cluster.NodeID) *Disk {
	if !p.up(id) {
		return nil
	}
	return p.facts.Nodes[id-1].Disk
}

func (p *planner) countBytes(g cluster.GroupID, id cluster.NodeID, sign int64) {
	if d, v := p.disk(id), p.tallies[id].volume; d != nil {
		v.kept += sign * d.Replicas[g]
		v.owed += sign * p.lacks(d, g)
	}
}

func (p *planner) lacks(d *Disk, g cluster.GroupID) int64 { return max(p.sizes[g]-d.Replicas[g], 0) }

// fill returns what it would be with some bytes added. Heirs share files, so their sizes may add up to more than is in use.
func (d *Disk) fill(v *volume, free, added int64) float64 {
	return 1 - float64(free-added-d.Reserve)/float64(max(min(v.stored+free, d.Size), 1))
}

// leastFill is a node's once the groups that are leaving have gone.
func (p *planner) leastFill(id cluster.NodeID) float64 {
	d, v := p.disk(id), p.tallies[id].volume
	if d == nil {
		return 0
	}
	return d.fill(v, d.MostFree, v.kept-v.stored)
}

// fillWith is a node's once it has a group and all that it is owed, if nothing has left by then.
func (p *planner) fillWith(id cluster.NodeID, g cluster.GroupID) float64 {
	d, v := p.disk(id), p.tallies[id].volume
	if d == nil {
		return 0
	}
	return d.fill(v, d.LeastFree, v.owed+p.lacks(d, g))
}

// fits reports whether a node could hold a group beside its reserve, for all that is known. One that the group is leaving does.
func (p *planner) fits(g cluster.GroupID, id cluster.NodeID) bool {
	return p.fillWith(id, g) <= 1 || slices.Contains(p.Moves[g].Leaving, id) && p.lacks(p.disk(id), g) < p.disk(id).Reserve/2
}

// unmeasured reports whether a node has yet to measure its disk, as others have.
func (p *planner) unmeasured(id cluster.NodeID) bool { return p.disk(id) == nil && len(p.sizes) > 0 }

// staysPut reports whether a group fits on another node, and its disk would give no cause to move back.
func (p *planner) staysPut(g cluster.GroupID, from, to cluster.NodeID, slack float64) bool {
	return p.fits(g, to) && (p.shareDisk(from, to) || p.fillWith(to, g) <= max(highFill, p.leastFill(from))-slack)
}

func (p *planner) shareDisk(a, b cluster.NodeID) bool {
	return p.tallies[a].volume == p.tallies[b].volume
}

// spent reports whether a node would still be past half of its reserve. Its replicas then fall behind for good.
func (p *planner) spent(id cluster.NodeID) bool {
	d, v := p.disk(id), p.tallies[id].volume
	return d.MostFree+v.stored-v.kept < d.Reserve/2
}

// relieveDisks moves groups off the fullest disks, the largest first.
func (p *planner) relieveDisks() {
	nodes := slices.DeleteFunc(slices.Clone(p.usable), func(id cluster.NodeID) bool { return p.leastFill(id) <= highFill })
	slices.SortStableFunc(nodes, func(a, b cluster.NodeID) int { return cmp.Compare(p.leastFill(b), p.leastFill(a)) })
	for _, from := range nodes {
		groups := slices.Clone(p.tallies[from].groups)
		slices.SortStableFunc(groups, func(a, b cluster.GroupID) int { return cmp.Compare(p.sizes[b], p.sizes[a]) })
		for _, g := range groups {
			if g != cluster.ControlGroup && p.leastFill(from) > highFill && p.canImprove(g) {
				p.relieve(g, from)
			}
		}
	}
}

// relieve moves a replica to the emptiest disk that leaves its group no more crowded. From a spent disk, any that it fits will do.
func (p *planner) relieve(g cluster.GroupID, from cluster.NodeID) {
	rest := cluster.Without(p.Wanted(g), from)
	targets := slices.DeleteFunc(cluster.Without(p.usable, p.Wanted(g)...), func(to cluster.NodeID) bool {
		helps := p.staysPut(g, from, to, fillSlack) || p.spent(from) && p.fits(g, to)
		return !helps || p.shareDisk(from, to) || !p.canReceive(to, balanceCopies) || p.CrowdingWith(rest, to) > p.CrowdingWith(rest, from)
	})
	if len(targets) > 0 {
		p.place(g, append(rest, slices.MinFunc(targets, func(a, b cluster.NodeID) int { return cmp.Compare(p.fillWith(a, g), p.fillWith(b, g)) })))
	}
}

// tight reports whether a group would soon have to leave a node again, or another in its place.
func (p *planner) tight(id cluster.NodeID, g cluster.GroupID) bool {
	return p.fillWith(id, g) > highFill
}
