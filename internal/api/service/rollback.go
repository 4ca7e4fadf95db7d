package service

import (
	"cmp"
	"context"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/recantpb"
)

// Rollbacks runs rollbacks and suspends actors. It judges for itself whether a selector makes sense
// and whether a rollback's state allows an action.
type Rollbacks interface {
	Resolutions
	CreateRollback(context.Context, records.Author, *recantpb.CreateRollbackRequest) (*recantpb.Rollback, error)
	ControlRollback(context.Context, records.Author, *recantpb.ControlRollbackRequest) (*recantpb.Rollback, error)
	GetRollback(context.Context, records.Author, *recantpb.GetRollbackRequest) (*recantpb.Rollback, error)
	ListRollbacks(context.Context, records.Author, *recantpb.ListRollbacksRequest) (*recantpb.ListRollbacksResponse, error)
	ListRollbackKeys(context.Context, records.Author, *recantpb.ListRollbackKeysRequest) (*recantpb.ListRollbackKeysResponse, error)
	ListConflicts(context.Context, records.Author, *recantpb.ListConflictsRequest) (*recantpb.ListConflictsResponse, error)
	GetConflict(context.Context, records.Author, *recantpb.GetConflictRequest) (*recantpb.ConflictDetail, error)
	SetSuspension(context.Context, records.Author, *recantpb.SetSuspensionRequest) (*recantpb.Suspension, error)
	ListSuspensions(context.Context, records.Author, *recantpb.ListSuspensionsRequest) (*recantpb.ListSuspensionsResponse, error)
}

var (
	operators = []auth.Role{auth.Operator}
	overseers = []auth.Role{auth.Auditor, auth.Operator}
	// followers see a rollback's progress and which keys are in conflict, which shows no values.
	followers = []auth.Role{auth.Auditor, auth.Resolver, auth.Operator}
	reviewers = []auth.Role{auth.Auditor, auth.Resolver}
)

// CreateRollback plans a rollback, and starts it unless it is a dry run.
func (s *Service) CreateRollback(ctx context.Context, c Caller, req *recantpb.CreateRollbackRequest) (*recantpb.Rollback, error) {
	return serve(ctx, s, c, rule{name: "create_rollback", anyOf: operators, changes: true}, func() (*recantpb.Rollback, error) {
		err := cmp.Or(
			c.checkFilter(req.Select), checkReason(req.Reason),
			checkEach("changes", req.Select.GetChanges(), recantpb.MaxBatchItems, c.checkRef))
		if err == nil && req.SuspendActor {
			err = c.checkUnlimited("suspending an actor")
		}
		if err == nil {
			err = s.checkSelectorReach(ctx, c, req.Select)
		}
		if err != nil {
			return nil, err
		}
		return s.deps.Rollbacks.CreateRollback(ctx, c.chooser(), req)
	})
}

// ControlRollback starts, pauses, resumes or cancels a rollback.
func (s *Service) ControlRollback(ctx context.Context, c Caller, req *recantpb.ControlRollbackRequest) (*recantpb.Rollback, error) {
	return serve(ctx, s, c, rule{name: "control_rollback", anyOf: operators, changes: true}, func() (*recantpb.Rollback, error) {
		if err := cmp.Or(checkRollbackID(req.Id), checkEnum("action", req.Action, recantpb.RollbackAction_name)); err != nil {
			return nil, err
		}
		// Controlling a rollback reaches the same keys as undoing it would.
		if err := s.checkSelectorReach(ctx, c, &recantpb.Selector{Rollback: req.Id}); err != nil {
			return nil, err
		}
		by := c.author()
		by.FormerSubjects = s.deps.Signer.FormerSubjects(c.claims)
		return s.deps.Rollbacks.ControlRollback(ctx, by, req)
	})
}

// GetRollback returns a rollback's status.
func (s *Service) GetRollback(ctx context.Context, c Caller, req *recantpb.GetRollbackRequest) (*recantpb.Rollback, error) {
	return serve(ctx, s, c, rule{name: "get_rollback", anyOf: followers}, func() (*recantpb.Rollback, error) {
		if err := checkRollbackID(req.Id); err != nil {
			return nil, err
		}
		resp, err := s.deps.Rollbacks.GetRollback(ctx, c.author(), req)
		if err != nil {
			return nil, err
		}
		return s.visibleStatus(ctx, c, resp)
	})
}

// ListRollbacks returns a page of rollbacks.
func (s *Service) ListRollbacks(ctx context.Context, c Caller, req *recantpb.ListRollbacksRequest) (*recantpb.ListRollbacksResponse, error) {
	return serve(ctx, s, c, rule{name: "list_rollbacks", anyOf: followers}, func() (*recantpb.ListRollbacksResponse, error) {
		if err := s.openPage(&req.Limit, &req.Cursor); err != nil {
			return nil, err
		}
		resp, err := s.deps.Rollbacks.ListRollbacks(ctx, c.author(), req)
		if err != nil {
			return nil, err
		}
		for i, rollback := range resp.Rollbacks {
			if resp.Rollbacks[i], err = s.visibleStatus(ctx, c, rollback); err != nil {
				return nil, err
			}
		}
		s.seal(&resp.Cursor)
		return resp, nil
	})
}

// ListRollbackKeys returns a page of a rollback's targeted keys, less those outside the caller's prefixes.
func (s *Service) ListRollbackKeys(ctx context.Context, c Caller, req *recantpb.ListRollbackKeysRequest) (*recantpb.ListRollbackKeysResponse, error) {
	return serve(ctx, s, c, rule{name: "list_rollback_keys", anyOf: overseers}, func() (*recantpb.ListRollbackKeysResponse, error) {
		err := cmp.Or(checkRollbackID(req.Id), checkEnum("outcome", req.Outcome, recantpb.Outcome_name), s.openPage(&req.Limit, &req.Cursor))
		if err != nil {
			return nil, err
		}
		resp, err := s.deps.Rollbacks.ListRollbackKeys(ctx, c.author(), req)
		if err != nil {
			return nil, err
		}
		resp.Keys = visible(c, resp.Keys)
		s.seal(&resp.Cursor)
		return resp, nil
	})
}

// ListConflicts returns a page of a rollback's conflicts, less those outside the caller's prefixes.
func (s *Service) ListConflicts(ctx context.Context, c Caller, req *recantpb.ListConflictsRequest) (*recantpb.ListConflictsResponse, error) {
	who := rule{name: "list_conflicts", anyOf: followers}
	if req.Values {
		who.anyOf = reviewers
	}
	return serve(ctx, s, c, who, func() (*recantpb.ListConflictsResponse, error) {
		err := cmp.Or(checkRollbackID(req.Id), checkConflictFilter(req.Filter()), s.openPage(&req.Limit, &req.Cursor))
		if err == nil && (req.Prefix != "" || len(req.Actors)+len(req.Fields) > 0) {
			// Whether such a list has a further page would tell of keys outside.
			err = c.checkReach(req.Prefix)
		}
		if err != nil {
			return nil, err
		}
		resp, err := s.deps.Rollbacks.ListConflicts(ctx, c.author(), req)
		if err != nil {
			return nil, err
		}
		resp.Conflicts = visible(c, resp.Conflicts)
		for _, conflict := range resp.Conflicts {
			c.hideCause(conflict)
		}
		s.seal(&resp.Cursor)
		return resp, nil
	})
}

// GetConflict returns one conflict's values and a page of its flagged changes.
func (s *Service) GetConflict(ctx context.Context, c Caller, req *recantpb.GetConflictRequest) (*recantpb.ConflictDetail, error) {
	return serve(ctx, s, c, rule{name: "get_conflict", anyOf: reviewers}, func() (*recantpb.ConflictDetail, error) {
		err := cmp.Or(
			checkRollbackID(req.Id), c.checkKey(req.Key), s.openPage(&req.Limit, &req.Cursor),
			checkEnum("action", req.Action, recantpb.ResolveAction_name), checkOthers(req.Others, req.Action, false))
		if err != nil {
			return nil, err
		}
		resp, err := s.deps.Rollbacks.GetConflict(ctx, c.author(), req)
		if err != nil {
			return nil, err
		}
		c.hideCause(resp.Conflict)
		if err := s.hideOutside(ctx, c, resp.Changes); err != nil {
			return nil, err
		}
		linked := visible(c, resp.Linked)
		resp.Linked, resp.MoreLinked = linked, resp.MoreLinked || len(linked) < len(resp.Linked)
		s.seal(&resp.Cursor)
		return resp, nil
	})
}

// SetSuspension makes every shard refuse an actor's writes, or lifts that.
func (s *Service) SetSuspension(ctx context.Context, c Caller, req *recantpb.SetSuspensionRequest) (*recantpb.Suspension, error) {
	return serve(ctx, s, c, rule{name: "set_suspension", anyOf: operators, changes: true}, func() (*recantpb.Suspension, error) {
		err := cmp.Or(c.checkUnlimited("a suspension"), recantpb.CheckRequired("the actor", req.Actor, recantpb.MaxNameBytes), checkReason(req.Reason))
		if err == nil && req.Suspended { // a suspension from format 1 may have any name, and can still be lifted
			err = checkActor("the actor", req.Actor)
		}
		if err != nil {
			return nil, err
		}
		set, err := s.deps.Rollbacks.SetSuspension(ctx, c.author(), req)
		if err == nil {
			set.Standby = s.confirmWithStandby(ctx, auth.PolicyKey, uint64(s.deps.Clock.Latest())) // which is past every group's row
		}
		return set, err
	})
}

// ListSuspensions returns the suspended actors.
func (s *Service) ListSuspensions(ctx context.Context, c Caller, req *recantpb.ListSuspensionsRequest) (*recantpb.ListSuspensionsResponse, error) {
	return serve(ctx, s, c, rule{name: "list_suspensions", anyOf: overseers}, func() (*recantpb.ListSuspensionsResponse, error) {
		resp, err := s.deps.Rollbacks.ListSuspensions(ctx, c.author(), req)
		if !c.claims.Covers("") { // a suspension is about every key, and its reason may name any
			for _, suspension := range resp.GetSuspensions() {
				suspension.Reason = ""
			}
		}
		return resp, err
	})
}
