package client

import (
	"context"

	"github.com/harbor-mutual/recant/recantpb"
)

// GuardMode says what comes of a breach.
type GuardMode = recantpb.GuardMode

// The modes. The zero one refuses.
const (
	GuardWarn    = recantpb.GuardMode_GUARD_MODE_WARN
	GuardRefuse  = recantpb.GuardMode_GUARD_MODE_REFUSE
	GuardSuspend = recantpb.GuardMode_GUARD_MODE_SUSPEND
)

// Guard judges what callers write under a prefix. A write that it refuses fails with [CodeGuardViolated], and the
// [Error] has its name.
type Guard struct {
	Name string
	// Prefix may be empty only with AllKeys.
	Prefix  string
	AllKeys bool
	// Rule is an expression in CEL over before, after, key, actor, run and conditional.
	Rule string
	// Actors, if it is not nil, has the only actors or delegates that it binds.
	Actors *recantpb.ActorList
	// Zero is no limit.
	MaxChangesPerRun, MaxChangesPerHour uint64
	Mode                                GuardMode
}

// OnlyActors is for [Guard.Actors]. With no names, the guard is refused.
func OnlyActors(names ...string) *recantpb.ActorList { return &recantpb.ActorList{Names: names} }

func (g Guard) proto() *recantpb.Guard {
	m := &recantpb.Guard{Name: g.Name, Rule: g.Rule, Actors: g.Actors, Mode: g.Mode}
	if g.Prefix != "" || g.AllKeys {
		m.Prefix = &g.Prefix
	}
	if g.MaxChangesPerRun != 0 {
		m.MaxChangesPerRun = &g.MaxChangesPerRun
	}
	if g.MaxChangesPerHour != 0 {
		m.MaxChangesPerHour = &g.MaxChangesPerHour
	}
	return m
}

// SetGuard adds a guard or replaces the one of its name, and returns once it holds in every shard. It needs the role operator.
func (c *Client) SetGuard(ctx context.Context, g Guard, reason string) error {
	_, err := c.service.SetGuard(ctx, &recantpb.SetGuardRequest{Guard: g.proto(), Reason: reason})
	return err
}

// Guards returns those that bear on the token's keys. For an auditor or an operator they have their breaches.
func (c *Client) Guards(ctx context.Context) ([]*recantpb.Guard, error) {
	list, err := c.service.ListGuards(ctx, &recantpb.ListGuardsRequest{})
	return list.GetGuards(), err
}

// DeleteGuard deletes a guard. It needs the role operator.
func (c *Client) DeleteGuard(ctx context.Context, name, reason string) error {
	_, err := c.service.DeleteGuard(ctx, &recantpb.DeleteGuardRequest{Name: name, Reason: reason})
	return err
}

// TryGuard says which runs a guard would have stopped between two moments, either of which may be zero. It writes nothing.
func (c *Client) TryGuard(ctx context.Context, g Guard, from, to Version) (*recantpb.GuardTrial, error) {
	return c.service.TryGuard(ctx, &recantpb.TryGuardRequest{Guard: g.proto(), From: uint64(from), To: uint64(to)})
}
