package check

import (
	"bytes"
	"encoding/json"
	"maps"
	"math"
	"slices"

	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	pb "github.com/harbor-mutual/recant/recantpb"
)

const (
	planned   = pb.RollbackState_ROLLBACK_STATE_PLANNED
	cancelled = pb.RollbackState_ROLLBACK_STATE_CANCELLED
	complete  = pb.RollbackState_ROLLBACK_STATE_COMPLETE

	reverted      = pb.Outcome_OUTCOME_REVERTED
	conflict      = pb.Outcome_OUTCOME_CONFLICT
	alreadyUndone = pb.Outcome_OUTCOME_ALREADY_UNDONE
)

// undo is a rollback that came to exist, with its targets worked out from the ledger.
type undo struct {
	*history.Rollback
	*ledger
	id        string
	cut       uint64
	startedBy string
	// endSeq is when it was first reported complete or cancelled. No revert comes later.
	endSeq   int64
	isTarget map[*entry]bool
	targets  map[string][]*entry
	afterCut int
	// edited and undone have the keys whose final outcome is conflict, and already_undone.
	edited, undone map[string]bool
	// linked has the edited keys that are listed as left for their units' sake.
	linked map[string]bool
	// units has each targeted key's.
	units map[string]*keySet
	// tainted has the targets and all that was built on them.
	tainted     map[*entry]bool
	taintedKeys map[string]bool
}

func (c *checker) newUndos() (undos []*undo) {
	for _, rb := range c.Rollbacks {
		if len(rb.Statuses) == 0 {
			continue
		}
		last := rb.Statuses[len(rb.Statuses)-1]
		u := &undo{
			Rollback: rb, ledger: c.ledger, id: last.Id, cut: last.Cut, startedBy: last.StartedBy,
			endSeq: never, isTarget: map[*entry]bool{}, targets: map[string][]*entry{},
		}
		for _, s := range rb.Statuses {
			if s.State == complete || s.State == cancelled {
				u.endSeq = min(u.endSeq, s.End.Seq)
			}
		}
		s := rb.Request.Select
		for e := range c.matching(filter{s.Actors, s.Keys, s.Prefix, s.Run, s.Rollback, s.From, s.To}, 0) {
			switch {
			case e.Op == pb.Op_OP_REVERT && s.Rollback == "", e.Op == pb.Op_OP_RESOLVE && s.Rollback != "":
			case e.commit > u.cut:
				u.afterCut++
			case !u.isTarget[e]:
				for _, e := range e.members {
					u.isTarget[e], u.targets[e.Key] = true, append(u.targets[e.Key], e)
				}
			}
		}
		u.findUnits()
		u.findOutcomes()
		u.findTainted(func(e *entry) bool { return u.isTarget[e] })
		undos = append(undos, u)
	}
	return undos
}

// line returns a key's line from head back, newest first.
func (u *undo) line(head *entry) (line []*entry) {
	for e := head; e != nil; {
		back := e.Prev
		if e.Op == pb.Op_OP_REVERT && !u.isTarget[e] {
			back = e.Restores
		} else {
			line = append(line, e)
		}
		if back >= e.Version { // a broken chain is reported elsewhere
			break
		}
		e = u.find(e.Key, back)
	}
	return line
}

// judge returns the outcome for a key whose newest change is head, and what a revert would restore.
func (u *undo) judge(key string, head *entry) (outcome pb.Outcome, restores uint64) {
	line := u.line(head)
	for i, e := range slices.Backward(line) {
		if !u.isTarget[e] {
			continue
		}
		if slices.ContainsFunc(line[:i], func(later *entry) bool { return !u.isTarget[later] }) {
			return conflict, 0
		}
		return reverted, e.Prev
	}
	for _, target := range u.targets[key] {
		if undone := u.line(u.find(key, target.Prev)); target.Op == pb.Op_OP_REVERT && len(undone) > 0 && !slices.Contains(line, undone[0]) {
			return conflict, 0
		}
	}
	return alreadyUndone, 0
}

// became returns the first version of the rollback's record that has a state, or otherwise if none is known.
func (u *undo) became(state string, otherwise uint64) uint64 {
	for _, c := range u.Record {
		var record struct{ State string }
		if json.Unmarshal(c.Value, &record) == nil && record.State == state {
			return c.Version
		}
	}
	return otherwise
}

// decidedOn returns the changes on which a key can have got an outcome: those that were its newest while it could
// be decided, and call for that. A complete rollback decided between the two versions of its record that say so.
func (u *undo) decidedOn(key string, outcome pb.Outcome, state pb.RollbackState) []*entry {
	from, by := u.cut, uint64(math.MaxUint64)
	if len(u.Conflicts) > 0 {
		by = u.Conflicts[0].AsOf[0]
	}
	if state == complete {
		from, by = u.became("running", from), u.became("complete", by)
	}
	return slices.DeleteFunc(append([]*entry{u.at(key, from)}, above(u.byKey[key], from)...), func(head *entry) bool {
		got, _ := u.judge(key, head)
		return got != outcome || head == nil || head.commit > by
	})
}

// rollbackOutcomes: each revert is the one that the rules call for, and once a rollback is complete
// each targeted key is reverted, or has another rightful outcome and is untouched.
func (c *checker) rollbackOutcomes() {
	for _, u := range c.undos {
		revertedKeys := map[string]bool{}
		for _, e := range c.byRollback[u.id] {
			revertedKeys[e.Key] = true
			outcome, restores := u.judge(e.Key, c.find(e.Key, e.Prev))
			right := outcome == reverted && e.Restores == restores && bytes.Equal(e.Value, c.value(e.Key, restores))
			if !c.holds(right && u.Released.Seq != 0 && e.commit > u.cut) {
				c.failf("rollback %s reverted %s at %v to %v (%.80q); the rules say %v, restoring %v",
					u.id, e.Key, version(e.Version), version(e.Restores), e.Value, outcome, version(restores))
			}
		}
		var final map[string]pb.Outcome
		for _, list := range u.Outcomes {
			outcomes := c.checkOutcomes(u, list, revertedKeys)
			if list.State != complete {
				continue
			}
			if final != nil && !c.holds(maps.Equal(final, outcomes)) {
				c.failf("the outcomes of rollback %s changed after it was complete", u.id)
			}
			final = outcomes
		}
		c.checkStatuses(u, final)
	}
}

func (c *checker) checkOutcomes(u *undo, list history.Outcomes, revertedKeys map[string]bool) map[string]pb.Outcome {
	outcomes := map[string]pb.Outcome{}
	for _, k := range list.Keys {
		_, twice := outcomes[k.Key]
		outcomes[k.Key] = k.Outcome
		right := u.couldBe(k.Key, k.Outcome, list.State) || k.Outcome == conflict && u.couldBeLinked(k.Key, list.State)
		// A plan only predicts, and a cancelled rollback may still list its plan.
		written := list.State == planned || list.State == cancelled && u.Request.DryRun || revertedKeys[k.Key] == (k.Outcome == reverted)
		if !c.holds(!twice && right && written) {
			c.failf("rollback %s (%v) lists %s as %v; listed twice: %t, rightful: %t, has a revert: %t",
				u.id, list.State, k.Key, k.Outcome, twice, right, revertedKeys[k.Key])
		}
	}
	for key := range u.targets {
		if _, listed := outcomes[key]; (list.State != cancelled || revertedKeys[key]) && !c.holds(listed) {
			c.failf("rollback %s (%v, listed %v) has no outcome for %s", u.id, list.State, list.Call, key)
		}
	}
	return outcomes
}

// checkStatuses requires a fixed cut, no way back from an end, and counts that match the outcomes.
func (c *checker) checkStatuses(u *undo, outcomes map[string]pb.Outcome) {
	tally := map[pb.Outcome]uint64{}
	for _, outcome := range outcomes {
		tally[outcome]++
	}
	var ended pb.RollbackState
	for _, s := range u.Statuses {
		if !c.holds(s.Cut == u.cut && (ended == 0 || s.State == ended) && (s.State != cancelled || u.Cancelled)) {
			c.failf("rollback %s, with the cut %v and after the end %v, showed {%v} (%v)", u.id, version(u.cut), ended, s.Rollback, s.Call)
		}
		if s.State == complete || s.State == cancelled {
			ended = s.State
		}
		if s.State != complete || outcomes == nil {
			continue
		}
		n := s.GetCounts()
		got := [...]uint64{n.GetTargets(), n.GetKeys(), n.GetReverted(), n.GetConflict(), n.GetAlreadyUndone()}
		want := [...]uint64{uint64(len(u.isTarget)), uint64(len(u.targets)), tally[reverted], tally[conflict], tally[alreadyUndone]}
		if !c.holds(got == want && n.GetAfterCut() <= uint64(u.afterCut)) {
			c.failf("rollback %s counts {%v} (%v); its targets, keys and outcomes are %v, with %d after the cut", u.id, n, s.Call, want, u.afterCut)
		}
	}
}

// noDoubleRevert: a rollback writes to a key at most once.
func (c *checker) noDoubleRevert() {
	for id, reverts := range c.byRollback {
		first := map[string]uint64{}
		for _, e := range reverts {
			if !c.holds(first[e.Key] == 0) {
				c.failf("rollback %s reverted %s at %v and again at %v", id, e.Key, version(first[e.Key]), version(e.Version))
			}
			first[e.Key] = e.Version
		}
	}
}

// suspensionHolds: a suspended actor makes no change after the cut, and nobody else is refused as suspended.
func (c *checker) suspensionHolds() {
	suspended := map[string]bool{}
	for _, rb := range c.Rollbacks {
		for _, actor := range rb.Request.Select.Actors {
			suspended[actor] = suspended[actor] || rb.Request.SuspendActor
		}
	}
	for _, s := range c.Switches { // operatorsCallsOnce judges their actors' writes
		suspended[s.Request.Actor] = true
	}
	for _, w := range c.Writes {
		for _, a := range w.Attempts {
			if a.Err.GetCode() == pb.Code_CODE_ACTOR_SUSPENDED && !c.holds(suspended[w.Request.Actor]) {
				c.failf("%s was refused as suspended (%v), and never was", w.Request.Actor, a.Call)
			}
		}
	}
	for _, u := range c.undos {
		if !u.Request.SuspendActor {
			continue
		}
		for _, actor := range u.Request.Select.Actors {
			if late := above(c.byActor[actor], u.cut); !c.holds(len(late) == 0) {
				c.failf("rollback %s suspended %s before %v, who then changed %s at %v", u.id, actor, version(u.cut), late[0].Key, version(late[0].Version))
			}
		}
	}
}

// rollbacksRecorded: a rollback is itself history, and it and its reverts name who started it.
func (c *checker) rollbacksRecorded() {
	starters := map[string]string{}
	for _, u := range c.undos {
		starters[u.id] = u.startedBy
		if c.Unsettled == "" && !c.holds(len(u.Record) > 0 && u.Record[0].Actor == u.startedBy) {
			c.failf("rollback %s, started by %q, has the history %v", u.id, u.startedBy, u.Record)
		}
	}
	for _, listed := range c.Listed {
		starters[listed.Id] = listed.StartedBy
	}
	for id, reverts := range c.byRollback {
		for _, e := range reverts {
			if !c.holds(e.Actor != "" && e.Actor == starters[id]) {
				c.failf("the revert of %s at %v is by %q, and its rollback %q was started by %q", e.Key, version(e.Version), e.Actor, id, starters[id])
			}
		}
	}
}

// pauseHolds: a rollback writes nothing between a reply that shows it paused and the request to resume it.
func (c *checker) pauseHolds() {
	for _, u := range c.undos {
		reverts := c.byRollback[u.id]
		i := slices.IndexFunc(reverts, func(e *entry) bool { return e.commit > u.PausedFrom && e.commit <= u.PausedTo })
		if u.PausedTo != 0 && !c.holds(i < 0) {
			c.failf("rollback %s was paused by %v, and reverted %s at %v", u.id, version(u.PausedFrom), reverts[i].Key, version(reverts[i].Version))
		}
	}
}

// rollbacksFinish: once the cluster has healed, every rollback is still listed, and comes to its end.
func (c *checker) rollbacksFinish() {
	for _, u := range c.undos {
		last := u.Statuses[len(u.Statuses)-1]
		ended := last.State == complete || last.State == cancelled || last.State == planned && u.Released.Seq == 0
		listed := slices.ContainsFunc(c.Listed, func(rb *pb.Rollback) bool { return rb.Id == u.id })
		if !c.holds(ended && listed) {
			c.failf("rollback %s was last seen as {%v} (%v); listed: %t", u.id, last.Rollback, last.Call, listed)
		}
	}
}
