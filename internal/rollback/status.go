package rollback

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/rollback/decide"
	"github.com/harbor-mutual/recant/internal/rollback/names"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/tracer"
	"github.com/harbor-mutual/recant/internal/rollback/warnings"
	"github.com/harbor-mutual/recant/internal/system"
	"github.com/harbor-mutual/recant/recantpb"
)

// statusPatience is how long a status waits for the trace. After that it reports what is known,
// and says that it is behind.
const statusPatience = 5 * time.Second

// GetRollback returns a rollback's status. If the rollback is at rest, it first brings the trace up
// to date, so that the counts agree with the conflict list.
func (s *Rollbacks) GetRollback(ctx context.Context, by records.Author, req *recantpb.GetRollbackRequest) (*recantpb.Rollback, error) {
	rec, err := s.rollbacks.Load(ctx, req.GetId())
	if err != nil {
		return nil, err
	}
	behind := false
	if isAtRest(rec) {
		brief, cancel := context.WithTimeout(ctx, statusPatience)
		defer cancel()
		if err := s.trace.Glance(brief, rec, by.After); err != nil {
			s.log.Debug("reporting a rollback with its trace behind", "rollback", rec.ID, "error", err)
			behind = true
		}
	}
	status, err := s.status(ctx, rec)
	if err == nil && behind {
		markBehind(status)
	}
	return status, err
}

func isAtRest(rec *record.Record) bool {
	return rec.State != record.Planning && rec.State != record.Running && !rec.Abandoned
}

func markBehind(status *recantpb.Rollback) {
	status.Behind = true
	status.Warnings = warnings.Of(status)
}

// ListRollbacks returns a page of statuses, newest first, with each trace as it stands. One that has much left to read is behind.
func (s *Rollbacks) ListRollbacks(ctx context.Context, by records.Author, req *recantpb.ListRollbacksRequest) (*recantpb.ListRollbacksResponse, error) {
	page, next, err := system.NewestFirst(ctx, s.system, by, record.Prefix, req, record.Parse)
	if err != nil {
		return nil, err
	}
	const statusesAtOnce = 8
	list := make([]*recantpb.Rollback, len(page))
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(statusesAtOnce)
	for i, rec := range page {
		calls.Go(func() (err error) {
			if list[i], err = s.status(ctx, rec); err == nil && isAtRest(rec) && (list[i].Tracing != nil || list[i].TracedTo < list[i].Cut) {
				markBehind(list[i])
			}
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	return &recantpb.ListRollbacksResponse{Rollbacks: list, Cursor: next}, nil
}

// statusAfter is status for a request that has taken effect.
func (s *Rollbacks) statusAfter(ctx context.Context, rec *record.Record) (*recantpb.Rollback, error) {
	status, err := s.status(ctx, rec)
	if err != nil {
		return nil, system.Unfinished(err, "rollback "+rec.ID+" is recorded as "+rec.StateName)
	}
	return status, nil
}

func (s *Rollbacks) status(ctx context.Context, rec *record.Record) (*recantpb.Rollback, error) {
	sum, err := s.decider.SumTallies(ctx, rec)
	if err != nil {
		return nil, err
	}
	if rec.Abandoned {
		status := s.describe(rec, sum.Totals, s.rt.Layout().Shards, nil)
		if status.GetUnits().GetRefusal() != "" {
			status.Warnings = warnings.Of(status)
		}
		return status, nil
	}
	traced, err := s.trace.Progress(ctx, s.rollbacks.Traced(rec))
	if err != nil {
		return nil, err
	}
	s.rt.Clock().Observe(hlc.Timestamp(traced.GetThrough()))
	status := s.describe(rec, sum.Totals, s.shardsDone(sum.Groups), traced)
	status.Groups, status.Deciding = sum.Groups, decidingOf(rec, sum, traced, s.rt.Clock().Now())
	if linking := s.linker.Progress(ctx, rec); linking != nil {
		status.Units.ChangesFound, status.Units.ChangesLinked = linking.GetFound(), linking.GetLinked()
	}
	// A pass that was finished under earlier rules has to be traced again.
	status.Behind = (rec.State == record.Planned || rec.State == record.Complete) && hlc.Timestamp(traced.GetThrough()) < rec.Cut
	if rec.Started() && sum.Reverted > 0 {
		undone, err := s.undone.By(ctx, rec.ID)
		if err != nil {
			return nil, err
		}
		status.UndoneBy = undone.Sorted()
	}
	status.Warnings = warnings.Of(status)
	return status, nil
}

// decidingOf returns what the groups have left to do, or nil if that is nothing or is not known.
func decidingOf(rec *record.Record, sum decide.Progress, traced *pb.TraceResponse, now hlc.Timestamp) *recantpb.DecidingProgress {
	total := rec.Totals.Targets // a plan's
	if hlc.Timestamp(traced.GetThrough()) >= rec.Cut {
		total = traced.GetCounts().GetTargets()
	}
	if rec.State != record.Planning && rec.State != record.Running || total <= sum.Targets {
		return nil
	}
	left := total - sum.Targets
	return &recantpb.DecidingProgress{TargetsLeft: left, SecondsLeft: tracer.SecondsLeft(int64(sum.Lately), int64(left), now.Time().Sub(rec.Version.Time()))}
}

// shardsDone counts the shards that no group is still working on.
func (s *Rollbacks) shardsDone(groups []*recantpb.GroupProgress) uint32 {
	done := s.rt.Layout().Shards
	for _, g := range groups {
		if !g.GetDone() {
			done -= g.GetLastShard() - g.GetFirstShard() + 1
		}
	}
	return done
}

func (s *Rollbacks) describe(rec *record.Record, sum record.Totals, shardsDone uint32, traced *pb.TraceResponse) *recantpb.Rollback {
	met := traced.GetCounts()
	derived := met.GetDerived()
	if rec.State == record.Planning || rec.State == record.Running {
		// The groups are ahead of the trace, so a key that it takes for undecided may be in Conflict already.
		derived -= traced.GetUndecided()
	}
	var deleted *uint64
	if rec.CountsDeleted {
		deleted = &sum.Deleted
	}
	return &recantpb.Rollback{
		Id: rec.ID, State: rec.State, Select: rec.Selector, StartedBy: rec.StartedBy, PlannedBy: rec.PlannedBy, Cut: uint64(rec.Cut), Reason: rec.Reason,
		ShardsDone: shardsDone, Shards: s.rt.Layout().Shards, TracedTo: traced.GetThrough(), Tracing: traced.GetTracing(),
		UnconditionalActors: names.Counts(traced.GetUnconditional()).Sorted(), SuspendActor: rec.SuspendActor, Mark: rec.Mark,
		MatchedNothing: (rec.State == record.Planned || rec.State == record.Complete) && rec.Totals.Targets == 0 && len(rec.Selector.GetGaps()) == 0,
		Gaps:           gapsOf(s.rt.Layout(), rec),
		Units:          unitsOf(rec, sum),
		BeforeFrom:     rec.Findings.EarlierCounts(), ResolvesLeft: rec.Findings.ResolvesLeft, BringsBack: rec.Findings.BringsBack.Sorted(),
		Counts: &recantpb.RollbackCounts{
			// The groups, the trace and an earlier plan each count the targets as they come to them.
			Targets:  max(sum.Targets, met.GetTargets(), rec.Totals.Targets),
			AfterCut: met.GetAfterCut(),
			Keys:     sum.Reverted + sum.Conflict + sum.AlreadyUndone,
			Reverted: sum.Reverted, Deleted: deleted, Conflict: sum.Conflict, Linked: sum.Linked, AlreadyUndone: sum.AlreadyUndone,
			Derived: derived, Open: met.GetOpen(), Resolved: met.GetResolved(),
		},
	}
}

func unitsOf(rec *record.Record, sum record.Totals) *recantpb.Units {
	u := rec.Units
	if u == nil || rec.Linking() && rec.Abandoned && u.Refusal == "" {
		return nil
	}
	shown := &recantpb.Units{
		Linking: rec.Linking() && !rec.Abandoned, Refusal: u.Refusal, Transactions: u.Transactions, Count: u.Count, Added: u.Added,
		// Too many keys are known from the start, and too many bytes only as the keys are judged.
		LargeKeys: max(u.LargeKeys, sum.InLargeUnits), SharedKey: cmp.Or(u.SharedKey, sum.Shared.Key), SplitLarge: u.SplitLarge,
	}
	shown.Reach = rec.Reach()
	return shown
}

// PreviewRollback describes what a rollback is aimed at and who else is involved. It is meant for
// a plan, and works in any state on the keys decided so far.
func (s *Rollbacks) PreviewRollback(ctx context.Context, by records.Author, req *recantpb.PreviewRollbackRequest) (*recantpb.Preview, error) {
	l, err := s.lists.OpenTraced(ctx, by.After, req.GetId(), nil, "", 0)
	if err != nil {
		return nil, err
	}
	p := &recantpb.Preview{AsOf: uint64(l.At.AsOf)}
	if p.Rollback, err = s.status(ctx, l.Record); err != nil || l.IsEmpty() {
		return p, err
	}
	if err := s.planner.Preview(ctx, by, l, p); err != nil {
		return nil, err
	}
	return p, nil
}
