package cluster

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
)

// Defaults and limits for a new cluster.
const (
	DefaultShards   = 512
	MaxShards       = 4096
	DefaultReplicas = 3
	// groupsPerNode is enough to spread a lost node's leaders, and few enough that writes share entries.
	groupsPerNode = 4
)

var nodeName = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$`)

// NewLayout places shards on nodes. Zero shards, replicas or groups means the default.
func NewLayout(nodes []Node, shards, replicas, groups int) (*Layout, error) {
	shards = cmp.Or(shards, DefaultShards)
	groups = cmp.Or(groups, min(shards, groupsPerNode*len(nodes)))
	if replicas == 0 && len(nodes) < DefaultReplicas {
		replicas = 1
	}
	replicas = cmp.Or(replicas, DefaultReplicas)
	switch {
	case len(nodes) == 0:
		return nil, errors.New("a cluster needs at least one node")
	case shards < 1 || shards > MaxShards:
		return nil, fmt.Errorf("shards must be from 1 to %d, not %d", MaxShards, shards)
	case groups < 1 || groups > shards:
		return nil, fmt.Errorf("groups must be from 1 to the number of shards (%d), not %d", shards, groups)
	case replicas != 1 && replicas != 3 && replicas != 5:
		return nil, fmt.Errorf("replicas must be 1, 3 or 5, not %d", replicas)
	case replicas > len(nodes):
		return nil, fmt.Errorf("%d replicas need %d nodes, and there are %d", replicas, replicas, len(nodes))
	}

	l := &Layout{ID: rand.Text(), Shards: uint32(shards), Nodes: slices.Clone(nodes)}
	if err := l.numberNodes(); err != nil {
		return nil, err
	}
	ring := zoneRing(l.Nodes)
	for g := range groups {
		l.Groups = append(l.Groups, l.copyset(ring, g, groups, replicas))
	}
	return l, nil
}

func (l *Layout) numberNodes() error {
	taken := map[string]bool{}
	for i := range l.Nodes {
		n := &l.Nodes[i]
		n.ID, n.Zone = NodeID(i+1), cmp.Or(n.Zone, n.Name)
		if !nodeName.MatchString(n.Name) {
			return fmt.Errorf("node name %q must be up to 63 lower-case letters, digits and inner hyphens", n.Name)
		}
		for _, address := range []string{n.HTTP, n.GRPC, n.Peer} {
			if _, _, err := net.SplitHostPort(address); err != nil {
				return fmt.Errorf("node %s: %w", n.Name, err)
			}
		}
		for _, unique := range []string{n.Name, n.HTTP, n.GRPC, n.Peer} {
			if taken[unique] {
				return fmt.Errorf("%s is given twice", unique)
			}
			taken[unique] = true
		}
	}
	return nil
}

// zoneRing orders the nodes so that neighbours are in different zones where possible.
func zoneRing(nodes []Node) []Node {
	inZone, rank := map[string]int{}, map[NodeID]int{}
	for _, n := range nodes {
		rank[n.ID] = inZone[n.Zone]
		inZone[n.Zone]++
	}
	position := func(n Node) float64 { return (float64(rank[n.ID]) + 0.5) / float64(inZone[n.Zone]) }
	ring := slices.Clone(nodes)
	slices.SortStableFunc(ring, func(x, y Node) int {
		return cmp.Or(cmp.Compare(position(x), position(y)), cmp.Compare(x.Zone, y.Zone))
	})
	return ring
}

// copyset takes a group's replicas from one stretch of the ring, so a node has few peers and few
// sets of failures lose a shard. The followers' order rotates, to spread a lost node's leaders.
func (l *Layout) copyset(ring []Node, g, groups, replicas int) []NodeID {
	first := g % len(ring)
	if groups < len(ring) {
		first = g * len(ring) / groups
	}
	var set []NodeID
	inZone := map[string]int{}
	for most := 1; len(set) < replicas; most++ {
		for step := 0; step < len(ring) && len(set) < replicas; step++ {
			n := ring[(first+step)%len(ring)]
			if inZone[n.Zone] < most && !slices.Contains(set, n.ID) {
				set = append(set, n.ID)
				inZone[n.Zone]++
			}
		}
	}
	turn := 1 + g/len(ring)%max(1, replicas-1)
	return slices.Concat(set[:1], set[turn:], set[1:turn])
}

// GroupsOn returns the groups that have a replica on a node.
func (l *Layout) GroupsOn(id NodeID) []GroupID {
	return slices.DeleteFunc(l.AllGroups(), func(g GroupID) bool { return !slices.Contains(l.Groups[g], id) })
}

// PeersOf returns the nodes that share a group with a node. One that holds no group is a peer of the
// first group's members, or it would have no clocks to hold its own against.
func (l *Layout) PeersOf(id NodeID) []NodeID {
	circle := slices.Clone(l.Groups[0])
	held := slices.Concat(l.Groups...)
	slices.Sort(held)
	for _, n := range l.Nodes {
		if _, holds := slices.BinarySearch(held, n.ID); !holds {
			circle = append(circle, n.ID)
		}
	}
	var peers []NodeID
	for _, members := range append(slices.Clip(l.Groups), circle) {
		if slices.Contains(members, id) {
			peers = append(peers, members...)
		}
	}
	slices.Sort(peers)
	return slices.DeleteFunc(slices.Compact(peers), func(peer NodeID) bool { return peer == id })
}
