package service

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/guard/book"
	"github.com/harbor-mutual/recant/recantpb"
)

// SetGuard adds a guard, or replaces the one of its name.
func (s *Service) SetGuard(ctx context.Context, c Caller, req *recantpb.SetGuardRequest) (*recantpb.Guard, error) {
	return serve(ctx, s, c, rule{name: "set_guard", anyOf: operators, changes: true}, func() (*recantpb.Guard, error) {
		if err := cmp.Or(checkGuardName(req.Guard.GetName()), checkReason(req.Reason)); err != nil {
			return nil, err
		}
		if err := cmp.Or(checkGuard(req.Guard), c.checkGuardReach(req.Guard)); err != nil {
			return nil, err
		}
		return s.deps.Guards.Set(ctx, c.author(), req, c.checkGuardReach)
	})
}

// DeleteGuard drops a guard.
func (s *Service) DeleteGuard(ctx context.Context, c Caller, req *recantpb.DeleteGuardRequest) (*recantpb.DeleteGuardResponse, error) {
	return serve(ctx, s, c, rule{name: "delete_guard", anyOf: operators, changes: true}, func() (*recantpb.DeleteGuardResponse, error) {
		if err := cmp.Or(checkGuardName(req.Name), checkReason(req.Reason)); err != nil {
			return nil, err
		}
		return &recantpb.DeleteGuardResponse{}, s.deps.Guards.Delete(ctx, c.author(), req, c.checkGuardReach)
	})
}

// ListGuards returns those that bear on some key of the caller's.
func (s *Service) ListGuards(ctx context.Context, c Caller, _ *recantpb.ListGuardsRequest) (*recantpb.GuardList, error) {
	sees := func(g *recantpb.Guard) bool {
		return c.claims.Covers(g.GetPrefix()) || slices.ContainsFunc(c.claims.Prefixes, func(own string) bool { return strings.HasPrefix(own, g.GetPrefix()) })
	}
	oversees := func(g *recantpb.Guard) bool {
		return c.claims.Covers(g.GetPrefix()) && slices.ContainsFunc(overseers, c.claims.Has)
	}
	return serve(ctx, s, c, rule{name: "list_guards"}, func() (*recantpb.GuardList, error) { return s.deps.Guards.List(ctx, sees, oversees) })
}

// TryGuard says which runs a guard would have stopped.
func (s *Service) TryGuard(ctx context.Context, c Caller, req *recantpb.TryGuardRequest) (*recantpb.GuardTrial, error) {
	return serve(ctx, s, c, rule{name: "try_guard", anyOf: overseers}, func() (*recantpb.GuardTrial, error) {
		if err := cmp.Or(
			checkGuard(req.Guard), c.checkReach(req.Guard.GetPrefix()), hlc.Timestamp(req.From).CheckUnit(), hlc.Timestamp(req.To).CheckUnit(),
			require(req.To == 0 || req.From <= req.To, "from is later than to"),
		); err != nil {
			return nil, err
		}
		return s.deps.Guards.Try(ctx, c.author(), req)
	})
}

func checkGuardName(name string) error {
	if len(name) > recantpb.MaxNameBytes || !indexName.MatchString(name) {
		return recantpb.Invalidf("%.100q is not a guard's name: that is a letter or a digit, and then up to %d of those, _, . and -", name, recantpb.MaxNameBytes-1)
	}
	return nil
}

// checkGuard also fills in the usual mode, and drops what only a reply has.
func checkGuard(g *recantpb.Guard) error {
	if g == nil || g.Prefix == nil {
		return recantpb.Invalidf(`a guard needs a prefix; give "" for every record`)
	}
	g.Mode, g.Since, g.Breaches = cmp.Or(g.Mode, book.Refuse), 0, nil
	isZero := func(limit *uint64) bool { return limit != nil && *limit == 0 }
	if err := cmp.Or(
		checkPrefix(*g.Prefix), require(!recantpb.IsSystemKey(*g.Prefix), "the system's records cannot be guarded"),
		require(g.Mode >= book.Warn && g.Mode <= book.Suspend, "the mode is warn, refuse or suspend"),
		require(g.Rule != "" || g.MaxChangesPerRun != nil || g.MaxChangesPerHour != nil, "a guard needs a rule, max_changes_per_run or max_changes_per_hour"),
		require(!isZero(g.MaxChangesPerRun) && !isZero(g.MaxChangesPerHour), "a limit is at least 1; leave it out for none, or use the rule false to allow no change"),
		require(g.Actors == nil || len(g.Actors.Names) > 0, "actors is empty; leave it out to guard against everybody"),
		checkEach("actors", g.Actors.GetNames(), recantpb.MaxGuardActors, func(actor string) error { return checkActor("the actor", actor) }),
	); err != nil {
		return err
	}
	if g.Actors != nil {
		g.Actors = &recantpb.ActorList{Names: slices.Compact(slices.Sorted(slices.Values(g.Actors.Names)))}
	}
	_, err := book.Compile(g)
	return err
}

func (c Caller) checkGuardReach(g *recantpb.Guard) error {
	if !c.claims.Covers(g.GetPrefix()) {
		return forbiddenf("the guard reaches outside the token's prefixes, %s", c.somePrefixes())
	} else if g.GetMode() == book.Suspend {
		return c.checkUnlimited("a guard that suspends")
	}
	return nil
}

// awaitSuspensions holds a reply that tells of a guard's suspension until that is in force, so that the caller can rely on it.
func (s *Service) awaitSuspensions(ctx context.Context, resp any, failure *recantpb.Error) {
	var actors []string
	note := func(refusal *recantpb.Error) {
		if b := refusal.GetBreach(); b.GetMode() == book.Suspend {
			actors = append(actors, b.Actor)
		}
	}
	note(failure)
	written, _ := resp.(*recantpb.WriteResponse)
	for _, result := range written.GetResults() {
		note(result.GetError())
	}
	if actors != nil {
		s.deps.Guards.AwaitSuspensions(ctx, slices.Compact(actors))
	}
}
