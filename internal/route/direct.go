package route

import (
	"context"

	"github.com/harbor-mutual/recant/internal/cluster"
)

// CallOn runs the method on one node's replica of a group. It makes one attempt, and asks no other.
func (m *Method[Req, Resp]) CallOn(ctx context.Context, node cluster.NodeID, g cluster.GroupID, req Req) (Resp, error) {
	t := &task[Req, Resp]{group: g, req: req}
	m.attempt(ctx, hop{node: node}, []*task[Req, Resp]{t})
	return t.resp, t.finalErr(m.router)
}
