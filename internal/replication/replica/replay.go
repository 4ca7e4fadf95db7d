package replica

import (
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/restart"
	"github.com/harbor-mutual/recant/internal/replication/wal"
	"github.com/harbor-mutual/recant/internal/store"
)

// replay applies what the log holds as committed and the last checkpoint lacks, before the node takes
// any part. Nothing else runs yet, so the groups share all the cores. In the loop they would take turns on one.
func (h *Host) replay() {
	var groups errgroup.Group
	groups.SetLimit(runtime.GOMAXPROCS(0))
	for _, r := range h.Replicas() {
		groups.Go(func() error { r.replay(); return nil })
	}
	_ = groups.Wait()
}

// replay stops at an entry that it cannot apply. The loop meets the same one, and knows what to do about it.
func (r *Replica) replay() {
	applied, committed := r.store.Applied(), r.voter.Committed
	if committed.Index <= applied.Index || !r.log.holds(restart.At(applied.Term, applied.Index)) || !r.log.holds(committed) {
		return
	}
	for _, e := range r.log.entries[applied.Index-r.log.base.Index : committed.Index-r.log.base.Index] {
		if r.applyToStore(e) != nil {
			return
		}
	}
}

// ApplyWholeLog gives a stopped node's store all of a group's log, committed or not. It returns the stamp up to which that is known to be.
func ApplyWholeLog(g *store.Group, logged *wal.Group) (committed hlc.Timestamp, _ error) {
	applied := g.Applied()
	if committed = applied.Stamp; logged == nil {
		return committed, nil
	}
	log := newMemoryLog(&Replica{store: g}, logged)
	if !log.holds(restart.At(applied.Term, applied.Index)) { // a copy has overtaken it
		return committed, nil
	}
	known := restart.At(logged.State.CommittedTerm, logged.State.CommittedIndex)
	for _, e := range log.entries[applied.Index-log.base.Index:] {
		if changesMembers(e) {
			continue
		}
		if err := g.Apply(e.GetIndex(), e.GetTerm(), e.Data); err != nil {
			return 0, err
		}
		if e.GetIndex() <= known.Index && log.holds(known) {
			committed = g.Applied().Stamp
		}
	}
	return committed, nil
}
