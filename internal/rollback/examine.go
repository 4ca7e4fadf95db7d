package rollback

import (
	"cmp"
	"context"
	"iter"

	"github.com/harbor-mutual/recant/internal/budget"
	"github.com/harbor-mutual/recant/internal/change"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/replica"
	"github.com/harbor-mutual/recant/internal/rollback/review"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/target"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// examiner is a group's history as a review.History, read under the budget for the length of one call.
type examiner struct {
	ctx     context.Context
	job     *budget.Job
	group   *store.Group
	past    *store.Past
	targets *target.Set
	buffers *review.Buffers
}

func newExaminer(ctx context.Context, job *budget.Job, g *store.Group, targets *pb.Targets) examiner {
	return examiner{ctx, job, g, g.Past(), targetSet(targets), new(review.Buffers)}
}

func (e examiner) Change(version hlc.Timestamp) (*change.Change, error) {
	if err := e.job.Step(e.ctx); err != nil {
		return nil, err
	}
	return e.group.Change(version)
}

func (e examiner) Value(version hlc.Timestamp) ([]byte, error) { return e.ValueIn(nil, version) }

func (e examiner) ValueIn(buf []byte, version hlc.Timestamp) ([]byte, error) {
	if err := e.job.Step(e.ctx); err != nil {
		return nil, err
	}
	return e.past.ValueIn(buf, version)
}

func (e examiner) changes(r store.Range) iter.Seq2[*change.Change, error] {
	return func(yield func(*change.Change, error) bool) {
		for c, err := range e.group.Changes(r) {
			if !yield(c, cmp.Or(err, e.job.Step(e.ctx))) {
				return
			}
		}
	}
}

// examine returns findings whose values last until its next call.
func (e examiner) examine(c review.Case) (*review.Findings, error) {
	return review.Examine(e, e.targets.Contains, c, e.buffers)
}

func caseOf(entry *pb.ConflictResponse, head hlc.Timestamp) review.Case {
	c := review.Case{Conflict: entry.GetConflict(), Head: head, Onset: hlc.Timestamp(entry.GetOnset())}
	for _, r := range entry.GetFlagged() {
		c.Flagged = append(c.Flagged, store.Range{After: hlc.Timestamp(r.GetAfter()), UpTo: hlc.Timestamp(r.GetUpTo())})
	}
	return c
}

// handleExamine replies with all of a conflict's detail but its changes.
func (s *Rollbacks) handleExamine(ctx context.Context, r *replica.Replica, req *pb.ExamineRequest) (*recantpb.ConflictDetail, error) {
	asOf, key := hlc.Timestamp(req.GetAsOf()), req.GetEntry().GetConflict().GetKey()
	if err := s.rt.Reach(ctx, r, asOf); err != nil {
		return nil, err
	}
	var readErr error
	recordAt := func(t hlc.Timestamp) *recantpb.Record {
		stored, err := r.Store().Record(key, t)
		readErr = cmp.Or(readErr, err)
		return &recantpb.Record{Key: key, Version: uint64(stored.Version), Actor: stored.Actor, Value: stored.Value}
	}
	detail := &recantpb.ConflictDetail{
		AsOf: uint64(asOf), Conflict: req.GetEntry().GetConflict(),
		Before: recordAt(hlc.Timestamp(req.GetEntry().GetOnset() - 1)), Current: recordAt(asOf),
	}
	if req.GetBrief() || readErr != nil {
		return detail, readErr
	}
	job := s.budget.Start(budget.Query, req.GetCaller())
	defer job.Pause()
	e := newExaminer(ctx, job, r.Store(), req.GetTargets())
	found, err := e.examine(caseOf(req.GetEntry(), hlc.Timestamp(detail.GetCurrent().GetVersion())))
	if err != nil {
		return nil, err
	}
	detail.Merged, detail.NoMerge = found.Merged(), found.NoMerge
	detail.Actors, detail.Fields, detail.TargetFields = found.Actors, found.Fields, found.TargetFields
	if found.Bad != 0 {
		detail.Bad = recordAt(found.Bad)
	}
	return detail, readErr
}
