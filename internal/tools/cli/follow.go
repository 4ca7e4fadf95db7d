package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/recantpb"
)

const progressBarChars = 20

// follow prints a rollback's status: as it is, or once the rollback has come to rest.
func (a *app) follow(ctx context.Context, c *client.Client, status *recantpb.Rollback, wait bool) error {
	return a.followWith(ctx, c, status, wait, func(r *recantpb.Rollback) {
		a.printStatus(r)
		a.noteNextSteps(r)
	})
}

func (a *app) followWith(ctx context.Context, c *client.Client, status *recantpb.Rollback, wait bool, show func(*recantpb.Rollback)) (err error) {
	if id := status.Id; wait {
		a.showProgress(status)
		if status, err = c.WaitRollback(ctx, id, a.showProgress); err != nil {
			a.notef("The rollback goes on. Follow it with: %s", a.nextCommand("rollback status", []string{id}, "--wait"))
			return a.waitFailed("rollback", id, err)
		}
	}
	if err := a.result(status, func() { show(status) }); err != nil {
		return err
	}
	switch {
	case status.Behind && status.State == recantpb.RollbackState_ROLLBACK_STATE_COMPLETE:
		return fmt.Errorf("the counts of rollback %s are only as of %s; add --wait for those of the present", status.Id, timeText(status.TracedTo))
	case !wait:
	case status.State == recantpb.RollbackState_ROLLBACK_STATE_PAUSED, status.State == recantpb.RollbackState_ROLLBACK_STATE_CANCELLED:
		return fmt.Errorf("rollback %s was %s before it was complete", status.Id, apijson.Name(status.State))
	case status.State == recantpb.RollbackState_ROLLBACK_STATE_COMPLETE && status.Counts.GetOpen() > 0:
		return exitStatus(exitConflicts)
	case status.State == recantpb.RollbackState_ROLLBACK_STATE_COMPLETE && status.Counts == nil: // the token sees only its part of the list
		for _, err := range c.Conflicts(ctx, &recantpb.ListConflictsRequest{Id: status.Id, State: recantpb.ConflictState_CONFLICT_STATE_OPEN}) {
			return cmp.Or[error](err, exitStatus(exitConflicts))
		}
	}
	return nil
}

func shardsBar(done, shards uint32) string {
	filled := int(progressBarChars * min(done, shards) / max(shards, 1))
	return fmt.Sprintf("[%s%s] %d/%d shards", strings.Repeat("#", filled), strings.Repeat(".", progressBarChars-filled), done, shards)
}

func (a *app) showProgress(r *recantpb.Rollback) {
	var left string
	if n := r.Counts; n != nil {
		left = fmt.Sprintf(", %d reverted, %d conflicts", n.Reverted, n.Conflict+n.Derived)
	}
	if r.Deciding != nil {
		left += "; deciding: " + decidingText(r.Deciding)
	}
	if r.Tracing != nil {
		left += "; tracing: " + tracingText(r.Tracing)
	}
	a.progressf("%s %s %s%s", r.Id, apijson.Name(r.State), shardsBar(r.ShardsDone, r.Shards), left)
}

func decidingText(p *recantpb.DecidingProgress) string {
	text := counted(p.GetTargetsLeft(), "target") + " left"
	if p.GetSecondsLeft() > 0 {
		text += fmt.Sprintf(", in about %d s", p.GetSecondsLeft())
	}
	return text
}

func tracingText(p *recantpb.TraceProgress) string {
	switch {
	case p.GetChangesFound() > 0:
		return counted(p.GetChangesFound(), "change") + " found so far"
	case p.GetSecondsLeft() > 0:
		return fmt.Sprintf("about %s left, in %d s", counted(p.GetChangesLeft(), "change"), p.GetSecondsLeft())
	default:
		return fmt.Sprintf("about %s left", counted(p.GetChangesLeft(), "change"))
	}
}

func isPlan(r *recantpb.Rollback) bool {
	return r.State == recantpb.RollbackState_ROLLBACK_STATE_PLANNING || r.State == recantpb.RollbackState_ROLLBACK_STATE_PLANNED
}

func isAbandonedPlan(r *recantpb.Rollback) bool {
	return r.State == recantpb.RollbackState_ROLLBACK_STATE_CANCELLED && r.StartedBy == ""
}

// starter returns "" for a plan, whose started_by is only its planner.
func starter(r *recantpb.Rollback) string {
	if isPlan(r) {
		return ""
	}
	return r.StartedBy
}

func undoneKeys(r *recantpb.Rollback) (keys uint64) {
	for _, undoer := range r.UndoneBy {
		keys += undoer.Count
	}
	return keys
}

func (a *app) printStatus(r *recantpb.Rollback) {
	counts, state, reverted, deleted, undone := r.Counts, apijson.Name(r.State), "Reverted", "Deleted", ""
	switch {
	case isAbandonedPlan(r):
		state += " before it started"
	case r.ShardsDone < r.Shards:
		state += fmt.Sprintf(" (%d of %d shards done)", r.ShardsDone, r.Shards)
	}
	if isPlan(r) {
		reverted, deleted = "Would revert", "Would delete"
	}
	if keys := undoneKeys(r); keys > 0 {
		undone = fmt.Sprintf(", %d of them undone since", keys)
	}
	rows := [][]string{{"Rollback", r.Id}, {"State", state}, {"Select", selectorText(r.Select)}}
	add := func(show bool, label, format string, args ...any) {
		if show {
			rows = append(rows, []string{label, fmt.Sprintf(format, args...)})
		}
	}
	add(starter(r) != "", "Started by", "%s", r.StartedBy)
	add(r.PlannedBy != "" && r.PlannedBy != starter(r), "Planned by", "%s", r.PlannedBy)
	add(r.Units.GetLinking() && r.Units.ChangesFound == 0, "Transactions", "being found")
	add(r.Units.GetChangesFound() > 0, "Transactions", "being linked: %d of %s so far", r.Units.GetChangesLinked(), counted(r.Units.GetChangesFound(), "change"))
	add(r.Deciding != nil, "Deciding", "%s", decidingText(r.Deciding))
	add(r.Tracing != nil, "Tracing", "%s", tracingText(r.Tracing))
	add(r.Reason != "", "Reason", "%s", r.Reason)
	add(r.Mark && r.State != recantpb.RollbackState_ROLLBACK_STATE_COMPLETE && r.State != recantpb.RollbackState_ROLLBACK_STATE_CANCELLED,
		"Marks", "on every damaged record, until it is reverted or this is cancelled")
	add(r.SuspendActor, "Suspension", "made when this was created; \"recant actor list\" shows whether it still holds")
	if !isAbandonedPlan(r) && counts != nil {
		decided := r.State == recantpb.RollbackState_ROLLBACK_STATE_COMPLETE || r.State == recantpb.RollbackState_ROLLBACK_STATE_PLANNED || r.ShardsDone == r.Shards
		add(decided, "Targets", "%s to %s, up to %s", counted(counts.GetTargets(), "change"), counted(counts.GetKeys(), "key"), timeText(r.Cut))
		add(!decided, "Targets", "%s found, up to %s; only %s decided, and the others not undone", counted(counts.GetTargets(), "change"), timeText(r.Cut), counted(counts.GetKeys(), "key"))
		add(counts.GetAfterCut() > 0, "After that", "%s, not undone by this rollback", counted(counts.GetAfterCut(), "matching change"))
		add(true, reverted, "%s%s", counted(counts.GetReverted(), "key"), undone)
		add(counts.GetDeleted() > 0, deleted, "%s among those, which did not exist before the targets", counted(counts.GetDeleted(), "record"))
		add(counts.Deleted == nil && isPlan(r), deleted, "any record that the targets created; a new plan counts those")
		add(counts.GetAlreadyUndone() > 0, "Already undone", "%s", counted(counts.GetAlreadyUndone(), "key"))
		add(r.Units.GetCount() > 0, "Transactions", "%d, in %s", r.Units.GetTransactions(), counted(r.Units.GetCount(), "unit"))
		add(true, "Conflicts", "%d edited since%s, %d derived from bad values; %d open", counts.GetConflict()-counts.GetLinked(), linkedText(counts.GetLinked()), counts.GetDerived(), counts.GetOpen())
	}
	a.printTable(rows)
	for _, warning := range r.Warnings {
		a.printf("Warning: %s\n", warning)
	}
}

// linkedText is a clause for a list of counts.
func linkedText(keys uint64) string {
	if keys == 0 {
		return ""
	}
	return fmt.Sprintf(", %d linked by a transaction", keys)
}

func (a *app) noteNextSteps(r *recantpb.Rollback) {
	id := []string{r.Id}
	if r.Counts.GetOpen() > 0 {
		a.notef("Review the conflicts with: %s", a.nextCommand("conflicts groups", id))
		if undoneKeys(r) > 0 {
			a.notef("This rollback was undone. To close its conflicts, begin with: %s", a.nextCommand("conflicts resolve", id, "--action", "keep", "--all", "--dry-run"))
		}
	}
	switch r.State {
	case recantpb.RollbackState_ROLLBACK_STATE_PLANNED:
		a.notef("No record has changed. Run the plan with: %s", a.nextCommand("rollback start", id))
	case recantpb.RollbackState_ROLLBACK_STATE_PLANNING, recantpb.RollbackState_ROLLBACK_STATE_RUNNING:
		a.notef("Follow it with: %s", a.nextCommand("rollback status", id, "--wait"))
	case recantpb.RollbackState_ROLLBACK_STATE_PAUSED:
		a.notef("Continue it with: %s", a.nextCommand("rollback resume", id))
	}
}
