package drill

import (
	"context"
	"fmt"
	"time"

	"github.com/harbor-mutual/recant/internal/drill/check"
	"github.com/harbor-mutual/recant/recantpb"
)

const statusEvery = 25 * time.Millisecond

// undo is one rollback: of the bad job, or of the rollback before it.
type undo struct {
	check.Rollback
	id     string
	number check.RollbackID
	// took runs from the request to the last page of the conflict list.
	took time.Duration
}

// undoPatience allows a rollback a millisecond for each target, on top of the usual.
func (d *drill) undoPatience() time.Duration {
	return patience + time.Duration(d.BadChanges)*time.Millisecond
}

// rollBack undoes the bad job or, if of is not nil, that rollback. It returns with the whole conflict list.
func (d *drill) rollBack(ctx context.Context, of *undo) (*undo, error) {
	ctx, cancel := context.WithTimeout(ctx, d.undoPatience())
	defer cancel()
	u := &undo{Rollback: check.Rollback{Actor: badJob, StartedBy: operator, Acknowledged: d.log.Acknowledged()}}
	selector := &recantpb.Selector{Actors: []string{d.names.actors[badJob]}, Run: d.mix.badRun}
	if of != nil {
		u.Undoes, selector = of.number, &recantpb.Selector{Rollback: of.id}
	}
	began := time.Now()
	u.Sent = d.log.Now()
	status, err := d.cluster.operator.CreateRollback(ctx, &recantpb.CreateRollbackRequest{Select: selector, Reason: "drill"})
	if err != nil {
		return nil, fmt.Errorf("starting a rollback: %w", err)
	}
	u.id = status.Id
	// The client's WaitRollback asks less and less often, which would add to the time measured.
	for status.State == recantpb.RollbackState_ROLLBACK_STATE_PLANNING || status.State == recantpb.RollbackState_ROLLBACK_STATE_RUNNING {
		if err := sleep(ctx, statusEvery); err != nil {
			return nil, fmt.Errorf("rollback %s had done %d of %d shards: %w", u.id, status.ShardsDone, status.Shards, err)
		}
		if status, err = d.cluster.operator.Rollback(ctx, u.id); err != nil {
			return nil, fmt.Errorf("following rollback %s: %w", u.id, err)
		}
	}
	if status.State != recantpb.RollbackState_ROLLBACK_STATE_COMPLETE {
		return nil, fmt.Errorf("rollback %s stopped in the state %v", u.id, status.State)
	}
	u.Done, u.Cut, u.AtCompletion = d.log.Now(), check.Version(status.Cut), countsOf(status)
	if err := d.listConflicts(ctx, u); err != nil {
		return nil, err
	}
	u.took = time.Since(began)
	if u.number = d.log.AddRollback(&u.Rollback); u.number != d.names.rollbackNumber(u.id) {
		return nil, fmt.Errorf("wrong answer: before rollback %s, an audit showed a rollback that the drill did not start", u.id)
	}
	return u, nil
}

func countsOf(status *recantpb.Rollback) check.Counts {
	c := status.Counts
	return check.Counts{
		Targets: int(c.GetTargets()), AfterCut: int(c.GetAfterCut()), Keys: int(c.GetKeys()),
		Reverted: int(c.GetReverted()), Conflict: int(c.GetConflict()), AlreadyUndone: int(c.GetAlreadyUndone()),
		Derived: int(c.GetDerived()), Open: int(c.GetOpen()), Resolved: int(c.GetResolved()),
	}
}

func (d *drill) listConflicts(ctx context.Context, u *undo) error {
	list := check.ConflictList{Acknowledged: d.log.Acknowledged()}
	request := &recantpb.ListConflictsRequest{Id: u.id, Limit: recantpb.MaxPageRows}
	for more := true; more; more = request.Cursor != "" {
		page, err := d.cluster.operator.ConflictsPage(ctx, request)
		if err != nil {
			return fmt.Errorf("listing the conflicts of rollback %s: %w", u.id, err)
		}
		if request.Cursor == "" {
			list.AsOf = check.Version(page.AsOf)
		}
		request.Cursor = page.Cursor
		for _, c := range page.Conflicts {
			entry := check.Conflict{
				Derived:  c.Kind == recantpb.ConflictKind_CONFLICT_KIND_DERIVED,
				Resolved: c.State != recantpb.ConflictState_CONFLICT_STATE_OPEN,
			}
			if entry.Key, err = d.names.keyNumber(c.Key); err != nil {
				return err
			}
			if entry.Because, err = d.names.ref(c.Because); err != nil {
				return err
			}
			list.Conflicts = append(list.Conflicts, entry)
		}
	}
	u.Lists = append(u.Lists, list)
	return nil
}

var outcomes = map[recantpb.Outcome]check.Outcome{
	recantpb.Outcome_OUTCOME_REVERTED:       check.Reverted,
	recantpb.Outcome_OUTCOME_CONFLICT:       check.Conflicted,
	recantpb.Outcome_OUTCOME_ALREADY_UNDONE: check.AlreadyUndone,
}

// readReport fetches a rollback's outcomes, conflicts and counts, once all writing has stopped.
func (d *drill) readReport(ctx context.Context, u *undo) error {
	ctx, cancel := context.WithTimeout(ctx, d.undoPatience())
	defer cancel()
	request := &recantpb.ListRollbackKeysRequest{Id: u.id, Limit: recantpb.MaxPageRows}
	for entry, err := range d.cluster.operator.RollbackKeys(ctx, request) {
		if err != nil {
			return fmt.Errorf("listing the keys of rollback %s: %w", u.id, err)
		}
		k, err := d.names.keyNumber(entry.Key)
		if err != nil {
			return err
		}
		u.Outcomes = append(u.Outcomes, check.KeyOutcome{Key: k, Outcome: outcomes[entry.Outcome]})
	}
	if err := d.listConflicts(ctx, u); err != nil {
		return err
	}
	status, err := d.cluster.operator.Rollback(ctx, u.id)
	if err != nil {
		return fmt.Errorf("reading the status of rollback %s: %w", u.id, err)
	}
	u.AtRest = countsOf(status)
	return nil
}
