package drive

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/recovery"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/recantpb"
)

// A freeze or a thaw is one sync. A commit may have to cut a group's heirs from it.
const freezeWithin, commitWithin = 5 * time.Second, 20 * time.Second

// ErrWorse says that the frozen nodes gave a plan other than the one that was agreed. They have been thawed.
var ErrWorse = recantpb.Invalidf("the nodes changed while they were being frozen, so nothing was done; ask for a new plan")

// Apply freezes the nodes of an agreed plan, plans again from what they then hold, and commits that unless it is worse.
// It goes on even if ctx ends, as frozen nodes serve nothing. Only an error with the code outcome_unknown leaves a plan committed.
//
// The first node takes the plan before any other is sent it. So of two runs over the same nodes, whatever the order
// of their freezes, at most one commits anywhere. The other learns that it never will, and thaws.
// Each node notes the first with its freeze, so that a run over other nodes can tell whether this one may have gone on.
func (d Driver) Apply(ctx context.Context, agreed Draft) (Draft, error) {
	ctx = context.WithoutCancel(ctx)
	first := agreed.First().Node
	nodes := append([]cluster.NodeID{first}, cluster.Without(agreed.Nodes(), first)...)
	frozen, err := d.freeze(ctx, nodes)
	var final Draft
	if err == nil {
		final, err = d.draftOnceDrained(ctx, frozen)
	}
	if err == nil && (final.WorseThan(agreed.Plan) || final.VoidsTokens && !agreed.VoidsTokens) {
		err = ErrWorse
	}
	if err == nil {
		final.Agreed = agreed.ID()
		if err = d.commit(ctx, final.Plan, nodes[:1]); err != nil && !d.neverTakes(ctx, final.Plan) {
			return Draft{}, recantpb.Errorf(recantpb.Code_CODE_OUTCOME_UNKNOWN, "the nodes are frozen, and the plan may be committed (%v); run the recovery again", err)
		}
	}
	if err != nil {
		// One that does not hear stays frozen, and the status asks for another recovery.
		_, _ = each(ctx, frozen, d.Nodes.Stretch(freezeWithin), func(ctx context.Context, r recovery.Report) (any, error) {
			return nil, d.Nodes.Thaw(ctx, recovery.Disk{Node: r.Node, Nonce: r.Nonce})
		})
		return Draft{}, recantpb.AsError(err, recantpb.Code_CODE_UNAVAILABLE)
	}
	_ = d.commit(ctx, final.Plan, nodes[1:]) // one that does not hear takes the plan from a peer
	return final, nil
}

// draftOnceDrained waits in a switch for the standby, which goes on fetching while it is frozen.
func (d Driver) draftOnceDrained(ctx context.Context, frozen []recovery.Report) (Draft, error) {
	frozen = slices.Clone(frozen)
	for began := time.Now(); ; wait.Sleep(ctx, shiftPause) {
		draft, err := d.draft(ctx, frozen)
		if !errors.Is(err, recovery.ErrBehind) || time.Since(began) > shiftPatience {
			return draft, err
		}
		later, _ := each(ctx, frozen, d.Nodes.Stretch(freezeWithin), func(ctx context.Context, r recovery.Report) (recovery.Report, error) {
			if !r.StandsBy() {
				return r, nil
			}
			return d.Nodes.Report(ctx, r.Node)
		})
		for _, r := range later {
			frozen[slices.IndexFunc(frozen, func(f recovery.Report) bool { return f.Node == r.Node })].Holdings = r.Holdings
		}
	}
}

// freeze asks again once all have answered, to show that they were frozen at one time. A node that had been
// given an older disk in between could have left doubt with the help of one that was yet to freeze.
func (d Driver) freeze(ctx context.Context, nodes []cluster.NodeID) ([]recovery.Report, error) {
	var frozen []recovery.Report
	var first recovery.Disk
	for _, some := range [][]cluster.NodeID{nodes[:1], nodes[1:]} {
		reports, err := each(ctx, some, d.Nodes.Stretch(freezeWithin), func(ctx context.Context, id cluster.NodeID) (recovery.Report, error) {
			return d.Nodes.Freeze(ctx, id, first)
		})
		if frozen = append(frozen, reports...); err != nil {
			return frozen, err
		}
		first = recovery.Disk{Node: frozen[0].Node, Nonce: frozen[0].Nonce}
	}
	again, err := each(ctx, nodes, d.Nodes.Stretch(freezeWithin), d.Nodes.Report)
	if slices.ContainsFunc(again, func(r recovery.Report) bool { return !r.Frozen() }) {
		err = ErrWorse
	}
	return frozen, err
}

func (d Driver) commit(ctx context.Context, plan *recovery.Plan, nodes []cluster.NodeID) error {
	_, err := each(ctx, nodes, d.Nodes.Stretch(commitWithin), func(ctx context.Context, id cluster.NodeID) (any, error) { return nil, d.Nodes.Commit(ctx, id, plan) })
	return err
}

// neverTakes thaws the first node, and reports whether that has come before the plan, which it then refuses.
func (d Driver) neverTakes(ctx context.Context, plan *recovery.Plan) bool {
	ctx, cancel := context.WithTimeout(ctx, d.Nodes.Stretch(freezeWithin))
	defer cancel()
	if d.Nodes.Thaw(ctx, plan.First()) != nil {
		return false
	}
	r, err := d.Nodes.Report(ctx, plan.First().Node)
	return err == nil && r.Epoch != plan.Epoch() && !r.Epoch.Descends(plan.Epoch())
}
