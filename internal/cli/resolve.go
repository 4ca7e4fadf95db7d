package cli

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/apijson"
	"github.com/harbor-mutual/recant/recantpb"
)

// resolveOptions holds the flags of `conflicts resolve`: those for one key, and those for a job.
type resolveOptions struct {
	one            recantpb.ResolveRequest
	value          string
	bulk           recantpb.CreateResolutionRequest
	all            bool
	noWait         *bool
	idempotencyKey string
}

func (a *app) resolveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "resolve ID [KEY]", Short: "Settle one conflict, or all that pass a filter", Args: takes(1, 2),
		Long: `Settle one conflict, or all the open ones that pass a filter.

  keep     leave the current value
  restore  bring back the value from before the bad change, and lose the edits since
  merge    put back only the fields that the bad change altered
  set      write the value given (one key only)

A merge keeps whatever the later edits computed from the bad value, so look at their actors and
fields first: "conflicts groups --by actors,fields" counts them, and "conflicts show" has one key's.

One key needs --if-version. A job needs --as-of, the moment that you reviewed, and skips the keys that
have changed since. "conflicts show" and --dry-run print the command to run.`,
		Example: `  recant conflicts resolve ID policy/2 --action merge --if-version 18f9c2a4d1e07b35
  recant conflicts resolve ID --action merge --mergeable --dry-run
  recant conflicts resolve ID --action merge --actor billing --match only --dry-run
  recant conflicts resolve ID --action keep --all --as-of 18f9c2a4d1e07b35 --reason "checked by hand"`,
	}
	o, flags := &resolveOptions{}, cmd.Flags()
	enumFlag(flags, &o.one.Action, "action", "the `action`: keep, restore, merge or set")
	flags.Func("if-version", "the key's `version` that you looked at", func(text string) error {
		version, err := client.ParseVersion(text)
		o.one.IfVersion = uint64(version)
		return err
	})
	flags.StringVar(&o.value, "value", "", "the `JSON` to set, or - for standard input")
	flags.StringVar(&o.one.Reason, "reason", "", "`text` that says why, kept in history")
	flags.StringVar(&o.idempotencyKey, "idempotency-key", "", "a `name` that makes this command safe to repeat")
	o.bulk.Filter, o.noWait = conflictFilterFlags(cmd), noWaitFlag(cmd)
	flags.BoolVar(&o.all, "all", false, "every open conflict, with no filter")
	flags.BoolVar(&o.bulk.DryRun, "dry-run", false, "count what a job would do, and change no record")
	boundFlag(flags, &o.bulk.AsOf, "as-of", "the `time` or version at which you reviewed the conflicts")
	return a.calling(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		if args[0] == lastID {
			return recantpb.Invalidf("to resolve, give the rollback's ID; find it with: recant rollback list")
		}
		ctx = client.WithIdempotencyKey(ctx, o.idempotencyKey)
		if len(args) == 2 {
			return a.resolveOne(ctx, c, o, args[0], args[1])
		}
		return a.resolveAll(ctx, c, o, args[0])
	})
}

func (o *resolveOptions) filtered() bool {
	return !proto.Equal(o.bulk.Filter, &recantpb.ConflictFilter{})
}

func (a *app) resolveOne(ctx context.Context, c *client.Client, o *resolveOptions, id, key string) (err error) {
	switch {
	case o.filtered() || o.all || o.bulk.DryRun || o.bulk.AsOf != 0:
		return recantpb.Invalidf("filters, --all, --as-of and --dry-run are for a job: give them or a key, not both")
	case o.one.IfVersion == 0:
		return recantpb.Invalidf("give --if-version; find it with: recant conflicts show %s %s", shellWord(id), shellWord(key))
	}
	o.one.Id, o.one.Key = id, key
	if o.one.Value, err = a.document(ctx, o.value); err != nil {
		return err
	}
	version, err := c.Resolve(ctx, &o.one)
	if err != nil {
		return err
	}
	return a.result(apijson.ResultOf(key, &recantpb.WriteResult{Version: uint64(version)}), func() { a.printf("%s\n", version) })
}

func (a *app) resolveAll(ctx context.Context, c *client.Client, o *resolveOptions, id string) error {
	switch {
	case o.one.IfVersion != 0 || o.value != "":
		return recantpb.Invalidf("--if-version and --value are for one conflict: give its key")
	case o.filtered() == o.all:
		return recantpb.Invalidf("give one of a key, a filter and --all")
	case o.bulk.AsOf == 0 && !o.bulk.DryRun:
		return recantpb.Invalidf("give --as-of, the moment that you reviewed; add --dry-run to review now")
	}
	o.bulk.Id, o.bulk.Action, o.bulk.Reason = id, o.one.Action, o.one.Reason
	job, err := c.CreateResolution(ctx, &o.bulk)
	if err != nil {
		return err
	}
	return a.followJob(ctx, c, job, !*o.noWait)
}

// followJob prints a resolution's status: as it is, or once the job has ended.
func (a *app) followJob(ctx context.Context, c *client.Client, job *recantpb.Resolution, wait bool) (err error) {
	if id, name := job.Rollback, job.Id; wait {
		job, err = c.WaitResolution(ctx, id, name, func(j *recantpb.Resolution) {
			a.progressf("%s %s %s, %d resolved, %d skipped", j.Id, apijson.Name(j.State), shardsBar(j.ShardsDone, j.Shards), j.Counts.GetResolved(), j.Counts.GetSkipped())
		})
		if err != nil {
			a.notef("The job goes on. Follow it with: recant conflicts job %s %s --wait", shellWord(id), shellWord(name))
			return err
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
	counts, resolved := j.Counts, "Resolved"
	if j.DryRun {
		resolved = "Would resolve"
	}
	a.printTable([][]string{
		{"Resolution", j.Id}, {"State", apijson.Name(j.State)}, {"Action", apijson.Name(j.Action)}, {"Filter", filterWords(j.Filter)},
		{"As of", versionText(j.AsOf) + " (" + timeText(j.AsOf) + ")"}, {"Started by", j.StartedBy},
		{resolved, counted(counts.GetResolved(), "key")},
		{"Skipped", fmt.Sprintf("%d changed since, %d not mergeable", counts.GetChanged(), counts.GetNotMergeable())},
	})
	names := shellWord(j.Rollback) + " " + shellWord(j.Id)
	if counts.GetSkipped() > 0 {
		a.notef("List the skipped keys with: recant conflicts skipped %s", names)
	}
	switch {
	case j.State == recantpb.RollbackState_ROLLBACK_STATE_PLANNING, j.State == recantpb.RollbackState_ROLLBACK_STATE_RUNNING:
		a.notef("Follow it with: recant conflicts job %s --wait", names)
	case j.State == recantpb.RollbackState_ROLLBACK_STATE_PLANNED:
		words := filterWords(j.Filter)
		if j.Reason != "" {
			words += " --reason " + shellWord(j.Reason)
		}
		a.notef("No record has changed. Run it with: recant conflicts resolve %s --action %s %s --as-of %s",
			shellWord(j.Rollback), apijson.Name(j.Action), words, versionText(j.AsOf))
	case !j.DryRun && counts.GetResolved() > 0:
		a.notef("To undo it: recant rollback start --run %s", shellWord(j.Id))
	}
}

// conflictFilterFlags adds the flags that pick conflicts.
func conflictFilterFlags(cmd *cobra.Command) *recantpb.ConflictFilter {
	f, flags := &recantpb.ConflictFilter{}, cmd.Flags()
	enumFlag(flags, &f.Kind, "kind", "only this `kind`: edited or derived")
	enumFlag(flags, &f.State, "state", "only this `state`: open or resolved")
	narrowingFlag(flags, func(v string) { f.Prefix = v }, "prefix", "only keys that begin with this `text`")
	narrowingFlag(flags, func(v string) { f.Actors = append(f.Actors, v) }, "actor", "only keys with a later change by this `actor` (repeatable)")
	narrowingFlag(flags, func(v string) { f.Fields = append(f.Fields, v) }, "field", "only keys with a later change to this `field`, such as billing.tax (repeatable)")
	enumFlag(flags, &f.Match, "match", "`how` --actor and --field apply: a key has any of them (the default), only those, or exact")
	flags.BoolFunc("mergeable", "only keys that can be merged; =false for those that cannot", func(text string) error {
		mergeable, err := strconv.ParseBool(text)
		f.Mergeable = &mergeable
		return err
	})
	return f
}

// filterWords returns the flags that give a filter.
func filterWords(f *recantpb.ConflictFilter) string {
	var words []string
	add := func(flag string, values ...string) {
		for _, value := range values {
			if value != "" {
				words = append(words, "--"+flag, shellWord(value))
			}
		}
	}
	add("kind", apijson.Name(f.GetKind()))
	add("state", apijson.Name(f.GetState()))
	add("prefix", f.GetPrefix())
	add("actor", f.GetActors()...)
	add("field", f.GetFields()...)
	add("match", apijson.Name(f.GetMatch()))
	if f != nil && f.Mergeable != nil {
		words = append(words, fmt.Sprint("--mergeable=", f.GetMergeable()))
	}
	if len(words) == 0 {
		return "--all"
	}
	return strings.Join(words, " ")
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
	return a.calling(cmd, func(ctx context.Context, c *client.Client, args []string) error {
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
					fmt.Sprint(resolved), fmt.Sprint(j.Counts.GetSkipped()), filterWords(j.Filter), j.Reason,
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
