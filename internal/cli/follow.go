package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/apijson"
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
			a.notef("The rollback goes on. Follow it with: recant rollback status %s --wait", shellWord(id))
			return err
		}
	}
	if err := a.result(status, func() { show(status) }); err != nil {
		return err
	}
	switch {
	case !wait:
	case status.State == recantpb.RollbackState_ROLLBACK_STATE_PAUSED, status.State == recantpb.RollbackState_ROLLBACK_STATE_CANCELLED:
		return fmt.Errorf("rollback %s was %s before it was complete", status.Id, apijson.Name(status.State))
	case status.State == recantpb.RollbackState_ROLLBACK_STATE_COMPLETE && status.Counts.GetOpen() > 0:
		return exitStatus(exitConflicts)
	}
	return nil
}

func shardsBar(done, shards uint32) string {
	filled := int(progressBarChars * min(done, shards) / max(shards, 1))
	return fmt.Sprintf("[%s%s] %d/%d shards", strings.Repeat("#", filled), strings.Repeat(".", progressBarChars-filled), done, shards)
}

func (a *app) showProgress(r *recantpb.Rollback) {
	a.progressf("%s %s %s, %d reverted, %d conflicts", r.Id, apijson.Name(r.State), shardsBar(r.ShardsDone, r.Shards),
		r.Counts.GetReverted(), r.Counts.GetConflict()+r.Counts.GetDerived())
}

func (a *app) printStatus(r *recantpb.Rollback) {
	counts, state, reverted := r.Counts, apijson.Name(r.State), "Reverted"
	if r.ShardsDone < r.Shards {
		state += fmt.Sprintf(" (%d of %d shards done)", r.ShardsDone, r.Shards)
	}
	if r.State == recantpb.RollbackState_ROLLBACK_STATE_PLANNING || r.State == recantpb.RollbackState_ROLLBACK_STATE_PLANNED {
		reverted = "Would revert"
	}
	rows := [][]string{{"Rollback", r.Id}, {"State", state}, {"Select", selectorText(r.Select)}, {"Started by", r.StartedBy}}
	add := func(show bool, label, format string, args ...any) {
		if show {
			rows = append(rows, []string{label, fmt.Sprintf(format, args...)})
		}
	}
	add(r.PlannedBy != "" && r.PlannedBy != r.StartedBy, "Planned by", "%s", r.PlannedBy)
	add(r.Reason != "", "Reason", "%s", r.Reason)
	add(true, "Targets", "%s to %s, up to %s", counted(counts.GetTargets(), "change"), counted(counts.GetKeys(), "key"), timeText(r.Cut))
	add(counts.GetAfterCut() > 0, "After that", "%s, not undone by this rollback", counted(counts.GetAfterCut(), "matching change"))
	add(true, reverted, "%s", counted(counts.GetReverted(), "key"))
	add(counts.GetAlreadyUndone() > 0, "Already undone", "%s", counted(counts.GetAlreadyUndone(), "key"))
	add(true, "Conflicts", "%d edited since, %d derived from bad values; %d open", counts.GetConflict(), counts.GetDerived(), counts.GetOpen())
	a.printTable(rows)
}

func (a *app) noteNextSteps(r *recantpb.Rollback) {
	id := shellWord(r.Id)
	if r.Counts.GetOpen() > 0 {
		a.notef("Review the conflicts with: recant conflicts groups %s", id)
	}
	switch r.State {
	case recantpb.RollbackState_ROLLBACK_STATE_PLANNED:
		a.notef("No record has changed. Run the plan with: recant rollback start %s", id)
	case recantpb.RollbackState_ROLLBACK_STATE_PLANNING, recantpb.RollbackState_ROLLBACK_STATE_RUNNING:
		a.notef("Follow it with: recant rollback status %s --wait", id)
	case recantpb.RollbackState_ROLLBACK_STATE_PAUSED:
		a.notef("Continue it with: recant rollback resume %s", id)
	}
}
