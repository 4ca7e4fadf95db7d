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
	"github.com/harbor-mutual/recant/internal/system/fanout"
	"github.com/harbor-mutual/recant/internal/system/term"
	"github.com/harbor-mutual/recant/internal/txn"
	"github.com/harbor-mutual/recant/recantpb"
)

// Decider is one node's part in deciding: it works for the groups that it leads, and asks the others.
type Decider struct {
	rt        *route.Router
	budget    *budget.Budget
	terms     *term.Runner
	rollbacks *record.Store

	decide      *route.Method[*pb.DecideRequest, *pb.Tally]
	tally       *route.Method[*pb.TallyRequest, *pb.Tally]
	judgeUnits  *route.Method[*pb.JudgeRequest, *pb.JudgeResponse]
	closeUnits  *route.Method[*pb.CloseRequest, *pb.CloseResponse]
	revertUnits *route.Method[*pb.BatchTask, *pb.BatchDone]
	undos       *txn.Coordinator

	groups term.Local[Group]
	// decidedAt is when this node last took up deciding some rollback's keys, in Unix nanoseconds.
	decidedAt atomic.Int64
}

// New registers the node's handlers.
func New(rt *route.Router, b *budget.Budget, terms *term.Runner, rollbacks *record.Store, hub *txn.Hub) *Decider {
	s := &Decider{rt: rt, budget: b, terms: terms, rollbacks: rollbacks}
	s.groups = term.NewLocal(terms, func(*term.Term) *Group { return &Group{} })
	s.decide = route.Register(rt, "rollback.decide", route.Leader, s.handleDecide)
	s.tally = route.Register(rt, "rollback.tally", route.Leader, s.handleTally)
	s.judgeUnits = route.Register(rt, "rollback.judgeUnits", route.Leader, s.handleJudge)
	s.closeUnits = route.Register(rt, "rollback.closeUnits", route.Leader, s.handleClose)
	s.revertUnits = route.Register(rt, "rollback.revertUnits", route.Leader, s.handleBatch)
	s.undos = hub.Register("undo", undoKind{})
	s.undos.LimitBulk(keysUnderWay)
	return s
}

// IdleFor returns the time since this node last took up deciding some rollback's keys.
func (s *Decider) IdleFor() time.Duration { return time.Since(time.Unix(0, s.decidedAt.Load())) }

func orderOf(rec *record.Record) *pb.DecideRequest {
	return &pb.DecideRequest{Pass: rec.Pass(), Targets: rec.Targets(), Order: uint64(rec.Version), Author: rec.Starter(), Reason: rec.Reason, CountDeleted: rec.CountsDeleted}
}

// DecideAll keeps the groups deciding until all are done or ctx ends, and returns their tallies.
func (s *Decider) DecideAll(ctx context.Context, rec *record.Record) []*pb.Tally {
	if rec.Units != nil && !s.terms.Persist(ctx, rec.Key(), func() error { return s.decideUnits(ctx, rec) }) {
		return nil
	}
	return fanout.UntilDone(ctx, s.terms, rec.Key(), s.rollbacks.TargetGroups(rec.Targets()), s.decide, orderOf(rec))
}

// handleDecide works for a short while, and replies with the group's progress.
func (s *Decider) handleDecide(ctx context.Context, r *replica.Replica, req *pb.DecideRequest) (*pb.Tally, error) {
	tally, err := table.ReadTally(r.Store(), req.GetPass())
	if err != nil || tally.GetDone() {
		return tally, err
	}
	next, done, err := working(ctx, s, r, req, func(g *Group) *fanout.Long[*pb.Tally] { return &g.work }, 0, func(ctx context.Context, w *worker) (*pb.Tally, error) {
		return w.group.decideFor(ctx, w, fanout.HeldBy(s.rt, r), fanout.CallWork)
	})
	if !done {
		return tally, err
	}
	return next, err
}

// working is fanout.Long's Do, with a worker. A chunk's keys may have had any number of changes since their targets, and must be judged in one go.
func working[Resp any](ctx context.Context, s *Decider, r *replica.Replica, req *pb.DecideRequest, long func(*Group) *fanout.Long[Resp], call uint64,
	work func(context.Context, *worker) (Resp, error)) (none Resp, done bool, err error) {
	if err := s.rt.Reach(ctx, r, momentOf(req)); err != nil {
		return none, false, err
	}
	lead, err := s.terms.Of(r)
	if err != nil {
		return none, false, err
	}
	s.decidedAt.Store(time.Now().UnixNano())
	group := s.groups.In(lead)
	return long(group).Do(ctx, lead.Ctx, lead, fmt.Sprint(table.PassRows(req.GetPass()), req.GetOrder(), call), func(ctx context.Context) (_ Resp, err error) {
		w := &worker{group: group, replica: r, req: req, job: s.budget.Start(budget.Rollback, req.GetPass().GetId())}
		defer w.job.Pause()
		if w.set, err = group.setOf(ctx, s.rt, r, req.GetTargets()); err == nil {
			w.tally, err = table.ReadTally(r.Store(), req.GetPass())
		}
		if err != nil {
			return *new(Resp), err
		}
		return work(ctx, w)
	})
}

// momentOf returns what a group must have reached before it judges a key.
func momentOf(req *pb.DecideRequest) hlc.Timestamp {
	if req.GetTargets().GetLinks() != nil {
		return hlc.Timestamp(req.GetOrder())
	}
	return hlc.Timestamp(req.GetTargets().GetCut())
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
	req := &pb.TallyRequest{Pass: rec.Pass(), Units: rec.Units != nil}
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
	if err := table.Fence(ctx, r, req.GetPass().GetId(), hlc.Timestamp(req.GetFence())); err != nil {
		return nil, err
	}
	if req.GetUnits() && req.GetFence() != 0 {
		if err := table.Drain(ctx, s.rt, r); err != nil {
			return nil, err
		}
	}
	return table.ReadTally(r.Store(), req.GetPass())
}
