package check

import (
	"iter"
	"slices"
)

// Outcome is what a rollback decided for a targeted key.
type Outcome uint8

// The outcomes.
const (
	Reverted Outcome = iota + 1
	Conflicted
	AlreadyUndone
)

func (o Outcome) String() string {
	return [...]string{"none", "reverted", "conflict", "already_undone"}[o]
}

// KeyOutcome is one entry of a rollback's list of keys.
type KeyOutcome struct {
	Key     Key
	Outcome Outcome
}

// Counts is a rollback's tally.
type Counts struct {
	Targets, AfterCut, Keys, Reverted, Conflict, AlreadyUndone int
	Derived, Open, Resolved                                    int
}

func (c *Counts) add(o Counts) {
	c.Targets, c.AfterCut, c.Keys = c.Targets+o.Targets, c.AfterCut+o.AfterCut, c.Keys+o.Keys
	c.Reverted, c.Conflict, c.AlreadyUndone = c.Reverted+o.Reverted, c.Conflict+o.Conflict, c.AlreadyUndone+o.AlreadyUndone
	c.Derived, c.Open, c.Resolved = c.Derived+o.Derived, c.Open+o.Open, c.Resolved+o.Resolved
}

// Rollback is what was asked of a rollback and what it reported. Its lists have only this log's
// keys, but its counts are of all keys.
type Rollback struct {
	// It selects the changes of Actor or, if Undoes is set, the reverts of that rollback.
	Actor     Actor
	Undoes    RollbackID
	StartedBy Actor
	// Call runs from the request to the first status that said "complete".
	Call
	// Acknowledged is Log.Acknowledged from before the request.
	Acknowledged Version
	Cut          Version
	// Cancelled says that it never completed, and Call ends with that news. It has no lists or counts, and may lack any revert.
	Cancelled bool

	Outcomes []KeyOutcome
	// Lists are its whole conflict list, each time that it was read after completion.
	Lists []ConflictList
	// AtCompletion is from the first complete status; AtRest from after the last list, with no write since.
	AtCompletion, AtRest Counts
	// Merge is nil if no conflict was resolved.
	Merge *Merge
}

// trial is the check of one rollback.
type trial struct {
	*history
	id       RollbackID
	rollback *Rollback
	targets  []int     // places
	outcomes []Outcome // by key
}

// checkRollback returns the rollback's counts, which only Sum can check.
func (h *history) checkRollback(id RollbackID, r *Rollback) (tally Tally) {
	t := trial{history: h, id: id, rollback: r, outcomes: make([]Outcome, h.keys)}
	if r.Cut < r.Acknowledged {
		h.add(LostWrite, Ref{}, "rollback %d has the cut %016x, below the acknowledged version %016x", id, r.Cut, r.Acknowledged)
	}
	if r.Cancelled {
		t.checkOutcomes()
		return tally
	}
	got, want := &tally.Reported, &tally.Found
	got.AtCompletion, got.AtRest = r.AtCompletion, r.AtRest
	got.AtCompletion.Derived, got.AtCompletion.Open, got.AtCompletion.Resolved = 0, 0, 0 // these were still moving
	want.AtCompletion = t.checkOutcomes()
	want.AtRest = want.AtCompletion
	tainted := t.trace()
	if r.Merge != nil {
		got.Merge, want.Merge = r.Merge.Counts, t.checkMerge(r.Merge, tainted)
	}
	for i := range r.Lists {
		want.AtRest.Derived, want.AtRest.Open, want.AtRest.Resolved = t.checkList(&r.Lists[i], tainted)
	}
	return tally
}

func (t *trial) selects(c *Change) bool {
	if t.rollback.Undoes != 0 {
		return c.Rollback == t.rollback.Undoes
	}
	return c.Actor == t.rollback.Actor && c.Op != Revert
}

func (t *trial) resolves(c *Change) bool { return c.Op == Resolve && c.Rollback == t.id }

func (t *trial) isTarget(c *Change) bool { return c.Version <= t.rollback.Cut && t.selects(c) }

// line yields the places on a key's line, from head back.
func (t *trial) line(head int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for place := head; place != none; {
			c := t.at(place)
			back := c.Prev
			if c.Op == Revert && !t.isTarget(c) {
				back = c.Restores
			} else if !yield(place) {
				return
			}
			// A link that does not lead back is reported elsewhere, and must not loop here.
			if place = t.find(c.Key, back); back >= c.Version {
				return
			}
		}
	}
}

// decide returns the outcome for a key whose newest change is at head, and its oldest target on the line.
func (t *trial) decide(head int) (_ Outcome, oldest int) {
	outcome, oldest, others := AlreadyUndone, none, false
	for place := range t.line(head) {
		switch {
		case !t.isTarget(t.at(place)):
			others = true
		case others:
			outcome, oldest = Conflicted, place
		default:
			outcome, oldest = Reverted, place
		}
	}
	if outcome == AlreadyUndone && t.wentFurtherBack(head) {
		return Conflicted, none
	}
	return outcome, oldest
}

// wentFurtherBack reports whether the line lacks something that a targeted revert had undone.
func (t *trial) wentFurtherBack(head int) bool {
	if head == none {
		return false
	}
	for _, c := range t.changes.of(t.at(head).Key) {
		if c.Op != Revert || !t.isTarget(&c) {
			continue
		}
		for undone := range t.line(t.find(c.Key, c.Prev)) {
			if !slices.Contains(slices.Collect(t.line(head)), undone) {
				return true
			}
			break
		}
	}
	return false
}

// checkOutcomes finds the targets and each targeted key's outcome, and returns their counts.
func (t *trial) checkOutcomes() (counts Counts) {
	reported := make([]Outcome, t.keys)
	for _, entry := range t.rollback.Outcomes {
		if reported[entry.Key] != 0 {
			t.add(WrongPage, Ref{Key: entry.Key}, "rollback %d lists two outcomes for it", t.id)
		}
		reported[entry.Key] = entry.Outcome
	}
	tally := map[Outcome]int{}
	for k := range Key(t.keys) {
		targeted, revert := false, none
		for place := t.changes.starts[k]; place < t.changes.starts[k+1]; place++ {
			switch c := t.at(place); {
			case t.isTarget(c):
				t.targets, targeted = append(t.targets, place), true
			case t.selects(c):
				counts.AfterCut++
			case c.Op != Revert:
			case c.Rollback == t.id && revert != none:
				t.add(DoubleRevert, c.ref(), "rollback %d had already written version %016x", t.id, t.at(revert).Version)
			case c.Rollback == t.id:
				revert = place
			}
		}
		if revert != none {
			t.checkRevert(t.at(revert))
			t.outcomes[k] = Reverted
		} else if targeted && !t.rollback.Cancelled {
			t.outcomes[k] = t.outcomeWithoutRevert(k, reported[k])
		}
		if reported[k] != t.outcomes[k] && !t.rollback.Cancelled {
			t.add(WrongOutcome, Ref{Key: k}, "rollback %d reports %v; history gives %v", t.id, reported[k], t.outcomes[k])
		}
		tally[t.outcomes[k]]++
	}
	counts.Targets, counts.Keys = len(t.targets), t.keys-tally[0]
	counts.Reverted, counts.Conflict, counts.AlreadyUndone = tally[Reverted], tally[Conflicted], tally[AlreadyUndone]
	return counts
}

func (t *trial) checkRevert(c *Change) {
	switch outcome, oldest := t.decide(t.find(c.Key, c.Prev)); {
	case outcome != Reverted:
		t.add(WrongRevert, c.ref(), "rollback %d wrote it where the outcome was %v", t.id, outcome)
	case c.Restores != t.at(oldest).Prev:
		t.add(WrongRevert, c.ref(), "it restores %016x, not %016x", c.Restores, t.at(oldest).Prev)
	case c.Version <= t.rollback.Cut:
		t.add(WrongRevert, c.ref(), "it is not above rollback %d's cut", t.id)
	case c.Actor != t.rollback.StartedBy:
		t.add(WrongRevert, c.ref(), "its actor is not who started rollback %d", t.id)
	}
}

// outcomeWithoutRevert judges a targeted key that the rollback did not write. The decision fell
// some time between the cut and completion, so the reported outcome stands if any head of that
// time gives it.
func (t *trial) outcomeWithoutRevert(k Key, reported Outcome) Outcome {
	outcome := Reverted
	head := t.newest(k, t.rollback.Cut)
	for ; head != none && t.at(head).Sent < t.rollback.Done; head = t.next(head) {
		if possible, _ := t.decide(head); possible != Reverted && (outcome == Reverted || possible == reported) {
			outcome = possible
		}
	}
	if outcome == Reverted {
		t.add(MissedRevert, Ref{Key: k}, "rollback %d completed while only targets were on top", t.id)
	}
	return outcome
}
