package recovery

import (
	"maps"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// A listed node may be frozen for another run too, whose plan may have been taken out of reach, and be serving there.
// No disk takes a plan before its run's first one has, and that one refuses once it is frozen for a later run.
// So a plan has no gap only if it lists the first node of every run for which one of its nodes is frozen.
//
// Any two plans with no gap share a node, and the later to freeze it lists the other's first. Either it is the later there
// too, or each lists the other's first. As each freezes its own first before any other, one of them is then the later at the other's.

// firstNodes says, for the first node of each such run, how far it can be trusted not to have taken that run's plan.
type firstNodes map[cluster.NodeID]Standing

func firstNodesOf(listed []Report, epoch Epoch) firstNodes {
	firsts, byNode := firstNodes{}, map[cluster.NodeID]Report{}
	for _, r := range listed {
		byNode[r.Node] = r
	}
	for _, r := range filter(listed, func(r Report) bool { return r.Epoch == epoch }) {
		for _, f := range r.Freezes {
			id := f.First.Node
			standing := byNode[id].standingAsFirst(f.First)
			if worst, seen := firsts[id]; !seen || standing < worst {
				firsts[id] = standing
			}
		}
	}
	return firsts
}

// standingAsFirst is Rebooted for a disk that may have been thawed or be an older copy, and Lost for one that may be a stand-in.
func (r Report) standingAsFirst(first Disk) Standing {
	i := slices.IndexFunc(r.Freezes, func(f Freeze) bool { return f.First == first })
	switch {
	case i >= 0 && !r.Freezes[i].Rebooted:
		return Current
	case i >= 0 || slices.ContainsFunc(r.Replicas, Replica.hasLog):
		return Rebooted
	}
	return Lost
}

// with returns those that have a given standing.
func (f firstNodes) with(standing Standing) []cluster.NodeID {
	return filter(slices.Sorted(maps.Keys(f)), func(id cluster.NodeID) bool { return f[id] == standing })
}
