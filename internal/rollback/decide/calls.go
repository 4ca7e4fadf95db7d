package decide

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/system/fanout"
	"github.com/harbor-mutual/recant/internal/system/term"
	"github.com/harbor-mutual/recant/recantpb"
)

// Decider is one node's part in deciding: it works for the groups that it leads, and asks the others.
type Decider struct {
	rt        *route.Router
	budget    *budget.Budget
	terms     *term.Runner
	rollbacks *record.Store

	decide *route.Method[*pb.DecideRequest, *pb.Tally]
	tally  *route.Method[*pb.TallyRequest, *pb.Tally]

	groups term.Local[Group]
	// decidedAt is when this node last took up deciding some rollback's keys, in Unix nanoseconds.
	decidedAt atomic.Int64
}

// New registers the node's handlers.
func New(rt *route.Router, b *budget.Budget, terms *term.Runner, rollbacks *record.Store) *Decider {
	s := &Decider{rt: rt, budget: b, terms: terms, rollbacks: rollbacks}
	s.groups = term.NewLocal(terms, func(*term.Term) *Group { return &Group{} })
	s.decide = route.Register(rt, "rollback.decide", route.Leader, s.handleDecide)
	s.tally = route.Register(rt, "rollback.tally", route.Leader, s.handleTally)
	return s
}

// IdleFor returns the time since this node last took up deciding some rollback's keys.
func (s *Decider) IdleFor() time.Duration { return time.Since(time.Unix(0, s.decidedAt.Load())) }

// DecideAll keeps the groups deciding until all are done or ctx ends, and returns their tallies.
func (s *Decider) DecideAll(ctx context.Context, rec *record.Record) []*pb.Tally {
	req := &pb.DecideRequest{Pass: rec.Pass(), Targets: rec.Targets(), Order: uint64(rec.Version), Author: rec.Starter(), Reason: rec.Reason, CountDeleted: rec.CountsDeleted}
	return fanout.UntilDone(ctx, s.terms, rec.Key(), s.rollbacks.TargetGroups(req.GetTargets()), s.decide, req)
}

// handleDecide works for a short while, and replies with the group's progress.
func (s *Decider) handleDecide(ctx context.Context, r *replica.Replica, req *pb.DecideRequest) (*pb.Tally, error) {
	tally, err := table.ReadTally(r.Store(), req.GetPass())
	if err != nil || tally.GetDone() {
		return tally, err
	}
	if err := s.rt.Reach(ctx, r, hlc.Timestamp(req.GetTargets().GetCut())); err != nil {
		return nil, err
	}
	lead, err := s.terms.Of(r)
	if err != nil {
		return nil, err
	}
	s.decidedAt.Store(time.Now().UnixNano())
	// A chunk's keys may have had any number of changes since their targets, and must be judged in one go.
	group := s.groups.In(lead)
	next, done, err := group.work.Do(ctx, lead.Ctx, lead, fmt.Sprint(table.PassRows(req.GetPass()), req.GetOrder()), func(ctx context.Context) (*pb.Tally, error) {
		return group.Work(ctx, s.budget.Start(budget.Rollback, req.GetPass().GetId()), r, fanout.HeldBy(s.rt, r), req, tally, fanout.CallWork)
	})
	if !done {
		return tally, err
	}
	return next, err
}

// Progress is the groups' tallies together.
type Progress struct {
	record.Totals
	Groups []*recantpb.GroupProgress
	// Lately is how many of the targets were met since the rollback was last started or resumed.
	Lately uint64
	// DecidedAt covers the decisions that are counted. It is zero for a pass that has finished.
	DecidedAt hlc.Timestamp
}

// SumTallies adds up the groups' progress. For a paused or cancelled rollback it also makes sure
// that every group has stopped, so nobody is told so while a revert can still happen.
func (s *Decider) SumTallies(ctx context.Context, rec *record.Record) (sum Progress, err error) {
	if rec.State == record.Planned || rec.State == record.Complete {
		return Progress{Totals: rec.Totals}, nil
	}
	req := &pb.TallyRequest{Pass: rec.Pass()}
	if rec.State == record.Paused || rec.State == record.Cancelled {
		req.Fence = uint64(rec.Version)
	}
	tallies, err := record.AskTargeted(ctx, s.rollbacks, s.tally, rec.Targets(), req)
	for g, tally := range tallies {
		if sum.Add(tally); tally.GetOrder() == uint64(rec.Version) {
			sum.Lately += tally.GetTargetsOfOrder()
		}
		sum.DecidedAt = max(sum.DecidedAt, hlc.Timestamp(tally.GetDecidedAt()))
		first, last := s.rt.Layout().ShardRange(g)
		sum.Groups = append(sum.Groups, &recantpb.GroupProgress{
			FirstShard: first, LastShard: last, Done: tally.GetDone(), Targets: tally.GetTargets(),
			Keys: tally.GetReverted() + tally.GetConflict() + tally.GetAlreadyUndone(),
		})
	}
	s.rt.Clock().Observe(sum.DecidedAt)
	slices.SortFunc(sum.Groups, func(a, b *recantpb.GroupProgress) int { return cmp.Compare(a.GetFirstShard(), b.GetFirstShard()) })
	return sum, err
}

// LastDecision returns a moment that covers every key decided before the call. A finished pass's
// trace is already there, however much has been written since.
func (s *Decider) LastDecision(ctx context.Context, p *pb.Pass, targets *pb.Targets) (last hlc.Timestamp, err error) {
	tallies, err := record.AskTargeted(ctx, s.rollbacks, s.tally, targets, &pb.TallyRequest{Pass: p})
	for _, tally := range tallies {
		last = max(last, hlc.Timestamp(tally.GetDecidedAt()))
	}
	s.rt.Clock().Observe(last)
	return last, err
}

func (s *Decider) handleTally(ctx context.Context, r *replica.Replica, req *pb.TallyRequest) (*pb.Tally, error) {
	if _, err := r.Confirm(ctx); err != nil {
		return nil, err
	}
	if group, err := s.groups.Of(r); err == nil && req.GetFence() != 0 {
		group.Forget(req.GetPass())
	}
	if err := table.Obey(ctx, r, table.FenceRow(req.GetPass().GetId()), hlc.Timestamp(req.GetFence()), func(*store.Writer) {}); err != nil {
		return nil, err
	}
	return table.ReadTally(r.Store(), req.GetPass())
}
