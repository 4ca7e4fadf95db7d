package rollback

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/rollback/target"
	"github.com/harbor-mutual/recant/internal/system"
	"github.com/harbor-mutual/recant/recantpb"
)

// CreateRollback fixes a rollback's cut and records it. The work goes on after it returns.
func (s *Rollbacks) CreateRollback(ctx context.Context, by records.Author, req *recantpb.CreateRollbackRequest) (*recantpb.Rollback, error) {
	invalid := validate(by, req)
	if invalid != nil && (by.IdempotencyKey == "" || req.GetSelect() == nil) {
		return nil, invalid
	}
	rec, err := newRecord(by, req)
	if err != nil {
		return nil, cmp.Or(invalid, err)
	}
	if by.IdempotencyKey != "" { // release 0.1.0 may have granted what is now invalid
		if status, err := s.repeated(ctx, by, req, rec); recantpb.CodeOf(err) != recantpb.Code_CODE_NOT_FOUND {
			return status, err
		}
	}
	if invalid != nil {
		return nil, invalid
	}
	if req.GetDryRun() {
		rec.PlannedBy = rec.StartedBy
	}
	rec.Units = &record.Units{SplitLarge: req.GetSplitLargeUnits(), Within: by.Prefixes}
	err = s.checkAllowed(ctx, by, req, &rec)
	if by.IdempotencyKey != "" && (err != nil || req.GetSuspendActor()) { // nobody is suspended for a request that has been refused
		err = s.system.Refuse(ctx, rec.Key(), err)
	}
	switch {
	case errors.Is(err, system.ErrRaced):
		return s.recordedBefore(ctx, rec)
	case err != nil:
		return nil, err
	case req.GetSuspendActor():
		return s.suspendAndCreate(ctx, by, rec, req.GetDryRun())
	}
	return s.create(ctx, by, rec, req.GetDryRun())
}

// checkAllowed has the refusals that depend on the state of the cluster.
func (s *Rollbacks) checkAllowed(ctx context.Context, by records.Author, req *recantpb.CreateRollbackRequest, rec *record.Record) error {
	if req.GetMark() && !s.rt.Layout().Has(format.MarkedPlans) {
		return recantpb.Invalidf("mark needs the upgrade to be finalized")
	}
	if !req.GetDryRun() {
		if err := s.checkSecondOperator(ctx, by, nil); err != nil {
			return err
		}
	}
	if err := s.checkNamed(ctx, rec.Selector); err != nil {
		return err
	}
	return s.checkReverts(ctx, by, rec)
}

// suspendAndCreate never says "not applied" once it has suspended an actor.
func (s *Rollbacks) suspendAndCreate(ctx context.Context, by records.Author, rec record.Record, dryRun bool) (*recantpb.Rollback, error) {
	suspender, actors := by, rec.Selector.GetActors()
	suspender.IdempotencyKey = rec.ID
	for i, actor := range actors {
		suspension := &recantpb.SetSuspensionRequest{Actor: actor, Suspended: true, Reason: cmp.Or(rec.Reason, "rollback "+rec.ID)}
		if _, err := s.suspensions.SetSuspension(ctx, suspender, suspension); err != nil && i == 0 {
			return nil, err
		} else if err != nil {
			return nil, system.Unfinished(err, fmt.Sprintf("the first %d of the %d actors are suspended, up to %q", i, len(actors), actors[i-1]))
		}
	}
	status, err := s.create(ctx, by, rec, dryRun)
	if err != nil && recantpb.CodeOf(err) != recantpb.Code_CODE_OUTCOME_UNKNOWN {
		err = system.Unfinished(err, "every actor of the selector is suspended")
	}
	return status, err
}

func validate(by records.Author, req *recantpb.CreateRollbackRequest) error {
	if by.Refusal != nil {
		return by.Refusal
	}
	if err := cmp.Or(target.Validate(req.GetSelect()), recantpb.CheckText("reason", req.GetReason(), recantpb.MaxReasonBytes)); err != nil {
		return err
	}
	if req.GetSuspendActor() && len(req.GetSelect().GetActors()) == 0 {
		return recantpb.Invalidf("suspend_actor needs a selector that names an actor")
	}
	if req.GetMark() && !req.GetDryRun() {
		return recantpb.Invalidf("mark is for a plan, so it needs dry_run")
	}
	return nil
}

// newRecord returns a request's record, which lacks a cut and a state.
func newRecord(by records.Author, req *recantpb.CreateRollbackRequest) (record.Record, error) {
	sel := req.GetSelect()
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
		ID:     rollbackID(by.Subject, "", cmp.Or(by.IdempotencyKey, rand.Text())),
		Select: selectJSON, StartedBy: author.GetActor(), Via: author.GetVia(), Reason: req.GetReason(), SuspendActor: req.GetSuspendActor(), Mark: req.GetMark(),
		Request: requestDigest(selectJSON, req, by.Actor),
	}}, nil
}

// rollbackID takes an actor only to find a rollback of release 0.1.0, which had that in the ID and not in the request's digest.
func rollbackID(subject, actor, idempotencyKey string) string {
	return "rb-" + system.Digest("%q %q %q", subject, actor, idempotencyKey)
}

func requestDigest(selectJSON []byte, req *recantpb.CreateRollbackRequest, actor string) string {
	if req.GetSplitLargeUnits() {
		actor += "\nsplit"
	}
	if req.GetMark() {
		actor += "\nmark"
	}
	return system.Digest("%s %q %t %t%s", selectJSON, req.GetReason(), req.GetDryRun(), req.GetSuspendActor(), actor)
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
	if rec.Cut == 0 {
		var err error
		if rec.Cut, err = s.system.Now(ctx, by.After); err != nil {
			return nil, err
		}
	}
	rec.CountsDeleted, rec.Adoptable = true, dryRun && !table.AsBeforeFormat4
	if !s.linker.Needed(ctx, &rec) {
		rec.Units = nil
	}
	state := record.Running
	if dryRun {
		state = record.Planning
	}
	by.After = rec.Cut
	stored, err := s.rollbacks.MoveTo(ctx, rec, state, system.AuthorOf(by))
	if errors.Is(err, system.ErrRaced) {
		return s.recordedBefore(ctx, rec)
	}
	if err != nil {
		return nil, err
	}
	return s.describe(stored, record.Totals{}, 0, nil), nil
}

// recordedBefore is for a rollback that another attempt has just been found to have created.
func (s *Rollbacks) recordedBefore(ctx context.Context, rec record.Record) (*recantpb.Rollback, error) {
	status, err := s.statusOfSame(ctx, rec)
	if err != nil && records.FinalRefusal(err) == nil {
		err = system.Unfinished(err, "rollback "+rec.ID+" is recorded")
	}
	return status, err
}

// repeated returns the status of the rollback that an earlier attempt at a request created.
func (s *Rollbacks) repeated(ctx context.Context, by records.Author, req *recantpb.CreateRollbackRequest, wanted record.Record) (*recantpb.Rollback, error) {
	status, err := s.statusOfSame(ctx, wanted)
	if by.Actor == "" || recantpb.CodeOf(err) != recantpb.Code_CODE_NOT_FOUND {
		return status, err
	}
	wanted.ID, wanted.Request = rollbackID(by.Subject, by.Actor, by.IdempotencyKey), requestDigest(wanted.Select, req, "")
	return s.statusOfSame(ctx, wanted)
}

// statusOfSame refuses if the rollback with the wanted ID was created by another request.
func (s *Rollbacks) statusOfSame(ctx context.Context, wanted record.Record) (*recantpb.Rollback, error) {
	rec, err := s.rollbacks.Load(ctx, wanted.ID)
	if err != nil {
		return nil, err
	}
	if rec.Request != wanted.Request {
		return nil, recantpb.Invalidf("this idempotency key was used for a different request, which created rollback %s", rec.ID)
	}
	return s.statusAfter(ctx, rec)
}
