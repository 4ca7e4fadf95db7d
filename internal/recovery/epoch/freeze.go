package epoch

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/recovery"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/recantpb"
)

// Invariant: from a durable freeze until it is thawed or a plan is followed, the node's replicas take no part, whatever
// restarts come between. So what it reported stays true, and it follows one plan at most.

const (
	// finishEvery is the pause before a plan that could not be followed is tried again, as on a full disk.
	finishEvery = time.Second
	// A commit is sent again after firstCommitPatience, as a machine that loses power closes no connection.
	firstCommitPatience = 2 * time.Second
	// thawWithin is how long a node has to hear that a freeze is called off.
	thawWithin = time.Minute
)

// Report asks a node about its disk.
func (k *Keeper) Report(ctx context.Context, node cluster.NodeID) (recovery.Report, error) {
	r, err := k.askNode(ctx, node, request{Op: opReport})
	return r.Report, err
}

// Stretch returns how long to wait for a call on a new connection, given the wait among quick nodes.
func (k *Keeper) Stretch(wait time.Duration) time.Duration { return k.Host.Peers.Stretch(wait, 4) }

// Freeze has a node leave its epoch and report. The report has a new nonce. first is the first disk of the run, or zero for that one.
func (k *Keeper) Freeze(ctx context.Context, node cluster.NodeID, first recovery.Disk) (recovery.Report, error) {
	disk := recovery.Disk{Node: node, Nonce: rand.Uint64() | 1}
	r, err := k.askNode(ctx, node, request{Op: opFreeze, Nonce: disk.Nonce, First: cmp.Or(first, disk)})
	if err != nil { // it may have frozen all the same, and no plan will list that nonce
		k.tasks.Go(func() {
			ctx, cancel := context.WithTimeout(k.ctx, thawWithin)
			defer cancel()
			for k.Thaw(ctx, disk) != nil && wait.Sleep(ctx, finishEvery) {
				continue
			}
		})
	}
	return r.Report, err
}

// Thaw calls off one freeze. No plan that lists its nonce may ever have been sent.
func (k *Keeper) Thaw(ctx context.Context, disk recovery.Disk) error {
	_, err := k.askNode(ctx, disk.Node, request{Op: opThaw, Nonce: disk.Nonce})
	return err
}

// Commit returns once a node has followed a plan, which must list its newest nonce. It is harmless to repeat.
func (k *Keeper) Commit(ctx context.Context, node cluster.NodeID, plan *recovery.Plan) error {
	for patience := firstCommitPatience; ; patience *= 2 {
		attempt, cancel := context.WithTimeout(ctx, patience)
		_, err := k.askNode(attempt, node, request{Op: opCommit, Plan: plan})
		timedOut := attempt.Err() != nil
		if cancel(); err == nil || !timedOut || ctx.Err() != nil {
			return err
		}
	}
}

func (k *Keeper) report(nonce uint64) (recovery.Report, error) {
	replicas, latest, err := k.Host.Outline(k.ctx)
	r := recovery.Report{
		Node: k.Host.Self, Epoch: k.dataEpoch, Nonce: nonce, NewestFormat: cluster.Supported.Newest,
		SignIn: k.SignIn.Copy(), Latest: max(latest, k.Now()), Layout: k.Control.Newest(), Logged: k.Control.Logged(k.ctx), Replicas: replicas,
		Holdings: k.Standby.Holdings(),
	}
	if len(k.Layout().Standby()) > 0 {
		r.Time = k.Host.Clock.Agreed()
	}
	if k.Layout().IsStandby(k.Host.Self) {
		r.FarTime = k.Standby.FarTime()
	}
	for _, z := range k.Folder.state.Freezes {
		r.Freezes = append(r.Freezes, recovery.Freeze{First: z.First, Rebooted: z.Lineage != k.Host.Lineage()})
	}
	if f := k.Folder.fence; f != nil && f.By != nil {
		r.FencedBy, r.FencedSince = epochOf(f.By), recovery.PartedAt(f.By, k.dataEpoch.SharedWith(epochOf(f.By)).Number())
	} else {
		r.Contradicted = f != nil
	}
	return r, err
}

func (k *Keeper) freeze(nonce uint64, first recovery.Disk) error {
	f := k.Folder
	if err := k.finish(); err != nil {
		return err
	}
	if err := f.setState(state{f.state.Start, append(slices.Clip(f.state.Freezes), freeze{nonce, k.Host.Lineage(), first})}); err != nil {
		return err
	}
	k.Host.Log.Warn("frozen for a recovery")
	return k.Host.Freeze(k.ctx)
}

func (k *Keeper) thaw(nonce uint64) error {
	f := k.Folder
	rest := slices.DeleteFunc(slices.Clone(f.state.Freezes), func(z freeze) bool { return z.Nonce == nonce })
	if len(rest) == len(f.state.Freezes) || k.unfinished() {
		return nil
	}
	if err := f.setState(state{f.state.Start, rest}); err != nil || f.Halted() {
		return err
	}
	k.Host.Log.Info("the recovery is called off")
	return k.Host.Thaw(k.ctx)
}

func (k *Keeper) commit(plan *recovery.Plan) error {
	f := k.Folder
	if last := f.plan(); last != nil && plan != nil && last.Epoch() == plan.Epoch() {
		return k.finish()
	}
	if !f.frozen() || f.listedBy(plan, k.Host.Self) != len(f.state.Freezes)-1 {
		return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "node %s is no longer frozen for this plan, as after another recovery or a change of its disk", k.Layout().Node(k.Host.Self).Name)
	}
	return k.enter(plan)
}

// enter stores a plan, which binds the node to it, and follows it.
func (k *Keeper) enter(plan *recovery.Plan) error {
	if err := k.Folder.setState(state{&start{plan.Layout, plan}, k.Folder.state.Freezes}); err != nil {
		k.stop(err) // only a new start can tell whether the disk has it
		return err
	}
	return k.finish()
}

// unfinished reports whether a plan is stored and has yet to be followed.
func (k *Keeper) unfinished() bool { return k.Folder.listedBy(k.Folder.plan(), k.Host.Self) >= 0 }

// finish follows the stored plan, unless that is done. Every step may be repeated.
func (k *Keeper) finish() error {
	if !k.unfinished() {
		return nil
	}
	f, h, plan := k.Folder, k.Host, k.Folder.plan()
	trusted := f.state.Freezes[f.listedBy(plan, h.Self)].Lineage == h.Lineage()
	h.View.Begin(plan.Layout)
	k.dataEpoch = plan.Epoch()
	if err := k.SignIn.Restart(plan.SignIn); err != nil {
		return err
	}
	if err := f.setFence(nil); err != nil {
		return err
	}
	k.show()
	k.takeSide()
	if err := k.Standby.Follow(k.ctx, plan, func() error { return h.Follow(k.ctx, plan, trusted) }); err != nil {
		return err
	}
	if err := f.setState(state{Start: f.state.Start}); err != nil {
		return err
	}
	h.Log.Warn("began a new epoch", "epoch", plan.Epoch().Describe(), "actor", plan.Order.Actor)
	return h.Thaw(k.ctx)
}

// finishInTime is for a plan that a crash or an error has interrupted.
func (k *Keeper) finishInTime() {
	for awake := true; awake; awake = wait.Sleep(k.ctx, finishEvery) {
		if err := k.inTurn(k.finish); err != nil && k.ctx.Err() == nil {
			k.Host.Log.Warn("could not follow a recovery's plan yet", "error", err)
		}
	}
}
