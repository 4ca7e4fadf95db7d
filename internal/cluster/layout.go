// Package cluster describes a cluster: its nodes, which of them hold which shards, and the keys
// and certificates by which they know each other.
package cluster

import (
	"fmt"
	"net"

	"github.com/harbor-mutual/recant/recantpb"
)

// NodeID numbers the nodes from 1. Zero means "none".
type NodeID uint32

// GroupID numbers the groups from 0. A group is a run of shards that share one replicated log
// and one history, and so live on the same nodes.
type GroupID uint32

// Node is a member of the cluster.
type Node struct {
	ID   NodeID `json:"id"`
	Name string `json:"name"`
	Zone string `json:"zone"`
	// The addresses, as host:port, at which others reach the node.
	HTTP string `json:"http"`
	GRPC string `json:"grpc"`
	Peer string `json:"peer"`
}

// Layout is a cluster's membership and placement.
type Layout struct {
	ID     string `json:"id"`
	Shards uint32 `json:"shards"`
	// Nodes[i] has the ID i+1.
	Nodes []Node `json:"nodes"`
	// Groups lists each group's replicas, the preferred leader first.
	Groups [][]NodeID `json:"groups"`
}

// Node returns the member with the given ID.
func (l *Layout) Node(id NodeID) Node { return l.Nodes[id-1] }

// GroupOf returns the group that holds key.
func (l *Layout) GroupOf(key string) GroupID {
	return GroupID(recantpb.ShardOf(key, l.Shards) * uint32(len(l.Groups)) / l.Shards)
}

// ShardRange returns a group's first and last shard.
func (l *Layout) ShardRange(g GroupID) (first, last uint32) {
	groups := uint32(len(l.Groups))
	start := func(g GroupID) uint32 { return (uint32(g)*l.Shards + groups - 1) / groups }
	return start(g), start(g+1) - 1
}

// ShardCount returns how many shards a group holds.
func (l *Layout) ShardCount(g GroupID) uint32 {
	first, last := l.ShardRange(g)
	return last - first + 1
}

// Describe names a group as users know it, such as "shards 43-85".
func (l *Layout) Describe(g GroupID) string {
	first, last := l.ShardRange(g)
	if first == last {
		return fmt.Sprintf("shard %d", first)
	}
	return fmt.Sprintf("shards %d-%d", first, last)
}

// AllGroups returns every group's ID, in order.
func (l *Layout) AllGroups() []GroupID {
	ids := make([]GroupID, len(l.Groups))
	for i := range ids {
		ids[i] = GroupID(i)
	}
	return ids
}

// Private reports whether an address is on loopback, where callers need no TLS.
func Private(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// URL returns the base URL of the node's HTTP interface.
func (n Node) URL() string {
	if Private(n.HTTP) {
		return "http://" + n.HTTP
	}
	return "https://" + n.HTTP
}
