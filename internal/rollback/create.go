package rollback

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"

	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	"github.com/harbor-mutual/recant/internal/rollback/target"
	"github.com/harbor-mutual/recant/internal/system"
	"github.com/harbor-mutual/recant/recantpb"
)

// CreateRollback fixes a rollback's cut and records it. The work goes on after it returns.
func (s *Rollbacks) CreateRollback(ctx context.Context, by records.Author, req *recantpb.CreateRollbackRequest) (*recantpb.Rollback, error) {
	rec, err := newRecord(by, req)
	if err != nil {
		return nil, err
	}
	if by.IdempotencyKey != "" {
		if status, err := s.repeated(ctx, rec); recantpb.CodeOf(err) != recantpb.Code_CODE_NOT_FOUND {
			return status, err
		}
	}
	if req.GetDryRun() {
		rec.PlannedBy = rec.StartedBy
	} else if err := s.checkSecondOperator(ctx, by, nil); err != nil {
		return nil, err
	}
	if err := s.checkNamed(ctx, rec.Selector); err != nil {
		return nil, err
	}
	if err := s.planner.CheckNotOnlyReverts(ctx, rec.Selector); err != nil {
		return nil, err
	}
	if !req.GetSuspendActor() {
		return s.create(ctx, by, rec, req.GetDryRun())
	}
	suspender := by
	suspender.IdempotencyKey = rec.ID
	for _, actor := range rec.Selector.GetActors() {
		suspension := &recantpb.SetSuspensionRequest{Actor: actor, Suspended: true, Reason: cmp.Or(rec.Reason, "rollback "+rec.ID)}
		if _, err := s.suspensions.SetSuspension(ctx, suspender, suspension); err != nil {
			return nil, err
		}
	}
	status, err := s.create(ctx, by, rec, req.GetDryRun())
	if recantpb.CodeOf(err) == recantpb.Code_CODE_UNAVAILABLE {
		err = system.Unfinished(err, "the actor is suspended")
	}
	return status, err
}

// newRecord validates a request and returns its record, which lacks a cut and a state.
func newRecord(by records.Author, req *recantpb.CreateRollbackRequest) (record.Record, error) {
	sel := req.GetSelect()
	if err := cmp.Or(target.Validate(sel), recantpb.CheckText("reason", req.GetReason(), recantpb.MaxReasonBytes)); err != nil {
		return record.Record{}, err
	}
	if req.GetSuspendActor() && len(sel.GetActors()) == 0 {
		return record.Record{}, recantpb.Invalidf("suspend_actor needs a selector that names an actor")
	}
	selectJSON, err := apijson.Marshal(sel)
	if err != nil {
		return record.Record{}, err
	}
	if len(selectJSON) > system.MaxPartBytes {
		return record.Record{}, recantpb.Errorf(recantpb.Code_CODE_TOO_LARGE,
			"the selector takes %d bytes and the limit is %d; split it between rollbacks", len(selectJSON), system.MaxPartBytes)
	}
	author := system.AuthorOf(by)
	return record.Record{Selector: sel, Document: record.Document{
		ID:     "rb-" + system.Digest("%q %q %q", by.Subject, by.Actor, cmp.Or(by.IdempotencyKey, rand.Text())),
		Select: selectJSON, StartedBy: author.GetActor(), Via: author.GetVia(), Reason: req.GetReason(), SuspendActor: req.GetSuspendActor(),
		Request: system.Digest("%s %q %t %t", selectJSON, req.GetReason(), req.GetDryRun(), req.GetSuspendActor()),
	}}, nil
}

// checkNamed refuses a selector that names a rollback or a change that does not exist.
func (s *Rollbacks) checkNamed(ctx context.Context, sel *recantpb.Selector) error {
	if id := sel.GetRollback(); id != "" {
		_, err := s.rollbacks.Load(ctx, id)
		return err
	}
	return s.lookup.CheckExist(ctx, sel.GetChanges())
}

func (s *Rollbacks) create(ctx context.Context, by records.Author, rec record.Record, dryRun bool) (*recantpb.Rollback, error) {
	var err error
	if rec.Cut, err = s.system.Now(ctx, by.After); err != nil {
		return nil, err
	}
	state := record.Running
	if dryRun {
		state = record.Planning
	}
	by.After = rec.Cut
	stored, err := s.rollbacks.MoveTo(ctx, rec, state, system.AuthorOf(by))
	if errors.Is(err, system.ErrRaced) {
		status, err := s.repeated(ctx, rec)
		if recantpb.CodeOf(err) == recantpb.Code_CODE_UNAVAILABLE {
			err = system.Unfinished(err, "rollback "+rec.ID+" is recorded")
		}
		return status, err
	}
	if err != nil {
		return nil, err
	}
	return s.describe(stored, record.Totals{}, 0, nil), nil
}

// repeated returns the status of the rollback that an earlier attempt at a request created.
func (s *Rollbacks) repeated(ctx context.Context, wanted record.Record) (*recantpb.Rollback, error) {
	rec, err := s.rollbacks.Load(ctx, wanted.ID)
	if err != nil {
		return nil, err
	}
	if rec.Request != wanted.Request {
		return nil, recantpb.Invalidf("this idempotency key was used for a different request, which created rollback %s", rec.ID)
	}
	return s.statusAfter(ctx, rec)
}
