package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/recantpb"
)

// lastID stands for the newest rollback. Only commands that change nothing take it, since someone
// else may create a rollback at any moment.
const lastID = "last"

const selectorHelp = `A change is a target if it matches every filter given, or is listed with --change. A filter must be
bounded by --run or --from, or say --all-time. To undo a rollback, use --rollback ID.
A transaction is undone whole or not at all, so selecting one of its changes selects them all.

To put records back as they were at a time, use --from with --reverts include, which undoes the
rollbacks since then too. A filter with no --actor, --via or --run needs --reverts if there are any.`

func (a *app) rollbackCommand() *cobra.Command {
	return parent("rollback", "Undo a chosen set of changes",
		a.planCommand(), a.previewCommand(), a.startCommand(), a.rollbackStatusCommand(), a.rollbackListCommand(), a.rollbackKeysCommand(),
		a.controlCommand(recantpb.RollbackAction_ROLLBACK_ACTION_PAUSE, "Stop a rollback's reverts until it is resumed"),
		a.controlCommand(recantpb.RollbackAction_ROLLBACK_ACTION_RESUME, "Continue a paused rollback"),
		a.controlCommand(recantpb.RollbackAction_ROLLBACK_ACTION_CANCEL, "End a rollback; the reverts made so far stay"),
		a.secondOperatorCommand(),
	)
}

// creationFlags adds the flags that describe a new rollback.
func creationFlags(cmd *cobra.Command) *recantpb.CreateRollbackRequest {
	s, flags := &recantpb.Selector{}, cmd.Flags()
	req := &recantpb.CreateRollbackRequest{Select: s}
	filterFlags(flags, s)
	flags.BoolVar(&s.AllTime, "all-time", false, "select from the whole of history")
	enumFlag(flags, &s.Reverts, "reverts", "the filter's `choice` for other rollbacks' reverts: include or skip")
	refsFlag(flags, &s.Changes, "change", "exactly this change, as `KEY@VERSION` (repeatable)")
	reasonFlag(flags, &req.Reason)
	flags.BoolVar(&req.SuspendActor, "suspend-actor", false, "first make every shard refuse the actor's writes")
	flags.BoolVar(&req.SplitLargeUnits, "split-large-units", false, "undo key by key the transactions that share keys and are too many to undo as one")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if s.AllTime {
			return nil
		}
		return cmp.Or(refuseBareYear(flags, "from"), refuseBareYear(flags, "to"))
	}
	return req
}

func noWaitFlag(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool("no-wait", false, "return at once, and leave the work to go on")
}

func (a *app) planCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "plan", Short: "Preview a rollback, and change no record", Args: takes(0, 0),
		Long: "Preview a rollback, and change no record. Starting the plan later keeps its targets.\n\n" + selectorHelp,
		Example: `  recant rollback plan --actor rate-fix-7 --from 2027-03-09T02:00:00Z --reason "wrong rate table"
  recant conflicts list last`,
	}
	plan, noWait := creationFlags(cmd), noWaitFlag(cmd)
	plan.DryRun = true
	cmd.Flags().BoolVar(&plan.Mark, "mark", false, "give every damaged record open_conflicts, until it is reverted or the plan is cancelled")
	return a.changing(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		status, err := c.CreateRollback(ctx, plan)
		if err != nil {
			return err
		}
		if *noWait {
			return a.follow(ctx, c, status, false)
		}
		return a.followPlan(ctx, c, status)
	})
}

func (a *app) startCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "start [ID]", Short: "Run a planned rollback, or select changes and undo them", Args: takes(0, 1),
		Long: `Run a planned rollback, or select changes and undo them, and wait until it is complete. The cluster
does the work, so it goes on if this command is interrupted. Running it again undoes nothing twice.

` + selectorHelp + `

The exit code is 3 if conflicts are left to review.`,
		Example: `  recant rollback start --actor rate-fix-7 --all-time --suspend-actor --reason "wrong rate table"
  recant rollback start ID
  recant rollback start --rollback ID --reason "undo the undo"`,
	}
	fresh, noWait := creationFlags(cmd), noWaitFlag(cmd)
	return a.changing(cmd, func(ctx context.Context, c *client.Client, args []string) (err error) {
		var status *recantpb.Rollback
		switch {
		case len(args) == 0:
			status, err = c.CreateRollback(ctx, fresh)
		case !proto.Equal(fresh, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{}}):
			err = recantpb.Invalidf("a plan runs as it was reviewed: give its ID or the flags for a new rollback, not both")
		default:
			status, err = control(ctx, c, args[0], recantpb.RollbackAction_ROLLBACK_ACTION_START)
		}
		if err != nil {
			return err
		}
		return a.follow(ctx, c, status, !*noWait)
	})
}

func (a *app) controlCommand(action recantpb.RollbackAction, short string) *cobra.Command {
	verb := apijson.Name(action)
	cmd := &cobra.Command{Use: verb + " ID", Short: short, Args: takes(1, 1), Example: "  recant rollback " + verb + " ID"}
	noWait := new(true)
	if action == recantpb.RollbackAction_ROLLBACK_ACTION_RESUME {
		noWait = noWaitFlag(cmd)
	}
	return a.changing(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		status, err := control(ctx, c, args[0], action)
		if err != nil {
			return err
		}
		return a.follow(ctx, c, status, !*noWait)
	})
}

func control(ctx context.Context, c *client.Client, id string, action recantpb.RollbackAction) (*recantpb.Rollback, error) {
	if id == lastID {
		return nil, recantpb.Invalidf("to %s a rollback, give its ID; find it with: recant rollback list", apijson.Name(action))
	}
	return c.ControlRollback(ctx, id, action)
}

// aboutRollback is calling for a command whose first argument is a rollback's ID, or "last".
func (a *app) aboutRollback(cmd *cobra.Command, fn clientFunc) *cobra.Command {
	return a.calling(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		if args[0] != lastID {
			return fn(ctx, c, args)
		}
		newest, err := c.Service().ListRollbacks(ctx, &recantpb.ListRollbacksRequest{Limit: 1})
		if err != nil {
			return err
		}
		if len(newest.Rollbacks) == 0 {
			return recantpb.Errorf(client.CodeNotFound, "there has been no rollback")
		}
		return fn(ctx, c, slices.Concat([]string{newest.Rollbacks[0].Id}, args[1:]))
	})
}

func (a *app) rollbackStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "status ID|last", Short: "Show a rollback's state and counts", Args: takes(1, 1),
		Example: "  recant rollback status last --wait",
	}
	wait := cmd.Flags().Bool("wait", false, "wait until it is no longer planning or running; exit with 3 if it leaves conflicts")
	return a.aboutRollback(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		status, err := c.Rollback(ctx, args[0])
		if err != nil {
			return err
		}
		return a.follow(ctx, c, status, *wait)
	})
}

func (a *app) rollbackListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the rollbacks", Args: takes(0, 0), Example: "  recant rollback list"}
	options := listFlags(cmd)
	return a.calling(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		return printList(a, options, list[*recantpb.Rollback]{
			name: "rollbacks",
			fetch: func(cursor string, limit uint32) (page[*recantpb.Rollback], error) {
				reply, err := c.Service().ListRollbacks(ctx, &recantpb.ListRollbacksRequest{Cursor: cursor, Limit: limit})
				return page[*recantpb.Rollback]{rows: reply.GetRollbacks(), cursor: reply.GetCursor()}, err
			},
			columns: []string{"id", "state", "cut", "started_by", "reverted", "open", "select", "reason"},
			cells:   rollbackCells,
		})
	})
}

func rollbackCells(r *recantpb.Rollback) []string {
	state := apijson.Name(r.State)
	if keys := undoneKeys(r); keys > 0 {
		state += map[bool]string{true: ", undone", false: ", partly undone"}[keys >= r.Counts.GetReverted()]
	}
	var reverted, open string
	if r.Counts != nil {
		reverted, open = strconv.FormatUint(r.Counts.Reverted, 10), strconv.FormatUint(r.Counts.Open, 10)
	}
	if r.Behind { // its count may be far too low
		open = "unknown"
	}
	return []string{r.Id, state, timeText(r.Cut), starter(r), reverted, open, selectorText(r.Select), r.Reason}
}

func (a *app) rollbackKeysCommand() *cobra.Command {
	var req recantpb.ListRollbackKeysRequest
	cmd := &cobra.Command{
		Use: "keys ID|last", Short: "List a rollback's targeted keys with their outcomes", Args: takes(1, 1),
		Example: "  recant rollback keys last --outcome reverted --format csv",
	}
	enumFlag(cmd.Flags(), &req.Outcome, "outcome", "only keys with this `outcome`: reverted, conflict or already_undone")
	cmd.Flags().BoolVar(&req.Deleted, "deleted", false, "only keys whose revert deletes the record")
	options := listFlags(cmd)
	return a.aboutRollback(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		status, err := c.Service().GetRollback(ctx, &recantpb.GetRollbackRequest{Id: args[0]})
		if err != nil {
			return err
		}
		columns := []string{"key", "outcome", "deleted"}
		if status.Counts != nil && status.Counts.GetDeleted() == 0 && status.ShardsDone == status.Shards {
			columns = columns[:2]
		}
		return printList(a, options, list[*recantpb.KeyOutcome]{
			name: "keys",
			fetch: func(cursor string, limit uint32) (page[*recantpb.KeyOutcome], error) {
				req.Id, req.Cursor, req.Limit = args[0], cursor, limit
				reply, err := c.Service().ListRollbackKeys(ctx, &req)
				return page[*recantpb.KeyOutcome]{rows: reply.GetKeys(), cursor: reply.GetCursor()}, err
			},
			columns: columns,
			cells: func(k *recantpb.KeyOutcome) []string {
				return []string{k.Key, apijson.Name(k.Outcome), map[bool]string{true: "deleted"}[k.Deleted]}[:len(columns)]
			},
		})
	})
}

// selectorText describes a selector in a few words.
func selectorText(s *recantpb.Selector) string {
	var parts []string
	add := func(given bool, format string, args ...any) {
		if given {
			parts = append(parts, fmt.Sprintf(format, args...))
		}
	}
	add(len(s.GetActors()) > 0, "actor %s", strings.Join(s.GetActors(), " or "))
	add(s.GetVia() != "", "via %s", s.GetVia())
	add(s.GetRun() != "", "run %s", s.GetRun())
	add(len(s.GetKeys()) > 0, "%s", counted(len(s.GetKeys()), "listed key"))
	add(s.GetPrefix() != "", "prefix %s", s.GetPrefix())
	add(s.GetFrom() != 0, "from %s", timeText(s.GetFrom()))
	add(s.GetTo() != 0, "to %s", timeText(s.GetTo()))
	add(s.GetAllTime(), "all time")
	add(s.GetReverts() != 0, "%s reverts", apijson.Name(s.GetReverts()))
	add(len(s.GetChanges()) > 0, "%s", counted(len(s.GetChanges()), "listed change"))
	add(s.GetRollback() != "", "the reverts of %s", s.GetRollback())
	add(len(s.GetGaps()) > 0, "nothing, and lists what was built on %s", counted(len(s.GetGaps()), "gap"))
	return strings.Join(parts, ", ")
}

func (a *app) secondOperatorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "second-operator [on|off]", Short: "Show or set whether a rollback takes two operators", Args: takes(0, 1),
		Long: `Show or set whether a rollback takes two operators. While this is on, a rollback must begin as a plan,
and someone other than its planner must start it. Each change of the setting is kept in history.`,
		Example: `  recant rollback second-operator on --reason "change policy 12"
  recant history _setting/second_operator`,
	}
	reason := reasonFlag(cmd.Flags(), new(string))
	return a.changing(cmd, func(ctx context.Context, c *client.Client, args []string) (err error) {
		var setting *recantpb.SecondOperator
		switch {
		case len(args) == 0:
			setting, err = c.Service().GetSecondOperator(ctx, &recantpb.GetSecondOperatorRequest{})
		case slices.Contains([]string{"on", "off"}, args[0]):
			setting, err = c.Service().SetSecondOperator(ctx, &recantpb.SetSecondOperatorRequest{Required: args[0] == "on", Reason: *reason})
		default:
			err = recantpb.Invalidf("%.40q is not on or off", args[0])
		}
		if err != nil {
			return err
		}
		return a.result(setting, func() {
			a.printf("%s\n", map[bool]string{true: "on", false: "off"}[setting.Required])
			if setting.Version != 0 {
				a.notef("set by %s at %s", setting.By, timeText(setting.Version))
			}
		})
	})
}
