package replica

import (
	"context"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/restart"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/store"
)

// Once a split is planned, each replica copies the rows that grow with its history and its keys, in the background. Only
// what changes after that is left for the time when callers wait.
//
// A leader whose layout has split its group takes no more writes, and proposes a last membership, the seal. A sealed group
// never has a leadership again, so it neither writes nor confirms a read. Its Raft runs only to bring the others to the seal.
//
// Each replica that has applied the seal makes the heirs from its own store, so they all start alike, with the parent's
// voters, and at the seal's index and term. The parent stays until the layout says that all have done so.
//
// A disk from before the split would do the same again, and its heirs would have forgotten their votes. But such a disk is
// doubtful, and takes an incarnation that the seal, which is older, cannot have. So an heir starts free of doubt only while
// its parent has the incarnation that is in the seal. Nor can such a disk revive the parent: a majority holds the seal
// or a tombstone that names it, and its poll must reach one of those.

// divideAgainAfter is the pause before heirs that could not be made are tried again.
const divideAgainAfter = time.Second

// Sealed reports whether the replica has applied the end of its group.
func (r *Replica) Sealed() bool { return r.members().GetSeal() != nil }

// Dividing reports whether the replica is at work on its heirs.
func (r *Replica) Dividing() bool { return r.dividing.Load() }

// Sound reports whether a leader knows of nothing that would keep a replica from starting heirs.
func (r *Replica) Sound() bool { return r.lead.Load() != nil && r.AllWhole() }

// seal runs in the place of reconcile, until the seal is applied or the term ends.
func (r *Replica) seal(l *leadership, layout *cluster.Layout) {
	l.mu.Lock()
	l.sealing = true
	l.mu.Unlock()
	r.proposeQueued()
	l.mu.Lock()
	queued := l.sent < len(l.proposals)
	l.mu.Unlock()
	if !queued {
		r.proposeChange(l, layout, r.sealAfter(r.members()))
		r.touch()
	}
}

func (r *Replica) sealAfter(m members) *wire.Membership {
	last := m.successor()
	last.Seal = &wire.Seal{Group: uint32(r.id), Incarnations: []byte(r.voter.Incarnations)}
	return last
}

// heirsToPrepare returns those that a layout plans for a replica that is to stay.
func (r *Replica) heirsToPrepare(layout *cluster.Layout) cluster.Ranges {
	if !slices.Contains(layout.Holders(r.id), r.host.Self) && !slices.Contains(layout.Mirrors[r.id], r.host.Self) {
		return nil
	}
	return layout.PlannedFor(r.id)
}

func (h *Host) startPreparing(ctx context.Context, layout *cluster.Layout) {
	for _, r := range h.Replicas() {
		if heirs := r.heirsToPrepare(layout); len(heirs) > 0 && r.stopPreparing == nil {
			ctx, cancel := context.WithCancel(ctx)
			done := make(chan struct{})
			r.stopPreparing = func() { cancel(); <-done }
			h.tasks.Go(func() error {
				defer close(done)
				r.prepareHeirs(ctx, store.Division{Shards: layout.Shards, Heirs: heirs, Rows: h.DivideRows})
				return nil
			})
		}
	}
}

// stopPreparing comes before all else that a layout calls for, as none of that may run beside it.
func (h *Host) stopPreparing(layout *cluster.Layout) {
	for _, r := range h.Replicas() {
		if len(r.heirsToPrepare(layout)) == 0 {
			r.endPreparing()
		}
	}
}

func (r *Replica) endPreparing() {
	if r.stopPreparing != nil {
		r.stopPreparing()
		r.stopPreparing = nil
	}
}

func (r *Replica) prepareHeirs(ctx context.Context, d store.Division) {
	for warned := false; ctx.Err() == nil; wait.Sleep(ctx, divideAgainAfter) {
		if !r.holdsAll() {
			continue
		}
		err := r.withRoomForHeirs(1, func() error { return r.store.PrepareHeirs(ctx, d) })
		if err == nil {
			return
		}
		if ctx.Err() == nil && !warned {
			warned = true
			r.host.Log.Warn("could not prepare a group's heirs", "shards", r, "error", err)
		}
	}
}

// HasHeirs reports whether this node has data for all the heirs of a group.
func (h *Host) HasHeirs(layout *cluster.Layout, parent cluster.GroupID) bool {
	return !slices.ContainsFunc(layout.HeirsOf(parent), func(heir cluster.Range) bool {
		r := h.Replica(heir.Group)
		return r == nil || r.store.Applied().Index == 0
	})
}

// divide moves on the split of a replica's group, if it can. It may wait for the disk.
func (h *Host) divide(ctx context.Context, r *Replica, layout *cluster.Layout) error {
	heirs := layout.HeirsOf(r.id)
	if !slices.ContainsFunc(heirs, func(heir cluster.Range) bool { return h.Replica(heir.Group) == nil }) {
		return nil
	}
	var last members
	err := h.inLoop(ctx, func() {
		if l := r.lead.Load(); l != nil && r.election.successor == 0 {
			r.reconcile(l)
		}
		last = r.members()
	})
	if err != nil || last.GetSeal() == nil {
		return err
	}
	began := time.Now()
	defer r.dividing.Store(false)
	err = r.withRoomForHeirs(sealedReserveShare, func() error {
		r.dividing.Store(true)
		return r.store.Divide(ctx, divisionAt(last, layout, r.id, h.DivideRows))
	})
	if err == nil {
		h.Log.Info("split a group", "shards", r, "took", time.Since(began).Round(time.Millisecond))
	} else {
		h.Log.Warn("could not start a group's heirs", "shards", r, "error", err)
		time.AfterFunc(divideAgainAfter, func() { wait.Nudge(h.mayDivide) })
	}
	return h.inLoop(ctx, func() {
		for _, heir := range heirs {
			if h.Replica(heir.Group) == nil && h.Store.Group(heir.Group) != nil {
				born := h.addReplica(heir.Group, nil)
				if h.Companion != nil && err == nil {
					h.Companion.Divided(r, born)
				}
				born.startAsHeir()
			}
		}
	})
}

// divisionAt takes the membership that has sealed a parent.
func divisionAt(last members, layout *cluster.Layout, parent cluster.GroupID, rows store.NewRowDivider) store.Division {
	heirs := layout.HeirsOf(parent)
	first := &wire.Membership{Version: 1, Plan: heirs[0].Epoch, Voters: last.Voters, Term: last.Term, Index: last.Index, Birth: last.Seal}
	return store.Division{Shards: layout.Shards, Heirs: heirs, Index: last.Index, Term: last.Term, Members: members{first}.encode(), Rows: rows}
}

// startAsHeir campaigns at once, as callers are waiting. The first to start finds nobody, and the second a majority.
func (r *Replica) startAsHeir() {
	r.start()
	if r.raft != nil && r.mayLead() {
		_ = r.raft.Campaign()
	}
}

// inheritedState returns the state of a group that the log has never heard of, if it is an heir that can have promised nothing,
// or one whose parent is known to have lost something. A parent's number is the lower, so at a start it is there first.
func (h *Host) inheritedState(id cluster.GroupID) *wire.VoterState {
	first, err := decodeMembers(h.Store.Group(id).Members())
	if err != nil || first.Birth == nil { // start reports the error
		return nil
	}
	parent, born := h.Replica(cluster.GroupID(first.Birth.Group)), restart.Incarnations(first.Birth.Incarnations)
	if parent != nil && parent.voter.Lost {
		return &wire.VoterState{Doubtful: true, Lost: true}
	}
	if parent == nil || parent.voter.Doubtful || parent.voter.Incarnations.Of(h.Self) != born.Of(h.Self) {
		return nil
	}
	return &wire.VoterState{Incarnations: []byte(born)}
}
