package route

import (
	"context"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// hop is where a message goes first: to the node that will run its parts, or to a relay.
type hop struct {
	node  cluster.NodeID
	relay bool
}

// hopTo returns the way to a node.
func (rt *Router) hopTo(target cluster.NodeID, refused []cluster.NodeID) hop {
	if layout := rt.Layout(); len(layout.Nodes) > rt.directUpTo {
		for id := range relays(len(layout.Nodes), rt.host.Self, target) {
			if layout.Node(id).Usable() && !slices.Contains(refused, id) && !rt.slow.has(id) && !rt.host.Peers.Silent(id) {
				return hop{id, true}
			}
		}
	}
	return hop{node: target}
}

// Hops returns about how many messages this node sends to reach all the nodes.
func (rt *Router) Hops() int {
	nodes := len(rt.Layout().Nodes)
	if nodes <= rt.directUpTo {
		return nodes
	}
	return 2*int(math.Ceil(math.Sqrt(float64(nodes)))) - 2
}

// relays yields the nodes through which one may reach another, the best first. If every node that
// was asked for an audit called every other, a cluster of N would hold N² connections, and one core
// would send N messages for each page. So the nodes are laid out in a square, by ID. Each calls its
// own row itself, and any other through the node that is in its own column: 2√N nodes in all.
func relays(nodes int, from, to cluster.NodeID) iter.Seq[cluster.NodeID] {
	return func(yield func(cluster.NodeID) bool) {
		width := int(math.Ceil(math.Sqrt(float64(nodes))))
		row, column := int(to-1)/width, int(from-1)%width
		if row == int(from-1)/width {
			return
		}
		length := min(width, nodes-row*width)
		for step := range length {
			if !yield(cluster.NodeID(row*width + (column+step)%length + 1)) {
				return
			}
		}
	}
}

// relay makes the fewest attempts at another node's tasks. The patience is that node's, which may do
// better through another relay.
func (m *Method[Req, Resp]) relay(ctx context.Context, tasks []*task[Req, Resp]) {
	m.drive(ctx, slices.Clone(tasks), time.Time{})
	for _, t := range tasks {
		if t.unknown {
			t.err, t.elsewhere = t.finalErr(m.router), false
		}
	}
}
