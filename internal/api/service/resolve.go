package service

import (
	"cmp"
	"context"
	"slices"

	"github.com/harbor-mutual/recant/internal/access/auth"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/recantpb"
)

// Resolutions is the part of Rollbacks that reviews and resolves conflicts.
type Resolutions interface {
	PreviewRollback(context.Context, records.Author, *recantpb.PreviewRollbackRequest) (*recantpb.Preview, error)
	GroupConflicts(context.Context, records.Author, *recantpb.GroupConflictsRequest) (*recantpb.GroupConflictsResponse, error)
	GetConflictPath(context.Context, records.Author, *recantpb.GetConflictPathRequest) (*recantpb.ConflictPath, error)
	Resolve(context.Context, records.Author, *recantpb.ResolveRequest) (*recantpb.Ref, error)
	ExamineWrites(ctx context.Context, by records.Author, id string, units []*recantpb.TransactRequest, mayWrite bool) error
	CreateResolution(context.Context, records.Author, *recantpb.CreateResolutionRequest) (*recantpb.Resolution, error)
	GetResolution(context.Context, records.Author, *recantpb.GetResolutionRequest) (*recantpb.Resolution, error)
	CancelResolution(context.Context, records.Author, *recantpb.CancelResolutionRequest) (*recantpb.Resolution, error)
	ListResolutions(context.Context, records.Author, *recantpb.ListResolutionsRequest) (*recantpb.ListResolutionsResponse, error)
	ListSkips(context.Context, records.Author, *recantpb.ListSkipsRequest) (*recantpb.ListSkipsResponse, error)
	GetSecondOperator(context.Context, records.Author, *recantpb.GetSecondOperatorRequest) (*recantpb.SecondOperator, error)
	SetSecondOperator(context.Context, records.Author, *recantpb.SetSecondOperatorRequest) (*recantpb.SecondOperator, error)
}

var (
	resolvers = []auth.Role{auth.Resolver}
	stoppers  = []auth.Role{auth.Resolver, auth.Operator}
)

// PreviewRollback describes a rollback's targets and conflicts. Only reviewers get values.
func (s *Service) PreviewRollback(ctx context.Context, c Caller, req *recantpb.PreviewRollbackRequest) (*recantpb.Preview, error) {
	return serve(ctx, s, c, rule{name: "preview_rollback", anyOf: followers}, func() (*recantpb.Preview, error) {
		if err := cmp.Or(checkRollbackID(req.Id), c.checkUnlimited("a preview")); err != nil {
			return nil, err
		}
		resp, err := s.deps.Rollbacks.PreviewRollback(ctx, c.author(), req)
		if err != nil || slices.ContainsFunc(reviewers, c.claims.Has) {
			return resp, err
		}
		for _, sample := range resp.Samples {
			for _, d := range sample.Differences {
				d.Before, d.After = nil, nil
			}
		}
		return resp, nil
	})
}

// checkConflictFilter accepts nil.
func checkConflictFilter(f *recantpb.ConflictFilter) error {
	named := func(maxBytes int) func(string) error {
		return func(name string) error { return recantpb.CheckRequired("a name", name, maxBytes) }
	}
	return cmp.Or(
		checkPrefix(f.GetPrefix()), checkEnum("kind", f.GetKind(), recantpb.ConflictKind_name),
		checkEnum("state", f.GetState(), recantpb.ConflictState_name), checkEnum("match", f.GetMatch(), recantpb.Match_name),
		checkEach("actors", f.GetActors(), recantpb.MaxBatchItems, named(recantpb.MaxNameBytes)),
		checkEach("fields", f.GetFields(), recantpb.MaxBatchItems, named(recantpb.MaxValueBytes)),
		require(f.GetMatch() == 0 || len(f.GetActors())+len(f.GetFields()) > 0, "match needs an actor or a field to apply to"),
	)
}

// GroupConflicts counts a rollback's conflicts by some facets.
func (s *Service) GroupConflicts(ctx context.Context, c Caller, req *recantpb.GroupConflictsRequest) (*recantpb.GroupConflictsResponse, error) {
	return serve(ctx, s, c, rule{name: "group_conflicts", anyOf: followers}, func() (*recantpb.GroupConflictsResponse, error) {
		err := cmp.Or(
			checkRollbackID(req.Id), checkConflictFilter(req.Filter), c.checkReach(req.Filter.GetPrefix()), s.openPage(&req.Limit, new("")),
			checkEach("facets", req.By, len(recantpb.Facet_name), func(f recantpb.Facet) error {
				return cmp.Or(require(f != 0, "one is empty"), checkEnum("facet", f, recantpb.Facet_name))
			}))
		if err != nil {
			return nil, err
		}
		return s.deps.Rollbacks.GroupConflicts(ctx, c.author(), req)
	})
}

// GetConflictPath returns a page of the way from a conflict back to a bad change, less the steps
// outside the caller's prefixes.
func (s *Service) GetConflictPath(ctx context.Context, c Caller, req *recantpb.GetConflictPathRequest) (*recantpb.ConflictPath, error) {
	return serve(ctx, s, c, rule{name: "get_conflict_path", anyOf: followers}, func() (*recantpb.ConflictPath, error) {
		if err := cmp.Or(checkRollbackID(req.Id), c.checkKey(req.Key), s.openPage(&req.Limit, &req.Cursor)); err != nil {
			return nil, err
		}
		resp, err := s.deps.Rollbacks.GetConflictPath(ctx, c.author(), req)
		if err != nil {
			return nil, err
		}
		resp.Steps = visible(c, resp.Steps)
		s.seal(&resp.Cursor)
		return resp, nil
	})
}

const setValue = recantpb.ResolveAction_RESOLVE_ACTION_SET

func checkResolveAction(action recantpb.ResolveAction) error {
	return cmp.Or(require(action != 0, "the action must be keep, restore, merge or set"), checkEnum("action", action, recantpb.ResolveAction_name))
}

func checkOthers(others, action recantpb.ResolveAction, alone bool) error {
	return cmp.Or(
		checkEnum("others", others, recantpb.ResolveAction_name),
		require(others == 0 || action == setValue && others != setValue && !alone, "others is keep, restore or merge, and is only for a set that is not alone"))
}

// Resolve settles one conflict, and those linked to it.
func (s *Service) Resolve(ctx context.Context, c Caller, req *recantpb.ResolveRequest) (*recantpb.Ref, error) {
	return serve(ctx, s, c, rule{name: "resolve", anyOf: resolvers, changes: true}, func() (*recantpb.Ref, error) {
		err := cmp.Or(
			checkRollbackID(req.Id), c.checkKey(req.Key), checkResolveAction(req.Action), checkReason(req.Reason),
			require(req.IfVersion != 0, "a resolve needs if_version: the current version that you looked at"),
			require((req.Action == setValue) == (len(req.Value) > 0), `set needs "value", and no other action takes one`),
			checkOthers(req.Others, req.Action, req.Alone))
		if err == nil && req.Action == setValue {
			req.Value, err = jsondoc.Compact(req.Value)
		}
		if err != nil {
			return nil, err
		}
		return s.deps.Rollbacks.Resolve(ctx, c.author(), req)
	})
}

// CreateResolution starts a job that resolves conflicts in bulk, or its dry run.
func (s *Service) CreateResolution(ctx context.Context, c Caller, req *recantpb.CreateResolutionRequest) (*recantpb.Resolution, error) {
	return serve(ctx, s, c, rule{name: "create_resolution", anyOf: resolvers, changes: true}, func() (*recantpb.Resolution, error) {
		err := cmp.Or(
			checkRollbackID(req.Id), checkConflictFilter(req.Filter), c.checkReach(req.Filter.GetPrefix()), checkReason(req.Reason),
			require(req.Action != 0 && req.Action != setValue, "in bulk, the action must be keep, restore or merge"), checkResolveAction(req.Action),
			require(req.Filter.GetState() != recantpb.ConflictState_CONFLICT_STATE_RESOLVED, "only open conflicts can be resolved"))
		if err != nil {
			return nil, err
		}
		return s.deps.Rollbacks.CreateResolution(ctx, c.chooser(), req)
	})
}

func checkJob(id, job string) error {
	return cmp.Or(checkRollbackID(id), recantpb.CheckRequired("the resolution's ID", job, recantpb.MaxNameBytes))
}

// reachableResolution returns a job's status if its filter lies within the caller's prefixes.
func (s *Service) reachableResolution(ctx context.Context, c Caller, req *recantpb.GetResolutionRequest) (*recantpb.Resolution, error) {
	if err := checkJob(req.Id, req.Job); err != nil {
		return nil, err
	}
	resp, err := s.deps.Rollbacks.GetResolution(ctx, c.author(), req)
	if err != nil {
		return nil, recantpb.AsError(err, recantpb.Code_CODE_UNAVAILABLE)
	}
	return resp, c.checkReach(resp.Filter.GetPrefix())
}

// GetResolution returns a job's status.
func (s *Service) GetResolution(ctx context.Context, c Caller, req *recantpb.GetResolutionRequest) (*recantpb.Resolution, error) {
	return serve(ctx, s, c, rule{name: "get_resolution", anyOf: followers}, func() (*recantpb.Resolution, error) {
		return s.reachableResolution(ctx, c, req)
	})
}

// CancelResolution ends a job.
func (s *Service) CancelResolution(ctx context.Context, c Caller, req *recantpb.CancelResolutionRequest) (*recantpb.Resolution, error) {
	return serve(ctx, s, c, rule{name: "cancel_resolution", anyOf: stoppers, changes: true}, func() (*recantpb.Resolution, error) {
		err := checkJob(req.Id, req.Job)
		if err == nil && c.claims.Limited() {
			_, err = s.reachableResolution(ctx, c, &recantpb.GetResolutionRequest{Id: req.Id, Job: req.Job})
		}
		if err != nil {
			return nil, err
		}
		return s.deps.Rollbacks.CancelResolution(ctx, c.author(), req)
	})
}

// ListResolutions returns a page of a rollback's jobs, less those that reach outside the caller's prefixes.
func (s *Service) ListResolutions(ctx context.Context, c Caller, req *recantpb.ListResolutionsRequest) (*recantpb.ListResolutionsResponse, error) {
	return serve(ctx, s, c, rule{name: "list_resolutions", anyOf: followers}, func() (*recantpb.ListResolutionsResponse, error) {
		if err := cmp.Or(checkRollbackID(req.Id), s.openPage(&req.Limit, &req.Cursor)); err != nil {
			return nil, err
		}
		resp, err := s.deps.Rollbacks.ListResolutions(ctx, c.author(), req)
		if err != nil {
			return nil, err
		}
		resp.Resolutions = slices.DeleteFunc(resp.Resolutions, func(r *recantpb.Resolution) bool { return !c.claims.Covers(r.Filter.GetPrefix()) })
		s.seal(&resp.Cursor)
		return resp, nil
	})
}

// ListSkips returns a page of the keys that a job skipped, less those outside the caller's prefixes.
func (s *Service) ListSkips(ctx context.Context, c Caller, req *recantpb.ListSkipsRequest) (*recantpb.ListSkipsResponse, error) {
	return serve(ctx, s, c, rule{name: "list_skips", anyOf: followers}, func() (*recantpb.ListSkipsResponse, error) {
		if err := cmp.Or(checkJob(req.Id, req.Job), s.openPage(&req.Limit, &req.Cursor)); err != nil {
			return nil, err
		}
		resp, err := s.deps.Rollbacks.ListSkips(ctx, c.author(), req)
		if err != nil {
			return nil, err
		}
		resp.Skipped = visible(c, resp.Skipped)
		s.seal(&resp.Cursor)
		return resp, nil
	})
}

// GetSecondOperator says whether a rollback takes two operators.
func (s *Service) GetSecondOperator(ctx context.Context, c Caller, req *recantpb.GetSecondOperatorRequest) (*recantpb.SecondOperator, error) {
	return serve(ctx, s, c, rule{name: "get_second_operator", anyOf: followers}, func() (*recantpb.SecondOperator, error) {
		return s.deps.Rollbacks.GetSecondOperator(ctx, c.author(), req)
	})
}

// SetSecondOperator changes that.
func (s *Service) SetSecondOperator(ctx context.Context, c Caller, req *recantpb.SetSecondOperatorRequest) (*recantpb.SecondOperator, error) {
	return serve(ctx, s, c, rule{name: "set_second_operator", anyOf: operators, changes: true}, func() (*recantpb.SecondOperator, error) {
		if err := cmp.Or(c.checkUnlimited("a cluster's setting"), checkReason(req.Reason)); err != nil {
			return nil, err
		}
		return s.deps.Rollbacks.SetSecondOperator(ctx, c.author(), req)
	})
}
