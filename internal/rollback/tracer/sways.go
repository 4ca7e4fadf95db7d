package tracer

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/internal/rollback/watch"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
)

// This file has a trace find the late readers of a replay's sways (lookup/sways.go).

// swaying is what a driver has learnt of those.
type swaying struct {
	home *replica.Replica
	// wakeful says that the next window may have a late reader that touches nothing: the rest of a transaction.
	wakeful atomic.Bool

	// asking is held across calls, and guards the last answer.
	asking chan struct{}
	of     store.Range
	told   *pb.Swayed
}

func (s *groups) expectsSways() (bool, error) {
	if len(s.rt.Layout().Gaps) > 0 { // one may have taken the row, and left the sways of other groups
		return true, nil
	}
	row, err := s.swaying.home.Store().Row(store.Rollbacks, table.SwayedRow(s.pass.GetId()))
	return row != nil, err
}

// readsHistory reports whether a request has its group come by a step's events.
func readsHistory(req *pb.StepRequest) bool {
	return req.GetDo() == pb.StepRequest_READ || req.GetDo() == pb.StepRequest_SEARCH || req.GetDo() == pb.StepRequest_BEGIN && req.GetShared() != 0
}

// withSways adds them to the requests that need them.
func (s *groups) withSways(ctx context.Context, reqs trace.Requests) (trace.Requests, error) {
	var added trace.Requests
	for g, req := range reqs {
		if s.pass.GetDry() || !readsHistory(req) {
			continue
		}
		told, err := s.swayedFor(ctx, req)
		if err != nil {
			return nil, err
		} else if told == nil {
			continue
		}
		if added == nil {
			added = maps.Clone(reqs)
		}
		added[g] = proto.CloneOf(req)
		added[g].Swayed = told
	}
	if added == nil {
		return reqs, nil
	}
	return added, nil
}

func (s *groups) swayedFor(ctx context.Context, req *pb.StepRequest) (*pb.Swayed, error) {
	w, r := &s.swaying, store.Range{After: hlc.Timestamp(req.GetAfter()), UpTo: hlc.Timestamp(req.GetUpTo())}
	select {
	case w.asking <- struct{}{}:
		defer func() { <-w.asking }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if w.of == r {
		return w.told, nil
	}
	if req.GetAtRest() { // no other can have been replayed. Any sway in the range has then been announced here
		if err := s.rt.Reach(ctx, w.home, r.UpTo); err != nil {
			return nil, err
		}
	}
	var told *pb.Swayed
	expected, err := s.expectsSways()
	if expected {
		told, err = s.lookup.SwayedIn(ctx, s.pass.GetId(), r)
	}
	if err == nil {
		w.of, w.told = r, told
		w.wakeful.Store(len(told.GetTransactions()) > 0)
	}
	return told, err
}

// learnSways must come before a part handles a request.
func (s *Tracer) learnSways(ctx context.Context, source *source, req *pb.StepRequest) (err error) {
	if readsHistory(req) {
		source.lateReaders, err = s.lookup.LateReadersOf(ctx, req.GetPass().GetId(), req.GetSwayed())
	}
	return err
}

// LateCause returns the tainted version that a change is blamed on if it is a late reader, and otherwise no version.
func (s *Tracer) LateCause(ctx context.Context, p *pb.Pass, c *change.Change) (change.Ref, error) {
	told, err := s.lookup.SwayedIn(ctx, p.GetId(), store.Range{After: c.Commit() - 1, UpTo: c.Commit()})
	if err != nil || told == nil {
		return change.Ref{}, err
	}
	late, err := s.lookup.LateReadersOf(ctx, p.GetId(), told)
	if err != nil {
		return change.Ref{}, err
	}
	return late.CauseOf(c), nil
}

// withLateReaders adds to a search's candidates all the changes since the first sway. Some may come twice.
func (s *source) withLateReaders(candidates iter.Seq2[*change.Change, error], r store.Range) iter.Seq2[*change.Change, error] {
	if s.lateReaders == nil || s.lateReaders.First >= r.UpTo {
		return candidates
	}
	r.After = max(r.After, s.lateReaders.First)
	return func(yield func(*change.Change, error) bool) {
		for _, changes := range []iter.Seq2[*change.Change, error]{candidates, s.Skim(r)} {
			for c, err := range changes {
				if !yield(c, err) {
					return
				}
			}
		}
	}
}

// swaysTouched returns the rollbacks for which some reads or scans may be of a version that one of the group's sways covers.
func swaysTouched(ctx context.Context, job *budget.Job, g *store.Group, touches iter.Seq[watch.Touch], scans []change.Scan) (ids []string, _ error) {
	var read map[uint64][]uint64 // versions, by their keys' hashes
	for row, err := range table.ReadSways(g, table.SwayList) {
		if err := cmp.Or(err, job.Step(ctx)); err != nil {
			return nil, err
		}
		if read == nil {
			read = map[uint64][]uint64{}
			for touch := range touches {
				if touch.Ways&watch.Read != 0 {
					read[touch.Hash] = append(read[touch.Hash], uint64(touch.Version))
				}
			}
		}
		touched := func(sway *pb.Sway) bool {
			return slices.ContainsFunc(read[xxhash.Sum64String(row.Key)], func(version uint64) bool { return version <= sway.Last }) ||
				slices.ContainsFunc(scans, func(scan change.Scan) bool { return uint64(scan.AsOf) < sway.Until && scan.Place(row.Key) == 0 })
		}
		if (len(ids) == 0 || ids[len(ids)-1] != row.Rollback) && slices.ContainsFunc(row.Sways, touched) {
			ids = append(ids, row.Rollback)
		}
	}
	return ids, nil
}
