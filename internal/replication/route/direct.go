package route

import (
	"context"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/replica"
)

// Replica returns this node's replica of a group, or nil.
func (rt *Router) Replica(g cluster.GroupID) *replica.Replica { return rt.host.Replica(g) }

// LikelyLeader returns the node that probably leads a group, or zero if that is silent or is not known.
func (rt *Router) LikelyLeader(g cluster.GroupID) (_ cluster.NodeID, here bool) {
	if leader := rt.leaderOf(g); leader == rt.host.Self || leader != 0 && !rt.host.Peers.Silent(leader) {
		return leader, leader == rt.host.Self
	}
	return 0, false
}

// MayBeLost reports whether a node is silent, or has lately been slow or failed to answer.
func (rt *Router) MayBeLost(id cluster.NodeID) bool {
	return id != rt.host.Self && (rt.slow.has(id) || rt.host.Peers.Unreachable(id))
}

// Self returns this node.
func (rt *Router) Self() cluster.NodeID { return rt.host.Self }

// RunOn is Run with one attempt, on one node.
func (m *Method[Req, Resp]) RunOn(ctx context.Context, node cluster.NodeID, calls []Call[Req, Resp]) {
	m.runOnce(calls, func(tasks []*task[Req, Resp]) { m.attemptOnLeader(ctx, hop{node: node}, tasks) })
}

func (m *Method[Req, Resp]) runOnce(calls []Call[Req, Resp], attempt func([]*task[Req, Resp])) {
	tasks := make([]*task[Req, Resp], len(calls))
	for i := range calls {
		tasks[i] = &calls[i].task
	}
	attempt(tasks)
	for _, t := range tasks {
		t.err = t.finalErr(m.router)
	}
}

// CallOn runs the method on one node's replica of a group. It makes one attempt, and asks no other.
func (m *Method[Req, Resp]) CallOn(ctx context.Context, node cluster.NodeID, g cluster.GroupID, req Req) (Resp, error) {
	calls := []Call[Req, Resp]{NewCall[Resp](g, req)}
	m.RunOn(ctx, node, calls)
	return calls[0].Result()
}

// CallThrough is Call by way of another node, for when this one may not reach the group's leader. That node may repeat
// the call, and this one does not. With no node it is just Call.
func (m *Method[Req, Resp]) CallThrough(ctx context.Context, via cluster.NodeID, g cluster.GroupID, req Req) (Resp, error) {
	if via == 0 {
		return m.Call(ctx, g, req)
	}
	t := &task[Req, Resp]{group: g, req: req}
	m.attempt(ctx, hop{node: via, relay: true}, []*task[Req, Resp]{t})
	return t.resp, t.finalErr(m.router)
}
