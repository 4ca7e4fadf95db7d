package service

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/access/signin"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/recovery"
	"github.com/harbor-mutual/recant/internal/recovery/drive"
	"github.com/harbor-mutual/recant/recantpb"
)

// serveWithin is how long a call waits for the shards to serve under a plan that has been committed.
// That takes about twenty syncs in a row, so slow nodes get serveStretches times the usual extra.
const serveWithin, serveStretches = 5 * time.Second, 5

// Recoveries is this node's part in them, and its way to the other nodes'.
type Recoveries interface {
	drive.Nodes
	Self() cluster.NodeID
	// Last returns the plan that began the node's epoch, if it has that.
	Last() *recovery.Plan
	// Fenced returns an error if the node must serve nothing.
	Fenced() error
	// Serves also does if the node is in the standby.
	Serves() error
	// LaterPolicies returns the sign-in policies of the nodes in reach that have gone on without this one.
	LaterPolicies(context.Context) ([]json.RawMessage, error)
}

// PlanRecovery says how the cluster would go on from the nodes that answer. It changes nothing.
func (s *Service) PlanRecovery(ctx context.Context, c Caller, req *recantpb.PlanRecoveryRequest) (*recantpb.RecoveryPlan, error) {
	return serve(ctx, s, c, rule{name: "plan_recovery", anyOf: operators, cutOff: anOperator, recovers: true}, func() (*recantpb.RecoveryPlan, error) {
		if err := cmp.Or(c.checkUnlimited("planning a recovery"), s.checkShift(req.Shift)); err != nil {
			return nil, err
		}
		draft, err := s.planRecovery(ctx, s.driver(c, recovery.Order{Shift: recovery.Shift(req.Shift)}, false), req.LeaveOut)
		if err != nil {
			return nil, err
		}
		return describePlan(draft), nil
	})
}

// Recover applies a plan. Its ID names the epoch that it ends, so a repeat or a late attempt never begins another.
func (s *Service) Recover(ctx context.Context, c Caller, req *recantpb.RecoverRequest) (*recantpb.RecoverResponse, error) {
	return serve(ctx, s, c, rule{name: "recover", anyOf: operators, changes: true, cutOff: anOperator, recovers: true}, func() (*recantpb.RecoverResponse, error) {
		if err := cmp.Or(c.checkUnlimited("recovering the cluster"), checkReason(req.Reason), s.checkShift(req.Shift), checkTokens(req)); err != nil {
			return nil, err
		}
		if req.Plan == "" {
			return nil, recantpb.Invalidf("plan must be the ID of a plan, as \"recant cluster recover\" prints it")
		}
		applied := func() bool { last := s.deps.Recoveries.Last(); return last != nil && last.ID() == req.Plan }
		if !applied() {
			if err := s.applyPlan(ctx, c, req); err != nil && !applied() { // another attempt may have overtaken this one
				return nil, err
			}
		}
		plan := s.deps.Recoveries.Last()
		if !applied() {
			return nil, recantpb.Errorf(recantpb.Code_CODE_OUTCOME_UNKNOWN, "the plan is committed, and this node has yet to follow it; repeat the command")
		}
		token, err := s.awaitService(ctx, c)
		voided := token != "" || signin.Voids(s.deps.Signer, plan)
		if err == nil && req.Tokens == recantpb.TokensVoid && !voided {
			return nil, recantpb.Invalidf("this takeover has been made already, and kept the tokens, so none was made void. " +
				"To end them all now, run \"recant token rotate\" and then \"recant token retire\"")
		}
		return &recantpb.RecoverResponse{Plan: describePlan(drive.Draft{Plan: plan, VoidsTokens: voided}), Token: token}, err
	})
}

func (s *Service) applyPlan(ctx context.Context, c Caller, req *recantpb.RecoverRequest) error {
	driver := s.driver(c, recovery.Order{Reason: req.Reason, Shift: recovery.Shift(req.Shift)}, req.Tokens == recantpb.TokensVoid)
	draft, err := s.planRecovery(ctx, driver, req.LeaveOut)
	switch {
	case err != nil:
		return err
	case draft.ID() != req.Plan:
		return recantpb.Invalidf("%.40q is not the plan any more, as the nodes in reach, their disks or the gaps have changed; nothing was done. Read the new plan first", req.Plan)
	case draft.Loses() && !req.AcceptLoss:
		return recantpb.Invalidf("this plan may lose acknowledged writes, so nothing was done. Bring back more nodes, or else add --accept-loss (accept_loss in the API)")
	}
	_, err = driver.Apply(ctx, draft)
	return err
}

func (s *Service) awaitService(ctx context.Context, c Caller) (token string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, serveWithin+serveStretches*s.deps.Recoveries.Stretch(0))
	defer cancel()
	return s.finishRecovery(ctx, c)
}

func (s *Service) driver(c Caller, order recovery.Order, voidsTokens bool) drive.Driver {
	if order.Actor = c.claims.Subject; c.actor != "" {
		order.Actor, order.Via = c.actor, c.claims.Subject
	}
	return drive.Driver{
		Nodes: s.deps.Recoveries, Order: order,
		StartSignIn: func(plan *recovery.Plan, reports []recovery.Report) (json.RawMessage, bool, error) {
			return signin.Recovered(s.deps.Signer, plan, reports, c.token, voidsTokens)
		},
	}
}

// planRecovery sends the caller on unless this node's disk goes on. Otherwise a policy that the plan gives up would have let the caller in.
func (s *Service) planRecovery(ctx context.Context, driver drive.Driver, leaveOut []string) (drive.Draft, error) {
	if layout := s.deps.Router.Layout(); driver.Order.Shift == recovery.Takeover && !layout.IsStandby(s.deps.Recoveries.Self()) {
		return drive.Draft{}, cmp.Or[error](s.deps.Recoveries.Fenced(), recantpb.Invalidf("%s is in the region that serves, so that needs no takeover. If it is being lost, ask the standby, whose nodes are at %v",
			layout.Node(s.deps.Recoveries.Self()).Name, addressesOf(layout.Standby())))
	}
	draft, err := driver.Plan(ctx, leaveOut)
	if err == nil && !slices.Contains(draft.Nodes(), s.deps.Recoveries.Self()) {
		err = recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "a recovery would leave this node out; ask one of %v", namesOf(draft.Layout, draft.Nodes()))
	}
	return draft, err
}

func describePlan(d drive.Draft) *recantpb.RecoveryPlan {
	plan := &recantpb.RecoveryPlan{
		Id: d.ID(), Epoch: d.Epoch().Number(), Nodes: namesOf(d.Layout, d.Nodes()), Fenced: namesOf(d.Layout, d.Fenced), Loses: d.Loses(), VoidsTokens: d.VoidsTokens,
		Finalizes: len(d.Reports) > 0 && !slices.ContainsFunc(d.Reports, func(r recovery.Report) bool { return r.Layout.ActiveFormat() >= d.Layout.ActiveFormat() }),
	}
	if d.Order.Shift == recovery.Takeover {
		plan.Cut, plan.LagS = uint64(d.Cut), d.Order.At.Time().Sub(d.Cut.Time()).Seconds()
	}
	for _, g := range d.Groups {
		group := &recantpb.GroupPlan{
			FirstShard: g.Range.First, LastShard: g.Range.Last, Verdict: string(g.Verdict), Why: g.Why, Trusted: namesOf(d.Layout, g.Trusted),
			Source: d.Layout.Node(g.Source).Name, Replicas: namesOf(d.Layout, d.Layout.Wanted(g.Range.Group)), LacksHistoryTo: uint64(g.Lacks),
		}
		if g.Verdict == recovery.Gap {
			group.KeptTo = uint64(g.Since)
		}
		plan.Groups = append(plan.Groups, group)
	}
	return plan
}

func namesOf(layout *cluster.Layout, nodes []cluster.NodeID) (names []string) {
	for _, id := range nodes {
		names = append(names, layout.Node(id).Name)
	}
	return names
}
