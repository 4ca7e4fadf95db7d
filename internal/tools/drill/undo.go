package drill

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/tools/drill/check"
	"github.com/harbor-mutual/recant/recantpb"
)

const statusEvery = 25 * time.Millisecond

// undo is one rollback: of the bad job, or of the rollback before it.
type undo struct {
	check.Rollback
	id      string
	number  check.RollbackID
	planned time.Duration // how long its plan took, if it had one
	// span runs from the request to the last page of the conflict list, by the lead's clock.
	span
}

// span is a stretch of the measured time.
type span struct{ From, To time.Duration }

func (s span) took() time.Duration { return s.To - s.From }

// undoPatience allows a rollback a millisecond for each target and derived record, and 20 µs for each
// change of a history, on top of the usual.
func (d *drill) undoPatience() time.Duration {
	r := d.report
	return patience + time.Duration(float64(r.BadChanges)*(1+r.Spread))*time.Millisecond + time.Duration(r.History)*20*time.Microsecond
}

// rollBack undoes the bad job or, if of is not nil, that rollback. It returns with the whole conflict list.
func (d *drill) rollBack(ctx context.Context, of *undo) (*undo, error) {
	ctx, cancel := d.cluster.allow(ctx, d.undoPatience())
	defer cancel()
	u := &undo{Rollback: check.Rollback{Actor: badJob, StartedBy: operator, Acknowledged: d.log.Acknowledged()}}
	what, selector := d.names.actors[badJob], &recantpb.Selector{Actors: []string{d.names.actors[badJob]}, Run: d.mix.badRun}
	if of != nil {
		what, u.Undoes, selector = "that undo", of.number, &recantpb.Selector{Rollback: of.id}
	}
	d.story.say("Rollback %d starts: %s undoes %s", len(d.undos)+1, operatorName, what)
	defer d.meters.enter(rollingBack)()
	u.From, u.Sent = time.Since(d.start), d.log.Now()
	done, err := told(ctx, d.team, func() (completion, error) { return d.runRollback(ctx, selector) })
	if err != nil {
		return nil, err
	}
	u.Done, u.id, u.Cut, u.AtCompletion, u.planned = d.log.Now(), done.ID, done.Cut, done.Counts, done.Planned
	if u.Cancelled = done.Cancelled; !u.Cancelled {
		if err := d.listConflicts(ctx, u); err != nil {
			return nil, err
		}
	}
	u.To = time.Since(d.start)
	if u.span, err = told(ctx, d.team, func() (span, error) { return u.span, nil }); err != nil {
		return nil, err
	}
	if u.number = d.log.AddRollback(&u.Rollback); u.number != d.names.rollbackNumber(u.id) {
		return nil, fmt.Errorf("wrong answer: before rollback %s, an audit showed a rollback that the drill did not start", u.id)
	}
	if u.Cancelled {
		d.story.say("Somebody cancelled it after %.2f s. Its reverts will be checked, but it has no lists", u.took().Seconds())
		return u, nil
	}
	d.story.say("Complete in %.2f s: %s reverted, %s edited since and left alone, %s others built on a bad value",
		u.took().Seconds(), thousands(done.Counts.Reverted), thousands(done.Counts.Conflict), thousands(done.Counts.Derived))
	return u, nil
}

// firstList returns the conflicts that were listed on completion.
func (u *undo) firstList() []check.Conflict {
	if u.Cancelled {
		return nil
	}
	return u.Lists[0].Conflicts
}

// completion is what a rollback's first complete or cancelled status said.
type completion struct {
	ID        string
	Cut       check.Version
	Counts    check.Counts
	Planned   time.Duration
	Cancelled bool
}

const (
	planning  = recantpb.RollbackState_ROLLBACK_STATE_PLANNING
	planned   = recantpb.RollbackState_ROLLBACK_STATE_PLANNED
	running   = recantpb.RollbackState_ROLLBACK_STATE_RUNNING
	complete  = recantpb.RollbackState_ROLLBACK_STATE_COMPLETE
	cancelled = recantpb.RollbackState_ROLLBACK_STATE_CANCELLED
)

func (d *drill) runRollback(ctx context.Context, selector *recantpb.Selector) (done completion, _ error) {
	began := time.Now()
	status, err := d.cluster.operator.CreateRollback(ctx, &recantpb.CreateRollbackRequest{Select: selector, Reason: "drill", DryRun: d.Plan})
	if err != nil {
		return done, fmt.Errorf("starting a rollback: %w", err)
	}
	if done.ID = status.Id; d.Plan {
		plan, err := d.follow(ctx, status, planned, planning)
		if err != nil {
			return done, err
		}
		if done.Planned = time.Since(began); plan.State == cancelled {
			done.Cut, done.Cancelled = check.Version(plan.Cut), true
			return done, nil
		}
		d.story.say("Its plan is ready in %.2f s, with %s targets, and %s starts it", done.Planned.Seconds(), thousands(countsOf(plan).Targets), operatorName)
		if status, err = d.cluster.operator.ControlRollback(ctx, done.ID, recantpb.RollbackAction_ROLLBACK_ACTION_START); err != nil {
			return done, fmt.Errorf("starting plan %s: %w", done.ID, err)
		}
		done.Cut, done.Counts = check.Version(plan.Cut), countsOf(plan)
	}
	if status, err = d.followToEnd(ctx, status); err != nil {
		return done, err
	}
	cut, counts := check.Version(status.Cut), countsOf(status)
	done.Cancelled = status.State == cancelled
	if d.Plan && (cut != done.Cut || counts.Targets != done.Counts.Targets && !done.Cancelled) {
		return done, fmt.Errorf("wrong answer: rollback %s was planned with %d targets at the cut %016x, and ran with %d at %016x",
			done.ID, done.Counts.Targets, done.Cut, counts.Targets, cut)
	}
	done.Cut, done.Counts = cut, counts
	if d.History > 0 && !done.Cancelled {
		d.story.say("Its reverts and its trace are done after %.2f s, and %s reads the list", time.Since(began).Seconds(), operatorName)
	}
	return done, nil
}

// follow returns a rollback's status once it has the state want, or is cancelled. Until then it must have one of the others.
// The client's WaitRollback asks less and less often, which would add to the time measured.
func (d *drill) follow(ctx context.Context, status *recantpb.Rollback, want recantpb.RollbackState, others ...recantpb.RollbackState) (_ *recantpb.Rollback, err error) {
	for id := status.Id; status.State != want && status.State != cancelled; {
		if !slices.Contains(others, status.State) {
			return nil, fmt.Errorf("rollback %s stopped in the state %v", id, status.State)
		}
		if err := sleep(ctx, statusEvery); err != nil {
			return nil, fmt.Errorf("rollback %s had done %d of %d shards: %w", id, status.ShardsDone, status.Shards, err)
		}
		if status, err = d.cluster.operator.Rollback(ctx, id); err != nil {
			return nil, fmt.Errorf("following rollback %s: %w", id, err)
		}
	}
	return status, nil
}

func countsOf(status *recantpb.Rollback) check.Counts {
	c := status.Counts
	return check.Counts{
		Targets: int(c.GetTargets()), AfterCut: int(c.GetAfterCut()), Keys: int(c.GetKeys()),
		Reverted: int(c.GetReverted()), Conflict: int(c.GetConflict()), AlreadyUndone: int(c.GetAlreadyUndone()),
		Derived: int(c.GetDerived()), Open: int(c.GetOpen()), Resolved: int(c.GetResolved()),
	}
}

// listConflicts has the lead read the whole list, as one operator would.
func (d *drill) listConflicts(ctx context.Context, u *undo) error {
	acknowledged := d.log.Acknowledged()
	list, err := dealt(ctx, d.team, func(lists []check.ConflictList) error { return d.readConflicts(ctx, u.id, lists) })
	list.Acknowledged = acknowledged
	u.Lists = append(u.Lists, list)
	return err
}

func (d *drill) readConflicts(ctx context.Context, id string, byPart []check.ConflictList) error {
	lastPart := 0
	for page, err := range d.cluster.operator.ConflictPages(ctx, &recantpb.ListConflictsRequest{Id: id, Limit: recantpb.MaxPageRows}) {
		if err != nil {
			return fmt.Errorf("listing the conflicts of rollback %s: %w", id, err)
		}
		if byPart[0].AsOf == 0 {
			for part := range byPart {
				byPart[part].AsOf = check.Version(page.AsOf)
			}
		}
		for _, c := range page.Conflicts {
			part, k, err := d.names.locate(c.Key)
			if err != nil {
				return err
			}
			if part < lastPart {
				return fmt.Errorf("wrong answer: %s is out of order in the conflicts of rollback %s", c.Key, id)
			}
			because, err := d.names.ref(part, c.Because)
			if err != nil {
				return err
			}
			lastPart, byPart[part].Conflicts = part, append(byPart[part].Conflicts, check.Conflict{
				Key: k, Because: because,
				Derived:  c.Kind == recantpb.ConflictKind_CONFLICT_KIND_DERIVED,
				Resolved: c.State != recantpb.ConflictState_CONFLICT_STATE_OPEN,
			})
		}
	}
	return nil
}

var outcomes = map[recantpb.Outcome]check.Outcome{
	recantpb.Outcome_OUTCOME_REVERTED:       check.Reverted,
	recantpb.Outcome_OUTCOME_CONFLICT:       check.Conflicted,
	recantpb.Outcome_OUTCOME_ALREADY_UNDONE: check.AlreadyUndone,
}

// readReport fetches a rollback's outcomes, conflicts and counts, once all writing has stopped.
func (d *drill) readReport(ctx context.Context, u *undo) (err error) {
	if u.Cancelled {
		return nil
	}
	ctx, cancel := d.cluster.allow(ctx, d.undoPatience())
	defer cancel()
	u.Outcomes, err = dealt(ctx, d.team, func(byPart [][]check.KeyOutcome) error {
		for entry, err := range d.cluster.operator.RollbackKeys(ctx, &recantpb.ListRollbackKeysRequest{Id: u.id, Limit: recantpb.MaxPageRows}) {
			if err != nil {
				return fmt.Errorf("listing the keys of rollback %s: %w", u.id, err)
			}
			part, k, err := d.names.locate(entry.Key)
			if err != nil {
				return err
			}
			byPart[part] = append(byPart[part], check.KeyOutcome{Key: k, Outcome: outcomes[entry.Outcome]})
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err := d.listConflicts(ctx, u); err != nil {
		return err
	}
	u.AtRest, err = told(ctx, d.team, func() (check.Counts, error) {
		status, err := d.cluster.operator.Rollback(ctx, u.id)
		if err != nil {
			return check.Counts{}, fmt.Errorf("reading the status of rollback %s: %w", u.id, err)
		}
		return countsOf(status), nil
	})
	return err
}
