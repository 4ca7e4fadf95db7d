package route

import (
	"context"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// Now returns a cut: a time at or above `after` and every write that the groups acknowledged before
// the call. It comes from their logs, so it holds whatever the clocks say. For one that has been split, its heirs answer.
// From then on this node's layout is as new as their leaders', and so places the keys that they have written.
func (rt *Router) Now(ctx context.Context, groups []cluster.GroupID, after hlc.Timestamp) (hlc.Timestamp, error) {
	cut, _, err := rt.askLeaders(ctx, groups, after, false)
	return cut, err
}

func (rt *Router) askLeaders(ctx context.Context, groups []cluster.GroupID, after hlc.Timestamp, findsWitnesses bool) (hlc.Timestamp, map[cluster.GroupID]*wire.LeaderStamp, error) {
	return Cut(ctx, rt, rt.stamp, after, func() map[cluster.GroupID]*wire.StampRequest {
		layout, reqs := rt.Layout(), make(map[cluster.GroupID]*wire.StampRequest, len(groups))
		for _, g := range groups {
			for _, present := range layout.HeirsOf(g) {
				req := &wire.StampRequest{}
				switch r := rt.Replica(present.Group); {
				case r == nil:
					req.FindsWitness = findsWitnesses
				case r.LeadTerm() == 0:
					req.Testimony = r.Testify()
				}
				reqs[present.Group] = req
			}
		}
		return reqs
	})
}

// Stamped is a leader's reply that has its confirmed stamp.
type Stamped interface {
	Message
	GetAt() uint64
}

// Cut is Now by a method whose replies tell more, and returns those too. It asks for the requests again after a split.
func Cut[Req Message, Resp Stamped](ctx context.Context, rt *Router, m *Method[Req, Resp], after hlc.Timestamp,
	requests func() map[cluster.GroupID]Req) (hlc.Timestamp, map[cluster.GroupID]Resp, error) {
	stamps, err := Replan(func() (map[cluster.GroupID]Resp, error) { return m.CallAll(ctx, requests()) })
	cut := max(after, rt.Layout().SeamGap().UpTo+1) // a quiet group's stamp may lie in that gap, and "now" must not
	for _, stamp := range stamps {
		cut = max(cut, hlc.Timestamp(stamp.GetAt()))
	}
	rt.Clock().Observe(cut)
	return cut, stamps, err
}

func always[Req any](Req) bool { return true }

func startStamp(ctx context.Context, r *replica.Replica, req *wire.StampRequest) Rest[*wire.LeaderStamp] {
	confirmation, lacks, err := askToConfirm(r, req)
	if err != nil {
		return Failed[*wire.LeaderStamp](err)
	}
	return Rest[*wire.LeaderStamp]{Run: func() (*wire.LeaderStamp, error) {
		err := confirmation.Wait(ctx)
		return &wire.LeaderStamp{At: uint64(r.Store().Applied().Stamp), Testimonies: lacks.Testimonies}, err
	}}
}

// askToConfirm sends a probe only if the asking node has no other way to its witnesses.
func askToConfirm(r *replica.Replica, req *wire.StampRequest) (replica.Confirmation, replica.Witnesses, error) {
	if req.Testimony != 0 || req.FindsWitness {
		if c, lacks, err := r.AskWitnesses(req.Testimony); lacks.Needed == 0 || lacks.Needed == 1 && req.FindsWitness {
			return c, lacks, err
		}
	}
	c, err := r.AskToConfirm()
	return c, replica.Witnesses{}, err
}

func putBarrier(ctx context.Context, r *replica.Replica, req *wire.Stamp) (*wire.Stamp, error) {
	return req, r.Barrier(ctx, hlc.Timestamp(req.At))
}
