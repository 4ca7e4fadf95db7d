package route

import (
	"context"
	"errors"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/recantpb"
)

// ErrDivided says that a group did nothing, and has been split since the call was planned. Nothing but a new plan
// can succeed. To a client it is a refusal that may be repeated at once.
var ErrDivided error = &recantpb.Error{Code: recantpb.Code_CODE_OVERLOADED, Message: "the shards were regrouped during the call", RetryAfterMs: 1}

// Replan repeats work, which must take the layout afresh and be safe to repeat, for as long as it meets a split.
func Replan[T any](work func() (T, error)) (T, error) {
	for {
		if result, err := work(); !errors.Is(err, ErrDivided) {
			return result, err
		}
	}
}

// CallFor runs the method on the group that holds a key, through any split.
func (m *Method[Req, Resp]) CallFor(ctx context.Context, key string, req Req) (Resp, error) {
	return Replan(func() (Resp, error) { return m.Call(ctx, m.router.Layout().GroupOf(key), req) })
}

// CallEvery runs the method on groups that together hold every shard, and fails if any of them does. After a split it
// runs on them all again.
func (m *Method[Req, Resp]) CallEvery(ctx context.Context, req Req) (map[cluster.GroupID]Resp, error) {
	return Replan(func() (map[cluster.GroupID]Resp, error) {
		reqs := map[cluster.GroupID]Req{}
		for _, r := range m.router.Layout().Ranges {
			reqs[r.Group] = req
		}
		return m.CallAll(ctx, reqs)
	})
}

// whyAbsent returns the error for a call to a group that has no replica here.
func (rt *Router) whyAbsent(g cluster.GroupID) error {
	layout := rt.Layout()
	if parent, newborn := layout.Newborn(g); newborn {
		if r := rt.host.Replica(parent); r != nil && r.Dividing() {
			return recantpb.Errorf(recantpb.Code_CODE_OVERLOADED, "%s are being split", layout.Describe(parent))
		}
	}
	return replica.ErrNotLeader
}

// awaitsHeir reports whether an attempt did nothing only as its group is being made. That takes as long as the
// group's rows do, and uses up no patience.
func awaitsHeir(err error) bool { return recantpb.CodeOf(err) == recantpb.Code_CODE_OVERLOADED }
