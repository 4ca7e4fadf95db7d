package replica

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/restart"
	"github.com/harbor-mutual/recant/internal/replication/wal"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// A node has a replica of each group that its layout lists it for. A new one is empty and doubtful,
// just as after a lost disk, since the node cannot tell which it is. One that has left its group goes
// on voting until the layout lets it go, as the others may not yet know that they can do without it.

// holding is the set of replicas. It is replaced in the loop, and never changed.
type holding struct {
	byID   map[cluster.GroupID]*Replica
	sorted []*Replica
}

// Replica returns this node's replica of a group, or nil.
func (h *Host) Replica(id cluster.GroupID) *Replica { return h.holding.Load().byID[id] }

// Replicas returns all of this node's replicas, in order, the control group's included.
func (h *Host) Replicas() []*Replica { return h.holding.Load().sorted }

// hold sets a group's replica, or with nil takes it away.
func (h *Host) hold(id cluster.GroupID, r *Replica) {
	next := &holding{byID: maps.Clone(h.holding.Load().byID)}
	if next.byID[id] = r; r == nil {
		delete(next.byID, id)
	}
	for _, id := range slices.Sorted(maps.Keys(next.byID)) {
		next.sorted = append(next.sorted, next.byID[id])
	}
	h.holding.Store(next)
	h.epoch.Add(1)
}

// recover makes a replica of each group that the log or the store has.
func (h *Host) recover(logged map[cluster.GroupID]*wal.Group) error {
	h.holding.Store(&holding{byID: map[cluster.GroupID]*Replica{}})
	for _, id := range slices.Sorted(maps.Keys(logged)) {
		if state := logged[id].State; state.Dropped {
			if epochOf(state.Known) == h.epochNumber() {
				h.tombstones[id] = restart.RecordFrom(state)
			}
			delete(logged, id)
		} else if _, err := h.Store.Add(id); err != nil {
			return err
		} else if state.Contradicted { // as format 2 noted it
			state.Contradicted = false
			h.contradict(id)
		}
	}
	for _, g := range h.Store.Groups() {
		if g.ID() >= cluster.MaxGroups { // any other may come of a split that the saved layout lacks
			return fmt.Errorf("the data folder holds group %d, which no cluster has", g.ID())
		}
		h.addReplica(g.ID(), logged[g.ID()])
	}
	return nil
}

func (h *Host) addReplica(id cluster.GroupID, logged *wal.Group) *Replica {
	if logged == nil {
		logged = wal.Unknown()
		if last, ok := h.tombstones[id]; ok {
			logged.State = last.Logged(0)
		} else if state := h.inheritedState(id); state != nil {
			logged.State = state
		}
	}
	delete(h.tombstones, id)
	r := newReplica(h, id, logged)
	h.hold(id, r)
	return r
}

// followLayout adds and drops replicas. It is a task of its own, as both wait for the disk.
func (h *Host) followLayout(ctx context.Context) error {
	for leaving := (departures{}); ; {
		layout, newer := h.View.Watch()
		if err := h.arranging(ctx, func() error { return h.matchLayout(ctx, layout, leaving) }); err != nil && ctx.Err() == nil {
			return fmt.Errorf("adding or dropping a replica: %w", err)
		}
		select {
		case <-newer:
		case <-h.mayDivide:
		case <-ctx.Done():
			return nil
		}
	}
}

func (h *Host) matchLayout(ctx context.Context, layout *cluster.Layout, leaving departures) error {
	if h.frozen.Load() || layout.Epoch != h.Layout().Epoch {
		return nil
	}
	if h.standsBy() {
		return h.mirror(ctx)
	}
	h.stopPreparing(layout)
	for _, id := range layout.SeatsOn(h.Self) {
		if err := h.seat(ctx, id); err != nil {
			return err
		}
	}
	h.startPreparing(ctx, layout)
	var divisions errgroup.Group
	for _, id := range layout.Dividing {
		if r := h.Replica(id); r != nil {
			divisions.Go(func() error { return h.divide(ctx, r, layout) })
		}
	}
	if err := divisions.Wait(); err != nil {
		return err
	}
	listed := layout.GroupsOn(h.Self)
	for _, r := range h.Replicas() {
		if slices.Contains(listed, r.id) {
			leaving.end(r)
		} else if leaving.redundant(ctx, r, layout) {
			if err := h.drop(ctx, r, layout); err != nil {
				return err
			}
			if r.Dropped() {
				leaving.end(r)
			}
		}
	}
	return nil
}

// seat gives the node a replica of a group, unless it has one. It is empty unless the store has the group.
func (h *Host) seat(ctx context.Context, id cluster.GroupID) error {
	if h.Replica(id) != nil {
		return nil
	}
	if err := h.adding.time(func() error { _, err := h.Store.Add(id); return err }); err != nil {
		return err
	}
	return h.inLoop(ctx, func() { h.addReplica(id, nil).start() })
}

// drop deletes a replica that a layout does not list, unless the replica knows of a later layout.
func (h *Host) drop(ctx context.Context, r *Replica, layout *cluster.Layout) error {
	buried := make(chan struct{})
	err := h.inLoop(ctx, func() {
		if layout.Version < r.voter.Known.GetPlan() {
			return
		}
		r.dropped.Store(true)
		r.stopRaft()
		r.voter.Abandon()
		r.voter.Doubtful, r.voter.Committed = true, restart.EntryID{}
		h.hold(r.id, nil)
		h.tombstones[r.id] = r.voter.Record
		tombstone := &wire.LogRecord{Group: uint32(r.id), Clear: true, State: r.voter.Logged(0)}
		tombstone.State.Dropped = true
		h.journal.queue.put(journalItem{record: tombstone, then: func() { close(buried) }})
		r.stopFetching()
	})
	if err != nil || !r.Dropped() {
		return err
	}
	select {
	case <-buried:
	case <-ctx.Done():
		return ctx.Err()
	}
	r.fetching.Wait()
	h.Log.Info("dropping a replica", "shards", r)
	return h.Store.Drop(r.store)
}

// Dropped reports whether the replica has left this node. Reads of its store may then fail.
func (r *Replica) Dropped() bool { return r.dropped.Load() }
