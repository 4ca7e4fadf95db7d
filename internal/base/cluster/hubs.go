package cluster

import (
	"math"
	"slices"
)

// Living returns the members in a node's region that have not been given up for dead. Their clocks vote on its time.
func (l *Layout) Living(beside NodeID) []Node {
	return slices.DeleteFunc(l.region(l.IsStandby(beside)), func(n Node) bool { return n.Dead })
}

// HubsOf returns the hubs with which a node compares clocks, and whether it is one itself. About √N nodes,
// from all zones, are hubs. Each hears all the others, and any other node hears two. So the time reaches
// every node from a hub in two hops, where the nodes that share groups form a ring of N/4 hops.
func (l *Layout) HubsOf(id NodeID) (hubs []NodeID, isHub bool) {
	living := interleave(l.Living(id), func(n Node) string { return n.Zone })
	count := min(len(living), max(3, int(math.Sqrt(float64(len(living))))))
	for _, n := range living[:count] {
		hubs = append(hubs, n.ID)
	}
	if isHub = slices.Contains(hubs, id); isHub || count < 3 {
		return Without(hubs, id), isHub
	}
	return []NodeID{hubs[int(id)%count], hubs[int(id+1)%count]}, false
}
