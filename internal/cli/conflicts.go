package cli

import (
	"context"
	"slices"

	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/apijson"
	"github.com/harbor-mutual/recant/recantpb"
)

func (a *app) conflictsCommand() *cobra.Command {
	return parent("conflicts", "Review and settle the changes that were built on a rollback's targets",
		a.groupsCommand(), a.conflictListCommand(), a.conflictShowCommand(), a.pathCommand(),
		a.resolveCommand(), a.jobsCommand(), a.jobCommand(), a.skippedCommand(), a.cancelJobCommand())
}

func (a *app) conflictListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "list ID|last", Short: "List a rollback's conflicts, in key order", Args: takes(1, 1),
		Long: `List a rollback's conflicts, in key order.

An "edited" key was changed by someone else after a target, so the rollback left it alone. A "derived"
key has a change that was built on a bad value, directly or through other records.`,
		Example: `  recant conflicts list last
  recant conflicts list ID --kind derived --state open --format csv > derived.csv`,
	}
	var asOf uint64
	boundFlag(cmd.Flags(), &asOf, "as-of", "the conflicts as they were at this `time` or version")
	filter, options := conflictFilterFlags(cmd), listFlags(cmd)
	return a.aboutRollback(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		return printList(a, options, list[*recantpb.Conflict]{
			name: "conflicts",
			fetch: func(cursor string, limit uint32) (page[*recantpb.Conflict], error) {
				req := filter.ListRequest(args[0])
				req.AsOf, req.Cursor, req.Limit = asOf, cursor, limit
				reply, err := c.ConflictsPage(ctx, req)
				return page[*recantpb.Conflict]{reply.GetAsOf(), reply.GetConflicts(), reply.GetCursor()}, err
			},
			columns: []string{"key", "kind", "state", "because"},
			cells: func(c *recantpb.Conflict) []string {
				return []string{c.Key, apijson.Name(c.Kind), apijson.Name(c.State), refText(c.Because)}
			},
		})
	})
}

func (a *app) conflictShowCommand() *cobra.Command {
	var req recantpb.GetConflictRequest
	cmd := &cobra.Command{
		Use: "show ID|last KEY", Short: "Show one conflict: the value before, the value now, and the flagged changes", Args: takes(2, 2),
		Example: "  recant conflicts show last policy/2",
	}
	cmd.Flags().Uint32Var(&req.Limit, "limit", recantpb.DefaultPageRows, "show at most this many flagged `changes`")
	cmd.Flags().StringVar(&req.Cursor, "cursor", "", "continue from the `cursor` that --limit stopped at")
	return a.aboutRollback(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		req.Id, req.Key = args[0], args[1]
		detail, err := c.Conflict(ctx, &req)
		if err != nil {
			return err
		}
		if a.json {
			return a.printJSON(detail)
		}
		changes, err := changeTable(ctx, c, detail.Changes)
		if err != nil {
			return err
		}
		a.printConflict(detail)
		if len(changes) > 0 {
			a.printf("\nFlagged changes:\n")
			a.printTable(slices.Insert(changes, 0, heading(changeTableColumns...)))
		}
		a.noteCursor(detail.Cursor)
		if detail.Conflict.GetState() == recantpb.ConflictState_CONFLICT_STATE_OPEN {
			a.notef("Settle it with: recant conflicts resolve %s %s --if-version %s --action ACTION",
				shellWord(req.Id), shellWord(req.Key), versionText(detail.Current.GetVersion()))
			a.notef("ACTION is keep, restore, merge, or set with --value JSON.")
		}
		return nil
	})
}

func (a *app) printConflict(d *recantpb.ConflictDetail) {
	conflict, before, current := d.Conflict, d.Before.GetValue(), d.Current.GetValue()
	rows := [][]string{{"Key", conflict.GetKey()}, {"Conflict", apijson.Name(conflict.GetKind()) + ", " + apijson.Name(conflict.GetState())}}
	if conflict.GetBecause() != nil {
		rows = append(rows, []string{"Built on", refText(conflict.GetBecause())})
	}
	merged := valueText(d.Merged, tableValueChars)
	if len(d.Merged) == 0 {
		merged = "not offered: " + d.NoMerge
	}
	rows = append(rows,
		[]string{"Before", valueText(before, tableValueChars)},
		[]string{"Current", valueText(current, tableValueChars)},
		[]string{"Merged", merged},
	)
	// Long values look alike once they are cut, so each step is also given by its fields.
	if bad := d.Bad.GetValue(); d.Bad != nil {
		rows = append(rows, []string{"Before to bad", differences(before, bad)}, []string{"Bad to current", differences(bad, current)})
	} else {
		rows = append(rows, []string{"Before to current", differences(before, current)})
	}
	if len(d.Merged) > 0 {
		rows = append(rows, []string{"Current to merged", differences(current, d.Merged)})
	}
	a.printTable(rows)
}
