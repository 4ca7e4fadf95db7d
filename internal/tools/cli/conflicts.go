package cli

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/readable"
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
key has a change that was built on a bad value, directly or through other records. A "linked" key was
left because its transaction could not be undone whole.`,
		Example: `  recant conflicts list last
  recant conflicts list ID --kind derived --state open --format csv > derived.csv`,
	}
	var asOf uint64
	boundFlag(cmd.Flags(), &asOf, "as-of", "the conflicts as they were at this `time` or version")
	filter, options := conflictFilterFlags(cmd), listFlags(cmd)
	values := cmd.Flags().Bool("values", false, "add each one's values: before, bad, current and merged")
	return a.aboutRollback(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		l := list[*recantpb.Conflict]{
			name: "conflicts", long: !*values,
			fetch: func(cursor string, limit uint32) (page[*recantpb.Conflict], error) {
				req := filter.ListRequest(args[0])
				req.AsOf, req.Cursor, req.Limit, req.Values = asOf, cursor, limit, *values
				reply, err := c.ConflictsPage(ctx, req)
				return page[*recantpb.Conflict]{asOf: reply.GetAsOf(), rows: reply.GetConflicts(), cursor: reply.GetCursor()}, err
			},
			columns: []string{"key", "kind", "state", "because"},
			cells: func(c *recantpb.Conflict) []string {
				return []string{c.Key, apijson.Name(c.Kind), apijson.Name(c.State), readable.Ref(c.Because)}
			},
		}
		if *values {
			l = withConflictValues(l)
		}
		return printList(a, options, l)
	})
}

func withConflictValues(l list[*recantpb.Conflict]) list[*recantpb.Conflict] {
	plain := l.cells
	cells := func(c *recantpb.Conflict, text func([]byte) string) []string {
		return append(plain(c), text(c.Before.GetValue()), text(c.Bad.GetValue()), text(c.Current.GetValue()), text(c.Merged), readable.Version(c.Current.GetVersion()))
	}
	l.columns = append(l.columns, "before", "bad", "current", "merged", "current_version")
	l.cells = func(c *recantpb.Conflict) []string {
		return cells(c, func(value []byte) string { return string(value) })
	}
	l.tableColumns = l.columns
	l.tableRows = func(page []*recantpb.Conflict) (rows [][]string, _ error) {
		for _, c := range page {
			rows = append(rows, cells(c, func(value []byte) string { return readable.Value(value, tableValueChars) }))
		}
		return rows, nil
	}
	return l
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
		changes, err := changeTable(ctx, c, detail.Changes, detail.Before, detail.Bad)
		if err != nil {
			return err
		}
		a.printConflict(req.Id, detail)
		if len(changes) > 0 {
			a.printf("\nFlagged changes:\n")
			a.printTable(slices.Insert(changes, 0, heading(changeTableColumns...)))
		}
		a.printLinked(detail)
		a.noteCursor(detail.Cursor)
		if detail.Conflict.GetState() == recantpb.ConflictState_CONFLICT_STATE_OPEN {
			flags := []string{"--if-version", readable.Version(detail.Current.GetVersion())}
			if len(detail.Linked) > 0 {
				flags = append(flags, "--as-of", readable.Version(detail.AsOf))
			}
			a.notef("Settle it with: %s", a.nextCommand("conflicts resolve", []string{req.Id, req.Key}, append(flags, "--action", "ACTION")...))
			a.notef("ACTION is keep, restore, merge, or set with --value JSON.")
		}
		return nil
	})
}

func (a *app) printConflict(id string, d *recantpb.ConflictDetail) {
	conflict, before, current := d.Conflict, d.Before.GetValue(), d.Current.GetValue()
	rows := [][]string{{"Key", conflict.GetKey()}, {"Conflict", apijson.Name(conflict.GetKind()) + ", " + apijson.Name(conflict.GetState())}}
	if conflict.GetBecause() != nil {
		rows = append(rows, []string{"Built on", readable.Ref(conflict.GetBecause())})
	}
	merged := readable.Value(d.Merged, tableValueChars)
	if d.NoMerge != "" || len(d.Merged) == 0 && d.Bad == nil {
		merged = "not offered: " + d.NoMerge
	} else if len(d.Merged) == 0 && len(current) > 0 {
		merged += ": a merge deletes the record"
	}
	rows = append(rows,
		[]string{"Before", readable.Value(before, tableValueChars)},
		[]string{"Current", readable.Value(current, tableValueChars)},
		[]string{"Merged", merged},
	)
	if d.NoRestore != "" {
		rows = append(rows, []string{"No restore", d.NoRestore})
	}
	if others := slices.DeleteFunc(slices.Clone(d.Current.GetOpenConflicts()), func(other string) bool { return other == id }); len(others) > 0 {
		rows = append(rows, []string{"Also open in", strings.Join(others, ", ")})
	}
	// Long values look alike once they are cut, so each step is also given by its fields.
	if bad := d.Bad.GetValue(); d.Bad != nil {
		rows = append(rows, []string{"Before to bad", differences(before, bad)}, []string{"Bad to current", differences(bad, current)})
	} else {
		rows = append(rows, []string{"Before to current", differences(before, current)})
	}
	if len(d.Merged) > 0 && d.NoMerge == "" {
		rows = append(rows, []string{"Current to merged", differences(current, d.Merged)})
	}
	a.printTable(rows)
}

func (a *app) printLinked(d *recantpb.ConflictDetail) {
	if len(d.Linked) == 0 {
		return
	}
	rows := [][]string{heading("key", "kind", "later_actors", "later_fields")}
	for _, c := range d.Linked {
		rows = append(rows, []string{c.Key, apijson.Name(c.Kind), strings.Join(c.Actors, ", "), strings.Join(c.Fields, ", ")})
	}
	a.printf("\nSettled together with%s:\n", map[bool]string{true: " these, and more"}[d.MoreLinked])
	a.printTable(rows)
	a.printf("A merge settles only those that share a target's transaction. It, or a restore, can delete a record that did not exist before.\n")
	if d.MoreLinked {
		a.printf("Past a unit's limits, keep settles only this key.\n")
	}
}

// conflictFilterFlags adds the flags that pick conflicts.
func conflictFilterFlags(cmd *cobra.Command) *recantpb.ConflictFilter {
	f, flags := &recantpb.ConflictFilter{}, cmd.Flags()
	enumFlag(flags, &f.Kind, "kind", "only this `kind`: edited, derived or linked")
	enumFlag(flags, &f.State, "state", "only this `state`: open or resolved")
	flags.StringVar(&f.Prefix, "prefix", "", "only keys that begin with this `text`")
	flags.StringArrayVar(&f.Actors, "actor", nil, "only keys with a later change by this `actor` (repeatable)")
	flags.StringArrayVar(&f.Fields, "field", nil, "only keys with a later change to this `field`, such as billing.tax (repeatable)")
	enumFlag(flags, &f.Match, "match", "`how` --actor and --field apply: a key has any of them (the default), only those, or exact")
	flags.BoolFunc("mergeable", "only keys that can be merged; =false for those that cannot", func(text string) error {
		mergeable, err := strconv.ParseBool(text)
		f.Mergeable = &mergeable
		return err
	})
	return f
}

// filterWords returns the flags that give a filter.
func filterWords(f *recantpb.ConflictFilter) (words []string) {
	add := func(flag string, values ...string) {
		for _, value := range values {
			if value != "" {
				words = append(words, flagWords("--"+flag, value)...)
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
		return []string{"--all"}
	}
	return words
}

func (a *app) pathCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "path ID|last KEY", Short: "Trace a conflict back to the bad change, one read at a time", Args: takes(2, 2),
		Example: "  recant conflicts path last invoice/3",
	}
	options := listFlags(cmd)
	return a.aboutRollback(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		return printList(a, options, list[*recantpb.PathStep]{
			name: "steps",
			fetch: func(cursor string, limit uint32) (page[*recantpb.PathStep], error) {
				reply, err := c.Service().GetConflictPath(ctx, &recantpb.GetConflictPathRequest{Id: args[0], Key: args[1], Cursor: cursor, Limit: limit})
				return page[*recantpb.PathStep]{asOf: reply.GetAsOf(), rows: reply.GetSteps(), cursor: reply.GetCursor()}, err
			},
			columns: []string{"time", "version", "key", "actor", "op", "note"},
			cells: func(s *recantpb.PathStep) []string {
				note := "built on the next"
				switch {
				case s.Target:
					note = "the bad change"
				case s.Lost:
					note = "lost in a gap"
				case s.Omitted > 0:
					note += ", through " + counted(s.Omitted, "more edit")
				}
				return []string{timeText(uint64(change.CommitOf(s.Version, s.Txn))), readable.Version(s.Version), s.Key, s.Actor, apijson.Name(s.Op), note}
			},
		})
	})
}

// markedRecords counts the listed records that have an open conflict, and keeps the first few.
type markedRecords struct {
	count int
	first []*recantpb.Record
}

func (m *markedRecords) add(records []*recantpb.Record) {
	const named = 10
	for _, r := range records {
		if len(r.OpenConflicts) == 0 {
			continue
		}
		if m.count++; m.count <= named {
			m.first = append(m.first, r)
		}
	}
}

// adviceOn returns the command that tells more of a mark. A plan's is also on the records that it is simply to revert, which are in no list of conflicts.
func (a *app) adviceOn(ctx context.Context, c *client.Client, id, key string) (command string, listed bool) {
	found, err := c.ConflictsPage(ctx, &recantpb.ListConflictsRequest{Id: id, Prefix: key, Limit: 1})
	if err == nil && len(found.Conflicts) > 0 && found.Conflicts[0].Key == key {
		return a.nextCommand("conflicts show", []string{id, key}), true
	}
	return a.nextCommand("rollback status", []string{id}), false
}

// advicePatience bounds the wait for a trace, which a read does not need.
const advicePatience = 2 * time.Second

func (a *app) noteMarked(ctx context.Context, c *client.Client, m markedRecords) {
	ctx, cancel := context.WithTimeout(ctx, advicePatience)
	defer cancel()
	label, commands := "Open conflicts", []string(nil)
	for _, r := range m.first {
		command, listed := a.adviceOn(ctx, c, r.OpenConflicts[0], r.Key)
		if !slices.Contains(commands, command) {
			commands = append(commands, command)
		}
		if !listed {
			label = "Marked by a rollback"
		}
	}
	if m.count > 0 {
		a.notef("%s: %s listed here may be built on a bad value. See:", label, counted(m.count, "record"))
	}
	for _, command := range commands {
		a.notef("  %s", command)
	}
	if m.count > len(commands) {
		a.notef("With --format jsonl, each of them has open_conflicts.")
	}
}

// noteConflicts warns that a record which was just read may be built on a bad value.
func (a *app) noteConflicts(ctx context.Context, c *client.Client, r *recantpb.Record) {
	ctx, cancel := context.WithTimeout(ctx, advicePatience)
	defer cancel()
	for _, id := range r.OpenConflicts {
		if command, listed := a.adviceOn(ctx, c, id, r.Key); listed {
			a.notef("This record has an open conflict: %s", command)
		} else {
			a.notef("A rollback has marked this record, so its value may be wrong: %s", command)
		}
	}
}
