package rollback

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/records"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/recantpb"
)

// statusPatience is how long a status waits for the trace. After that it reports what is known,
// and traced_to says as of when.
const statusPatience = 5 * time.Second

// GetRollback returns a rollback's status. If the rollback is at rest, it first brings the trace up
// to date, so that the counts agree with the conflict list.
func (s *Rollbacks) GetRollback(ctx context.Context, by records.Author, req *recantpb.GetRollbackRequest) (*recantpb.Rollback, error) {
	rec, err := s.load(ctx, req.GetId())
	if err != nil {
		return nil, err
	}
	if rec.state != planning && rec.state != running {
		brief, cancel := context.WithTimeout(ctx, statusPatience)
		defer cancel()
		if _, err := s.traceToNow(brief, rec, by.After); err != nil {
			s.log.Debug("reporting a rollback with its trace behind", "rollback", rec.ID, "error", err)
		}
	}
	return s.status(ctx, rec)
}

// ListRollbacks returns a page of statuses, newest first, with each trace as it stands.
func (s *Rollbacks) ListRollbacks(ctx context.Context, by records.Author, req *recantpb.ListRollbacksRequest) (*recantpb.ListRollbacksResponse, error) {
	page, next, err := newestFirst(ctx, s.records, by, recordPrefix, req, parseRecord)
	if err != nil {
		return nil, err
	}
	const statusesAtOnce = 8
	list := make([]*recantpb.Rollback, len(page))
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(statusesAtOnce)
	for i, rec := range page {
		calls.Go(func() (err error) {
			list[i], err = s.status(ctx, rec)
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	return &recantpb.ListRollbacksResponse{Rollbacks: list, Cursor: next}, nil
}

// statusAfter is status for a request that has taken effect.
func (s *Rollbacks) statusAfter(ctx context.Context, rec *record) (*recantpb.Rollback, error) {
	status, err := s.status(ctx, rec)
	if err != nil {
		return nil, unfinished(err, "rollback "+rec.ID+" is recorded as "+rec.State)
	}
	return status, nil
}

func (s *Rollbacks) status(ctx context.Context, rec *record) (*recantpb.Rollback, error) {
	sum, groups, err := s.sumTallies(ctx, rec)
	if err != nil {
		return nil, err
	}
	traced, err := s.progress.Call(ctx, s.homeGroup(rec.pass()), &pb.TraceRequest{Pass: rec.pass()})
	if err != nil {
		return nil, err
	}
	s.rt.Clock().Observe(hlc.Timestamp(traced.GetThrough()))
	status := s.describe(rec, sum, s.shardsDone(groups), traced)
	status.Groups = groups
	return status, nil
}

// sumTallies adds up the groups' progress. For a paused or cancelled rollback it also makes sure
// that every group has stopped, so nobody is told so while a revert can still happen.
func (s *Rollbacks) sumTallies(ctx context.Context, rec *record) (sum totals, groups []*recantpb.GroupProgress, err error) {
	layout := s.rt.Layout()
	if rec.state == planned || rec.state == complete {
		return rec.Totals, nil, nil
	}
	req := &pb.TallyRequest{Pass: rec.pass()}
	if rec.state == paused || rec.state == cancelled {
		req.Fence = uint64(rec.version)
	}
	tallies, err := s.tally.CallAll(ctx, toEach(s.targetGroups(rec.targets()), req))
	for _, g := range slices.Sorted(maps.Keys(tallies)) {
		tally := tallies[g]
		sum.add(tally)
		s.rt.Clock().Observe(hlc.Timestamp(tally.GetDecidedAt()))
		first, last := layout.ShardRange(g)
		groups = append(groups, &recantpb.GroupProgress{
			FirstShard: first, LastShard: last, Done: tally.GetDone(), Targets: tally.GetTargets(),
			Keys: tally.GetReverted() + tally.GetConflict() + tally.GetAlreadyUndone(),
		})
	}
	return sum, groups, err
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

func (s *Rollbacks) describe(rec *record, sum totals, shardsDone uint32, traced *pb.TraceResponse) *recantpb.Rollback {
	met := traced.GetCounts()
	derived := met.GetDerived()
	if rec.state == planning || rec.state == running {
		// The groups are ahead of the trace, so a key that it takes for undecided may be in Conflict already.
		derived -= traced.GetUndecided()
	}
	return &recantpb.Rollback{
		Id: rec.ID, State: rec.state, Select: rec.selector, StartedBy: rec.StartedBy, PlannedBy: rec.PlannedBy, Cut: uint64(rec.cut), Reason: rec.Reason,
		ShardsDone: shardsDone, Shards: s.rt.Layout().Shards, TracedTo: traced.GetThrough(),
		Counts: &recantpb.RollbackCounts{
			// The groups, the trace and an earlier plan each count the targets as they come to them.
			Targets:  max(sum.Targets, met.GetTargets(), rec.Totals.Targets),
			AfterCut: met.GetAfterCut(),
			Keys:     sum.Reverted + sum.Conflict + sum.AlreadyUndone,
			Reverted: sum.Reverted, Conflict: sum.Conflict, AlreadyUndone: sum.AlreadyUndone,
			Derived: derived, Open: met.GetOpen(), Resolved: met.GetResolved(),
		},
	}
}
