package replica

import (
	"context"
	"maps"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/recovery"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/restart"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/locks"
)

// No running replica ever overrides Raft. A recovery first freezes the host, which to its groups is the same as a crash:
// it sends and takes nothing, and adds, divides and drops no replica. Only then are its logs made to follow a plan (plan.go).

// Freeze returns once the logs are durable, all that is known to be committed is applied, and nothing more will change.
func (h *Host) Freeze(ctx context.Context) error {
	h.frozen.Store(true)
	if stop := h.stopMirroring.Load(); stop != nil {
		(*stop)()
	}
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
			r.needsVouch.Store(false)
			r.start()
		}
	})
}

// SetFenced says whether the stores must serve nothing, not even the past. A fenced host also takes no part until Thaw.
func (h *Host) SetFenced(fenced bool) {
	h.frozen.CompareAndSwap(false, fenced)
	for _, r := range h.Replicas() {
		r.store.SetDisputed(fenced)
	}
}

// idle reports whether the replica takes no part. One that a plan has left in an earlier epoch only waits to be dropped.
func (r *Replica) idle() bool { return r.host.resting() || r.superseded() }

func (r *Replica) superseded() bool {
	return r.voter.Known.GetVersion() > 0 && epochOf(r.voter.Known) < r.host.epochNumber()
}

func (r *Replica) halt() {
	commit := max(r.commit.Load(), r.voter.KnownCommit(r.store.Applied().Index))
	if term, err := r.log.Term(commit); err == nil {
		r.voter.Committed = restart.LaterOf(r.committed(), restart.At(term, commit))
	}
	r.haltedLeading = max(r.haltedLeading, r.LeadTerm())
	r.stopRaft()
	r.voter.Abandon()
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
			outlines = append(outlines, recovery.Replica{Group: id, Known: outlineOf(h.tombstones[id].Known)})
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
		Group: r.id, Term: r.voter.Term, Known: outlineOf(r.voter.Known), Stamp: applied.Stamp, Lacks: r.store.LacksUpTo(),
		Log: recovery.Log{Committed: recovery.Entry(committed)}, Floor: recovery.Entry(floor),
	}
	if len(r.host.Layout().Mirrors) > 0 {
		o.Led = max(r.haltedLeading, r.LeadTerm())
	}
	if firm := r.voter.FirmFloor(); r.log.end().Before(firm) {
		o.Firm = recovery.Entry(firm)
	}
	if settled := r.store.Settled(locks.Scope{}); settled < o.Stamp {
		o.Locked = settled
	}
	if m := r.members(); m.GetVersion() > 0 {
		o.Logged = append(o.Logged, outlineOf(m.Membership))
	}
	latest = applied.Stamp
	if r.log.holds(restart.At(applied.Term, applied.Index)) { // otherwise a copy is overtaking the log
		for _, e := range r.log.entries[applied.Index-r.log.base.Index:] {
			if !changesMembers(e) {
				latest = max(latest, store.StampOf(e.Data))
			} else if m, err := decodeChange(e); err == nil { // one that cannot be read stops the node when it is applied
				o.Logged = append(o.Logged, outlineOf(m.Membership))
			}
			if e.GetIndex() > committed.Index {
				o.Log.Tail = slices.DeleteFunc(o.Log.Tail, func(last recovery.Entry) bool { return last.Term == e.GetTerm() })
				o.Log.Tail = append(o.Log.Tail, recovery.Entry{Term: e.GetTerm(), Index: e.GetIndex()})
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

func outlineOf(m *wire.Membership) recovery.Members {
	return recovery.Members{
		Version: m.GetVersion(), Entry: recovery.Entry(restart.EntryOf(m)), Layout: m.GetPlan(), Away: cluster.NodeID(m.GetAway()),
		Voters: convert[cluster.NodeID](m.GetVoters()), Outgoing: convert[cluster.NodeID](m.GetOutgoing()), Sealed: m.GetSeal() != nil,
	}
}

// LoggedRows returns a row's stored value, if it has one, and then each that the rest of the log gives it, committed or not.
func (r *Replica) LoggedRows(ctx context.Context, t store.Table, key string) (values [][]byte, _ error) {
	var tail []*raftpb.Entry
	err := r.host.inLoop(ctx, func() {
		tail, _ = r.log.Entries(min(r.store.Applied().Index, r.log.end().Index)+1, r.log.end().Index+1, math.MaxUint64) // it has none if a copy has overtaken it
	})
	if err != nil {
		return nil, err
	}
	if stored, err := r.store.Row(t, key); err != nil {
		return nil, err
	} else if stored != nil {
		values = append(values, stored)
	}
	for _, e := range slices.DeleteFunc(tail, changesMembers) {
		set, err := store.RowsSetBy(e.Data, t, key)
		if err != nil {
			return nil, err
		}
		values = append(values, set...)
	}
	return values, nil
}
