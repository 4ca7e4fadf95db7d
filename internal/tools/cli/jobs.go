package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/internal/base/shell"
	"github.com/harbor-mutual/recant/internal/readable"
	"github.com/harbor-mutual/recant/recantpb"
)

// followJob prints a resolution's status: as it is, or once the job has ended.
func (a *app) followJob(ctx context.Context, c *client.Client, job *recantpb.Resolution, wait bool) (err error) {
	if id, name := job.Rollback, job.Id; wait {
		job, err = c.WaitResolution(ctx, id, name, func(j *recantpb.Resolution) {
			a.progressf("%s %s %s, %d resolved, %d skipped", j.Id, apijson.Name(j.State), shardsBar(j.ShardsDone, j.Shards), j.Counts.GetResolved(), j.Counts.GetSkipped())
		})
		if err != nil {
			a.notef("The job goes on. Follow it with: %s", a.nextCommand("conflicts job", []string{id, name}, "--wait"))
			return a.waitFailed("resolution", name, err)
		}
	}
	if err := a.result(job, func() { a.printJob(job) }); err != nil {
		return err
	}
	if wait && job.State == recantpb.RollbackState_ROLLBACK_STATE_CANCELLED {
		return fmt.Errorf("resolution %s was cancelled before it was complete", job.Id)
	}
	return nil
}

func (a *app) printJob(j *recantpb.Resolution) {
	counts, resolved, deleted, erased := j.Counts, "Resolved", "Deleted", "Erased"
	if j.DryRun {
		resolved, deleted, erased = "Would resolve", "Would delete", "Would erase"
	}
	rows := [][]string{
		{"Resolution", j.Id}, {"State", apijson.Name(j.State)}, {"Action", apijson.Name(j.Action)}, {"Filter", shell.Join(filterWords(j.Filter)...)},
		{"As of", readable.Version(j.AsOf) + " (" + timeText(j.AsOf) + ")"}, {"Started by", j.StartedBy},
		{resolved, counted(counts.GetResolved(), "key")},
		{"Skipped", fmt.Sprintf("%d changed since, %d not mergeable%s", counts.GetChanged(), counts.GetNotMergeable(), linkedText(counts.GetLinked()))},
	}
	if j.Action == client.Restore || j.Deleted > 0 {
		rows = append(rows, []string{deleted, counted(j.Deleted, "record")})
	}
	if j.Action == client.Restore {
		rows = append(rows, []string{erased + " changes by", allCountsText(j.LostActors)}, []string{erased + " changes to", allCountsText(j.LostFields)})
	}
	a.printTable(rows)
	if j.DryRun && !j.Alone && j.Filter.SizeVT() > 0 {
		a.notef("The counts include any records that transactions link to those that pass the filter.")
	}
	names := []string{j.Rollback, j.Id}
	if counts.GetSkipped() > 0 {
		a.notef("List the skipped keys with: %s", a.nextCommand("conflicts skipped", names))
	}
	switch {
	case j.State == recantpb.RollbackState_ROLLBACK_STATE_PLANNING, j.State == recantpb.RollbackState_ROLLBACK_STATE_RUNNING:
		a.notef("Follow it with: %s", a.nextCommand("conflicts job", names, "--wait"))
	case j.State == recantpb.RollbackState_ROLLBACK_STATE_PLANNED:
		flags := append([]string{"--action", apijson.Name(j.Action)}, filterWords(j.Filter)...)
		if j.Alone {
			flags = append(flags, "--alone")
		}
		if j.Reason != "" {
			flags = append(flags, flagWords("--reason", j.Reason)...)
		}
		flags = append(flags, "--as-of", readable.Version(j.AsOf))
		a.notef("No record has changed. Run it with: %s", a.nextCommand("conflicts resolve", []string{j.Rollback}, flags...))
	case !j.DryRun && counts.GetResolved() > 0:
		a.notef("To undo it: %s", a.nextCommand("rollback start", nil, "--run", j.Id))
	}
}

func (a *app) jobCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "job ID|last JOB", Short: "Show a bulk resolution's state and counts", Args: takes(2, 2),
		Example: "  recant conflicts job last rs-4exce5ckjeg2 --wait",
	}
	wait := cmd.Flags().Bool("wait", false, "wait until it has ended")
	return a.aboutRollback(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		job, err := c.Resolution(ctx, args[0], args[1])
		if err != nil {
			return err
		}
		return a.followJob(ctx, c, job, *wait)
	})
}

func (a *app) cancelJobCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "cancel ID JOB", Short: "End a bulk resolution; the resolves made so far stay", Args: takes(2, 2),
		Example: "  recant conflicts cancel ID rs-4exce5ckjeg2",
	}
	return a.changing(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		job, err := c.CancelResolution(ctx, args[0], args[1])
		if err != nil {
			return err
		}
		return a.followJob(ctx, c, job, false)
	})
}

func (a *app) jobsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "jobs ID|last", Short: "List a rollback's bulk resolutions", Args: takes(1, 1), Example: "  recant conflicts jobs last"}
	options := listFlags(cmd)
	return a.aboutRollback(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		return printList(a, options, list[*recantpb.Resolution]{
			name: "resolutions",
			fetch: func(cursor string, limit uint32) (page[*recantpb.Resolution], error) {
				reply, err := c.Service().ListResolutions(ctx, &recantpb.ListResolutionsRequest{Id: args[0], Cursor: cursor, Limit: limit})
				return page[*recantpb.Resolution]{rows: reply.GetResolutions(), cursor: reply.GetCursor()}, err
			},
			columns: []string{"id", "state", "action", "as_of", "started_by", "resolved", "skipped", "filter", "reason"},
			cells: func(j *recantpb.Resolution) []string {
				action, resolved := apijson.Name(j.Action), j.Counts.GetResolved()
				if j.DryRun {
					action, resolved = action+" (dry run)", 0
				}
				return []string{
					j.Id, apijson.Name(j.State), action, timeText(j.AsOf), j.StartedBy,
					fmt.Sprint(resolved), fmt.Sprint(j.Counts.GetSkipped()), shell.Join(filterWords(j.Filter)...), j.Reason,
				}
			},
		})
	})
}

func (a *app) skippedCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "skipped ID|last JOB", Short: "List the keys that a bulk resolution left alone, and why", Args: takes(2, 2),
		Example: "  recant conflicts skipped last rs-4exce5ckjeg2 --format csv",
	}
	options := listFlags(cmd)
	return a.aboutRollback(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		return printList(a, options, list[*recantpb.Skip]{
			name: "skipped",
			fetch: func(cursor string, limit uint32) (page[*recantpb.Skip], error) {
				reply, err := c.Service().ListSkips(ctx, &recantpb.ListSkipsRequest{Id: args[0], Job: args[1], Cursor: cursor, Limit: limit})
				return page[*recantpb.Skip]{rows: reply.GetSkipped(), cursor: reply.GetCursor()}, err
			},
			columns: []string{"key", "reason"},
			cells:   func(s *recantpb.Skip) []string { return []string{s.Key, apijson.Name(s.Reason)} },
		})
	})
}
