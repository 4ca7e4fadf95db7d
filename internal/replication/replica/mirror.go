package replica

import (
	"context"
	"errors"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/recovery"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// On a node of the standby no replica runs Raft, sends a message or has a seat. Package standby gives each its entries through
// Mirrors, straight into the store, as followLog does. So what it leaves is what a copy would, and start fits the log to it.

// Mirrors changes the replicas of a host that is in the standby. No two calls may be at work on one replica at once.
type Mirrors struct{ host *Host }

func (h *Host) standsBy() bool { return h.Layout().IsStandby(h.Self) }

// onlyMirrors reports whether a replica that knows of some members is a mirror, or was one until the plan that it has yet to follow.
// It has promised Raft nothing, and its store is behind its log after any restart, as the rest is on the tape.
func (h *Host) onlyMirrors(known *wire.Membership) bool {
	return h.standsBy() || epochOf(known) < h.epochNumber() && !known.Has(h.Self)
}

// resting reports whether no replica takes part in its group.
func (h *Host) resting() bool { return h.frozen.Load() || h.standsBy() }

// mirror takes the place of matchLayout, until the host is frozen.
func (h *Host) mirror(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if h.stopMirroring.Store(&cancel); h.frozen.Load() {
		return nil
	}
	return h.Mirror(ctx, Mirrors{h})
}

// WithMirrors lends a frozen host's replicas.
func (h *Host) WithMirrors(ctx context.Context, use func(Mirrors) error) error {
	return h.arranging(ctx, func() error {
		if err := errors.Join(use(Mirrors{h}), h.Store.Checkpoint()); err != nil {
			return err
		}
		return h.eachInLoop(ctx, (*Replica).start)
	})
}

// Apply applies a committed entry.
func (m Mirrors) Apply(r *Replica, e *wire.LogEntry) error {
	defer r.changed.fire()
	m.host.journal.written.Add(int64(len(e.Data))) // a checkpoint lets the standby's own log be cut
	if err := r.applyToStore(raftEntry(e)); err != nil || !e.ChangesMembers {
		return err
	}
	return m.noteMembers(r)
}

func (Mirrors) noteMembers(r *Replica) error {
	applied, err := decodeMembers(r.store.Members())
	if err == nil {
		r.membership.Store(applied.Membership)
	}
	return err
}

// MembersIn returns the membership that an entry makes, or nil. One that cannot be read stops the node when it is applied.
func MembersIn(e *wire.LogEntry) *wire.Membership {
	if !e.ChangesMembers {
		return nil
	}
	m, _ := decodeChange(raftEntry(e))
	return m.Membership
}

// Copy brings a group to where a source has it, durably. If the source has another history, the node is fenced.
func (m Mirrors) Copy(ctx context.Context, g cluster.GroupID, source cluster.NodeID) error {
	h := m.host
	if err := h.seat(ctx, g); err != nil {
		return err
	}
	r := h.Replica(g)
	err := r.fetchCopy(ctx, source)
	if errors.Is(err, errContradicted) && !h.Layout().IsStandby(source) {
		h.contradict(g)
	}
	if err != nil {
		return err
	}
	h.Clock.Observe(r.store.Applied().Stamp)
	return m.noteMembers(r)
}

// Heal fetches the history that a copy has left out. It may run beside Apply.
func (Mirrors) Heal(ctx context.Context, r *Replica, source cluster.NodeID) error {
	return r.healFrom(ctx, source, false)
}

// Prepare has the replicas prepare the heirs that a layout plans, and no others. It and Drop belong to one goroutine.
func (m Mirrors) Prepare(ctx context.Context, layout *cluster.Layout) {
	m.host.stopPreparing(layout)
	m.host.startPreparing(ctx, layout)
}

// Divide makes the heirs of a replica that has applied its seal. Prepare must have been given the layout.
func (m Mirrors) Divide(ctx context.Context, r *Replica, layout *cluster.Layout) error {
	return m.host.divide(ctx, r, layout)
}

// Drop deletes a replica.
func (m Mirrors) Drop(ctx context.Context, r *Replica, layout *cluster.Layout) error {
	r.endPreparing()
	return m.host.drop(ctx, r, layout)
}

// InEpoch reports whether a replica has applied an entry of the host's epoch.
func (m Mirrors) InEpoch(r *Replica) bool {
	return r.store.Applied().Term>>epochShift == m.host.epochNumber()
}

// keepEnds has the nodes that a switch makes the standby apply what their groups have committed, so that they need no copy.
func (h *Host) keepEnds(plan *recovery.Plan) {
	for _, g := range plan.Groups {
		if r := h.Replica(g.From); r != nil && slices.Contains(plan.Layout.MirrorsOf(g.Range.Group), h.Self) && r.goesOnFrom(endOf(g)) {
			r.voter.Committed = endOf(g)
		}
	}
}
