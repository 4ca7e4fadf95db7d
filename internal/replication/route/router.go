// Package route lets any node get work done on any group. A Method runs a handler on a suitable
// replica of each group that it is asked about, with one message for each node, and follows leaders
// through failovers. A group that cannot answer makes the call fail with its shards' name; it is
// never left out.
package route

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/sched/admit"
	"github.com/harbor-mutual/recant/recantpb"
)

// Router is a node's view of where groups are.
type Router struct {
	host    *replica.Host
	methods map[string]func(context.Context, *wire.Bundle) *reply
	// hints are the leaders last heard of, by group, for the groups that this node does not follow.
	hints     []atomic.Uint32
	hintEpoch atomic.Uint64
	slow      slowNodes
	// apart runs the local attempts that their calls may leave behind.
	apart wait.Group
	// briefCallers has a *briefCaller for each node that has been sent a brief call.
	briefCallers sync.Map
	// late has a *lateCalls for each node that has been called as a leader.
	late sync.Map
	// A relay waits for replicas' reads, so they do not share their memory.
	reading, relaying admit.Pool
	// directUpTo is the largest cluster that uses no relays.
	directUpTo int
	withheld   func(r *replica.Replica, method string) error

	stamp   *Method[*wire.StampRequest, *wire.LeaderStamp]
	barrier *Method[*wire.Stamp, *wire.Stamp]
	lost    *Method[*wire.Loss, *wire.Loss]
}

// New returns a router and offers its methods to peers. All methods are registered before the node runs.
func New(host *replica.Host, directUpTo int) *Router {
	rt := &Router{
		host: host, directUpTo: directUpTo, hints: make([]atomic.Uint32, cluster.MaxGroups),
		methods:  map[string]func(context.Context, *wire.Bundle) *reply{},
		withheld: func(*replica.Replica, string) error { return nil },
	}
	rt.stamp = RegisterInSteps(rt, "route.Stamp", Leader, startStamp).Brief(always)
	rt.stamp.takesLayout = true
	rt.barrier = Register(rt, "route.Barrier", Leader, putBarrier).Brief(always)
	rt.lost = Register(rt, "route.Lost", AnyReplica, rt.serveLoss)
	host.Peers.Services().RegisterService(rt.describe(), nil)
	return rt
}

// ErrWithheld says that a replica holds back its answer, and that another may give one.
var ErrWithheld = errors.New("the replica does not serve")

// Withhold has gate asked before a handler runs here. Its errors wrap ErrWithheld. Call it before the node runs.
func (rt *Router) Withhold(gate func(r *replica.Replica, method string) error) { rt.withheld = gate }

// Layout returns the newest layout that this node knows. It is a snapshot: plan a fan-out from one, not from several.
func (rt *Router) Layout() *cluster.Layout { return rt.host.Layout() }

// Clock returns the node's clock.
func (rt *Router) Clock() *hlc.Clock { return rt.host.Clock }

// Stuck reports whether replication stands still on this node, so that others may lead the groups that it seems to.
func (rt *Router) Stuck() bool { return rt.host.Stuck() }

// Epoch changes whenever Routes may have.
func (rt *Router) Epoch() uint64 { return rt.host.Epoch() + rt.hintEpoch.Load() + rt.Layout().Version }

// Routes tells a client where to send each shard's calls.
func (rt *Router) Routes() *recantpb.RoutesResponse {
	epoch, layout := rt.Epoch(), rt.Layout()
	routes := &recantpb.RoutesResponse{Shards: layout.Shards, RoutesEpoch: epoch, Partitions: layout.Partitions, PacksValues: true, TakesHedges: rt.ReadsAside()}
	routes.Epoch = layout.LastRecovery().Epoch
	index := make([]uint32, len(layout.Nodes)+1)
	for _, n := range layout.Standby() {
		routes.StandbyNodes = append(routes.StandbyNodes, &recantpb.NodeAddress{Name: n.Name, Grpc: n.GRPC, Http: n.URL()})
	}
	for i, n := range layout.Serving() {
		index[n.ID] = uint32(i)
		routes.Nodes = append(routes.Nodes, &recantpb.NodeAddress{Name: n.Name, Grpc: n.GRPC, Http: n.URL(), Silent: rt.host.Peers.Silent(n.ID)})
	}
	for _, g := range layout.AllGroups() {
		local := rt.host.Replica(g)
		route := &recantpb.GroupRoute{Leaderless: local != nil && local.Leaderless()}
		route.FirstShard, _ = layout.ShardRange(g)
		candidates := rt.candidates(layout, g, Leader)
		if self := rt.host.Self; candidates[0] == self && rt.leaderOf(g) != self { // it has heard from nobody, as when it has just started
			candidates = append(candidates[1:], self)
		}
		for _, id := range candidates {
			route.Replicas = append(route.Replicas, index[id])
		}
		routes.Groups = append(routes.Groups, route)
	}
	return routes
}

// leaderOf returns the likeliest leader, or zero.
func (rt *Router) leaderOf(g cluster.GroupID) cluster.NodeID {
	if r := rt.host.Replica(g); r != nil && r.Following() && !rt.host.Stuck() {
		return r.Leader()
	}
	return cluster.NodeID(rt.hints[g].Load())
}

func (rt *Router) hint(g cluster.GroupID, leader cluster.NodeID) {
	if (leader == 0 || rt.Layout().HasNode(leader)) && rt.hints[g].Swap(uint32(leader)) != uint32(leader) {
		rt.hintEpoch.Add(1)
	}
}

// candidates returns a group's replicas, the best for the mode first and silent ones last.
func (rt *Router) candidates(layout *cluster.Layout, g cluster.GroupID, mode Mode) []cluster.NodeID {
	leader, local, joining := rt.leaderOf(g), rt.host.Replica(g), layout.Moves[g].Joining
	cost := func(id cluster.NodeID) int {
		switch {
		case rt.host.Peers.Silent(id):
			return 4
		case mode&AnyReplica == 0 && id == leader:
			return 0
		case slices.Contains(joining, id), layout.Node(id).Dead, rt.slow.has(id), id == rt.host.Self && local != nil && (!local.Store().Whole() || rt.host.Store.Stalled() || rt.host.Stuck()):
			return 3
		case mode&OtherReplica == AnyReplica && id == rt.host.Self && local != nil && local.Following():
			return 0
		case mode&AnyReplica != 0 && id == leader, id == rt.host.Self:
			return 2
		}
		return 1
	}
	nodes := slices.Clone(layout.Holders(g))
	slices.SortStableFunc(nodes, func(a, b cluster.NodeID) int { return cost(a) - cost(b) })
	return nodes
}
