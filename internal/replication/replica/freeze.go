package replica

import (
	"context"
	"maps"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/recovery"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/restart"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/store"
)

// No running replica ever overrides Raft. A recovery first freezes the host, which to its groups is the same as a crash:
// it sends and takes nothing, and adds, divides and drops no replica. Only then are its logs made to follow a plan (plan.go).

// Freeze returns once the logs are durable, all that is known to be committed is applied, and nothing more will change.
func (h *Host) Freeze(ctx context.Context) error {
	h.frozen.Store(true)
	return h.arranging(ctx, func() error {
		for _, r := range h.Replicas() {
			r.endPreparing()
		}
		if err := h.eachInLoop(ctx, (*Replica).halt); err != nil {
			return err
		}
		for _, r := range h.Replicas() {
			r.fetching.Wait()
		}
		if err := h.eachInLoop(ctx, func(r *Replica) { r.replay(); r.start() }); err != nil {
			return err
		}
		return h.syncLog(ctx)
	})
}

// Thaw has the replicas take part again.
func (h *Host) Thaw(ctx context.Context) error {
	defer wait.Nudge(h.mayDivide)
	return h.inLoop(ctx, func() {
		h.frozen.Store(false)
		for _, r := range h.Replicas() {
			r.unblockedTick = h.ticks
			r.start()
		}
	})
}

// SetFenced says whether the stores must serve nothing, not even the past.
func (h *Host) SetFenced(fenced bool) {
	for _, r := range h.Replicas() {
		r.store.SetDisputed(fenced)
	}
}

// idle reports whether the replica takes no part. One that a plan has left in an earlier epoch only waits to be dropped.
func (r *Replica) idle() bool { return r.host.frozen.Load() || r.superseded() }

func (r *Replica) superseded() bool {
	return r.voter.Known.GetVersion() > 0 && r.voter.Known.epoch() < r.host.epochNumber()
}

func (r *Replica) halt() {
	if term, err := r.log.Term(r.commit.Load()); err == nil {
		r.voter.Committed = restart.LaterOf(r.committed(), restart.At(term, r.commit.Load()))
	}
	if term, err := r.log.Term(r.knownCommit()); err == nil {
		r.voter.Committed = restart.LaterOf(r.committed(), restart.At(term, r.knownCommit()))
	}
	r.stopRaft()
	r.doubt, r.census = nil, nil
	r.stopFetching()
	r.persist(&wire.LogRecord{}, nil)
}

func (r *Replica) stopFetching() {
	r.stopHealing()
	if r.fetch.cancel != nil {
		r.fetch.cancel()
	}
}

// arranging runs fn as the only one that adds, divides or drops replicas.
func (h *Host) arranging(ctx context.Context, fn func() error) error {
	select {
	case h.arranger <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-h.arranger }()
	return fn()
}

func (h *Host) eachInLoop(ctx context.Context, fn func(*Replica)) error {
	return h.inLoop(ctx, func() {
		for _, r := range h.Replicas() {
			fn(r)
		}
	})
}

// syncLog waits until all that has been logged is durable.
func (h *Host) syncLog(ctx context.Context) error {
	synced := make(chan struct{})
	h.journal.queue.put(journalItem{then: func() { close(synced) }})
	select {
	case <-synced:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Lineage changes at each start at which the log may have forgotten something.
func (h *Host) Lineage() uint64 { return h.journal.log.Lineage() }

// Outline describes the replicas and tombstones for a plan. latest is the highest stamp in any of the logs.
func (h *Host) Outline(ctx context.Context) (_ []recovery.Replica, latest hlc.Timestamp, _ error) {
	var outlines []recovery.Replica
	var logged hlc.Timestamp
	err := h.inLoop(ctx, func() {
		for _, r := range h.Replicas() {
			outline, last := r.outline()
			outlines, logged = append(outlines, outline), max(logged, last)
		}
		for _, id := range slices.Sorted(maps.Keys(h.tombstones)) {
			outlines = append(outlines, recovery.Replica{Group: id, Known: h.tombstones[id].known.outline()})
		}
	})
	if err != nil { // the loop may yet write to them
		return nil, 0, err
	}
	return outlines, logged, nil
}

func (r *Replica) outline() (o recovery.Replica, latest hlc.Timestamp) {
	applied, committed, floor := r.store.Applied(), r.committed(), r.voter.Floor
	o = recovery.Replica{
		Group: r.id, Term: r.voter.Term, Known: r.voter.Known.outline(), Stamp: applied.Stamp, Lacks: r.store.LacksUpTo(),
		Log: recovery.Log{Committed: committed.outline()}, Floor: floor.outline(),
	}
	if m := r.members(); m.GetVersion() > 0 {
		o.Logged = append(o.Logged, m.outline())
	}
	latest = applied.Stamp
	if r.log.holds(restart.At(applied.Term, applied.Index)) { // otherwise a copy is overtaking the log
		for _, e := range r.log.entries[applied.Index-r.log.base.Index:] {
			if !changesMembers(e) {
				latest = max(latest, store.StampOf(e.Data))
			} else if m, err := decodeChange(e); err == nil { // one that cannot be read stops the node when it is applied
				o.Logged = append(o.Logged, m.outline())
			}
			if e.GetIndex() > committed.Index {
				earlier := slices.DeleteFunc(o.Log.Tail, func(last recovery.Entry) bool { return last.Term == e.GetTerm() })
				o.Log.Tail = append(earlier, restart.At(e.GetTerm(), e.GetIndex()).outline())
			}
		}
	}
	switch {
	case o.Log.End().Index == 0 || r.voter.Lost:
		o.Standing = recovery.Lost
	case r.voter.Doubtful:
		o.Standing = recovery.Rebooted
	default:
		o.Standing = recovery.Current
	}
	return o, latest
}

func (a restart.EntryID) outline() recovery.Entry {
	return recovery.Entry{Term: a.term, Index: a.index}
}

func (m members) outline() recovery.Members {
	return recovery.Members{
		Version: m.GetVersion(), Entry: restart.EntryOf(m).outline(), Layout: m.GetPlan(),
		Voters: m.Staying(), Outgoing: convert[cluster.NodeID](m.GetOutgoing()), Sealed: m.GetSeal() != nil,
	}
}
