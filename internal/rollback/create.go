package rollback

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"fmt"

	"github.com/harbor-mutual/recant/internal/apijson"
	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/records"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/target"
	"github.com/harbor-mutual/recant/recantpb"
)

// maxSelectorBytes leaves room in one record's value for the rest of the document, escaped.
const maxSelectorBytes = recantpb.MaxValueBytes - 32<<10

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
	if err := s.checkNamed(ctx, rec.selector); err != nil {
		return nil, err
	}
	if !req.GetSuspendActor() {
		return s.create(ctx, by, rec, req.GetDryRun())
	}
	for _, actor := range rec.selector.GetActors() {
		suspension := &recantpb.SetSuspensionRequest{Actor: actor, Suspended: true, Reason: cmp.Or(rec.Reason, "rollback "+rec.ID)}
		if _, err := s.SetSuspension(ctx, by, suspension); err != nil {
			return nil, err
		}
	}
	status, err := s.create(ctx, by, rec, req.GetDryRun())
	if recantpb.CodeOf(err) == recantpb.Code_CODE_UNAVAILABLE {
		err = unfinished(err, "the actor is suspended")
	}
	return status, err
}

// newRecord validates a request and returns its record, which lacks a cut and a state.
func newRecord(by records.Author, req *recantpb.CreateRollbackRequest) (record, error) {
	sel := req.GetSelect()
	if err := cmp.Or(target.Validate(sel), recantpb.CheckText("reason", req.GetReason(), recantpb.MaxReasonBytes)); err != nil {
		return record{}, err
	}
	if req.GetSuspendActor() && len(sel.GetActors()) == 0 {
		return record{}, recantpb.Invalidf("suspend_actor needs a selector that names an actor")
	}
	selectJSON, err := apijson.Marshal(sel)
	if err != nil {
		return record{}, err
	}
	if len(selectJSON) > maxSelectorBytes {
		return record{}, recantpb.Errorf(recantpb.Code_CODE_TOO_LARGE,
			"the selector takes %d bytes and the limit is %d; split it between rollbacks", len(selectJSON), maxSelectorBytes)
	}
	author := authorOf(by)
	return record{selector: sel, document: document{
		ID:     "rb-" + digest("%q %q %q", by.Subject, by.Actor, cmp.Or(by.IdempotencyKey, rand.Text())),
		Select: selectJSON, StartedBy: author.GetActor(), Via: author.GetVia(), Reason: req.GetReason(),
		Request: digest("%s %q %t %t", selectJSON, req.GetReason(), req.GetDryRun(), req.GetSuspendActor()),
	}}, nil
}

// digestDigits has no letter that can be taken for a digit.
var digestDigits = base32.NewEncoding("0123456789abcdefghjkmnpqrstvwxyz")

// digest returns 60 bits of a hash as 12 characters.
func digest(format string, args ...any) string {
	sum := sha256.Sum256(fmt.Appendf(nil, format, args...))
	return digestDigits.EncodeToString(sum[:])[:12]
}

// checkNamed refuses a selector that names a rollback or a change that does not exist.
func (s *Rollbacks) checkNamed(ctx context.Context, sel *recantpb.Selector) error {
	if id := sel.GetRollback(); id != "" {
		_, err := s.load(ctx, id)
		return err
	}
	reqs := map[cluster.GroupID]*pb.Refs{}
	for _, ref := range sel.GetChanges() {
		if err := s.rt.Clock().Admit(ctx, hlc.Timestamp(ref.GetVersion())); err != nil {
			return err
		}
		g := s.rt.Layout().GroupOf(ref.GetKey())
		reqs[g] = &pb.Refs{Refs: append(reqs[g].GetRefs(), ref)}
	}
	resps, err := s.missing.CallAll(ctx, reqs)
	for _, resp := range resps {
		if refs := resp.GetRefs(); len(refs) > 0 {
			return recantpb.Invalidf("%.40q has no version %s", refs[0].GetKey(), hlc.Timestamp(refs[0].GetVersion()))
		}
	}
	return err
}

func (s *Rollbacks) create(ctx context.Context, by records.Author, rec record, dryRun bool) (*recantpb.Rollback, error) {
	var err error
	if rec.cut, err = s.now(ctx, by.After); err != nil {
		return nil, err
	}
	state := running
	if dryRun {
		state = planning
	}
	by.After = rec.cut
	stored, err := s.moveTo(ctx, rec, state, authorOf(by))
	if errors.Is(err, errRaced) {
		status, err := s.repeated(ctx, rec)
		if recantpb.CodeOf(err) == recantpb.Code_CODE_UNAVAILABLE {
			err = unfinished(err, "rollback "+rec.ID+" is recorded")
		}
		return status, err
	}
	if err != nil {
		return nil, err
	}
	return s.describe(stored, totals{}, 0, nil), nil
}

// repeated returns the status of the rollback that an earlier attempt at a request created.
func (s *Rollbacks) repeated(ctx context.Context, wanted record) (*recantpb.Rollback, error) {
	rec, err := s.load(ctx, wanted.ID)
	if err != nil {
		return nil, err
	}
	if rec.Request != wanted.Request {
		return nil, recantpb.Invalidf("this idempotency key was used for a different request, which created rollback %s", rec.ID)
	}
	return s.statusAfter(ctx, rec)
}

// now returns a moment that covers after and every change that has been acknowledged.
func (s *Rollbacks) now(ctx context.Context, after hlc.Timestamp) (hlc.Timestamp, error) {
	return s.rt.Now(ctx, s.rt.Layout().AllGroups(), after)
}
