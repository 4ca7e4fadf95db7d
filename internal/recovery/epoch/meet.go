package epoch

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/recovery"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/replica"
)

// Two nodes whose handshake fails meet, and each tells the other the newest epoch that it knows. So word of a recovery
// spreads from any node to any other. One that the plan lists follows it, and any other is fenced.
// Word of a takeover also fences the epochs that it overrules.

// meetEvery is the pause between meetings with one node. A frozen node makes none, as callers are waiting.
const meetEvery = time.Second

// meetWithin covers a handshake and a few syncs at the other end.
const meetWithin = 5 * time.Second

// presence is what a node says at a meeting.
type presence struct {
	Status Status         `json:"status"`
	Known  recovery.Epoch `json:"known"`
	// Emptied says that it has no data, and has followed no plan since.
	Emptied bool `json:"emptied,omitempty"`
	// Start leads into the known epoch. It is sent only to a node that may need it.
	Start *start `json:"start,omitempty"`
}

func (k *Keeper) presence() presence {
	s := k.shown.Load()
	into := &start{Layout: k.Layout()}
	if s.fence != nil && s.fence.By != nil {
		into.Layout = s.fence.By
	}
	if plan := s.plan(); plan != nil && plan.Epoch() == epochOf(into.Layout) {
		into.Plan = plan
	}
	return presence{Status: k.Status(), Known: epochOf(into.Layout), Emptied: k.isBlank(s) && !s.frozen(), Start: into}
}

// isBlank reports whether the node has no data, and has followed no plan since it had some.
func (k *Keeper) isBlank(s *shown) bool {
	return s.state.Start == nil && !slices.ContainsFunc(k.Host.Replicas(), func(r *replica.Replica) bool { return r.Store().Applied().Index > 0 })
}

// Estranged implements peer.Recoverer.
func (k *Keeper) Estranged(id cluster.NodeID) {
	if _, busy := k.meeting.LoadOrStore(id, nil); busy {
		return
	}
	k.tasks.Go(func() {
		defer k.meeting.Delete(id)
		ctx, cancel := context.WithTimeout(k.ctx, meetWithin)
		defer cancel()
		if _, err := k.Meet(ctx, id); err != nil {
			k.Host.Log.Debug("could not meet a peer", "peer", k.Layout().Node(id).Name, "error", err)
		}
		if !k.Status().Frozen {
			wait.Sleep(k.ctx, meetEvery)
		}
	})
}

// Meet returns the status of a node in any epoch, once each has told the other what it knows.
func (k *Keeper) Meet(ctx context.Context, id cluster.NodeID) (Status, error) {
	own := k.presence()
	r, err := k.askNode(ctx, id, request{Op: opMeet, Presence: presence{Known: own.Known}})
	if r.Presence.Status.Fenced != "" {
		k.fencedPeers.Store(id, time.Now())
	}
	if err != nil || r.Presence.Known == own.Known {
		return r.Presence.Status, err
	}
	if err := k.hear(k.Layout().Node(id), r.Presence); err != nil || r.Presence.Known.Descends(own.Known) {
		return r.Presence.Status, err
	}
	r, err = k.askNode(ctx, id, request{Op: opMeet, Presence: own})
	return r.Presence.Status, err
}

// hear acts on another node's presence.
func (k *Keeper) hear(from cluster.Node, theirs presence) error {
	if theirs.Start == nil || from.State == cluster.Removed {
		return nil
	}
	return k.inTurn(func() error {
		f, own := k.Folder, k.presence()
		parted := theirs.Known.PartedFrom(own.Known)
		switch {
		case k.unfinished():
		case f.listedBy(theirs.Start.Plan, k.Host.Self) >= 0: // under any nonce, as that plan has come further than a later freeze's
			return k.enter(theirs.Start.Plan)
		case f.frozen() && theirs.Start.Plan == nil: // the plan may list this node
		case recovery.Overrules(own.Start.Layout, theirs.Start.Layout) && !own.Emptied: // it is fenced as it hears of this one
		case theirs.Known.Descends(own.Known), parted && own.Emptied && !theirs.Emptied, recovery.Overrules(theirs.Start.Layout, own.Start.Layout) && !theirs.Emptied:
			return k.fenceOff(leftOutOf(theirs.Start.Layout))
		case parted:
			if _, seen := k.parted.Swap(from.ID, time.Now()); !seen {
				k.Host.Log.Error("a peer's epoch comes of a separate recovery, so each side may hold writes that the other lacks",
					"peer", from.Name, "its_epoch", theirs.Known.Describe(), "this_epoch", own.Known.Describe())
			}
		}
		return nil
	})
}

func leftOutOf(later *cluster.Layout) *fence {
	return &fence{Why: "its disk is not one of those that began epoch " + epochOf(later).Describe(), By: later}
}

// fenceOff stops the node from serving, before it waits for the disk.
func (k *Keeper) fenceOff(f *fence) error {
	k.Folder.fence = f
	k.show()
	k.takeSide()
	err := errors.Join(k.Host.Freeze(k.ctx), k.putUpFence(f))
	if err != nil && k.ctx.Err() == nil {
		k.Host.Log.Warn("could not store the fence", "error", err)
	}
	return err
}

// putUpFence also voids any freeze, as its plan knew nothing of the fence.
func (k *Keeper) putUpFence(f *fence) error {
	k.Host.Log.Error("this node is fenced, and serves nothing", "why", f.Why)
	if err := k.Folder.setFence(f); err != nil || !k.Folder.frozen() || k.unfinished() {
		return err
	}
	return k.Folder.setState(state{Start: k.Folder.state.Start})
}
