package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/apijson"
	"github.com/harbor-mutual/recant/internal/jsondoc"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// A table's row shows this many fields, and this much of each value. Other formats have it all.
	tableFields     = 8
	tableFieldChars = 40
	// parallelReads bounds the reads of earlier values that a table makes at once.
	parallelReads = 16
)

var changeTableColumns = []string{"time", "version", "key", "actor", "op", "change"}

func (a *app) historyCommand() *cobra.Command {
	var filter recantpb.Selector
	cmd := &cobra.Command{
		Use: "history KEY", Short: "Show every change to one record, oldest first", Args: takes(1, 1),
		Example: `  recant history policy/1
  recant history policy/1 --from 2027-03-01T00:00:00Z --format jsonl`,
	}
	rangeFlags(cmd.Flags(), &filter)
	options := listFlags(cmd)
	return a.calling(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		filter.Keys = args
		return printList(a, options, changeList(ctx, c, &filter))
	})
}

func (a *app) auditCommand() *cobra.Command {
	var filter recantpb.Selector
	cmd := &cobra.Command{
		Use: "audit", Short: "Show the changes that match a filter, causes before effects", Args: takes(0, 0),
		Long: `Show the changes that match every filter given, causes before effects.

The table shows which fields each change touched. The other formats have the whole value after it.`,
		Example: `  recant audit --actor rate-fix-7
  recant audit --actor ann --prefix policy/ --from 2027-03-01T00:00:00Z --to 2027-04-01T00:00:00Z --format csv > march.csv`,
	}
	filterFlags(cmd.Flags(), &filter)
	options := listFlags(cmd)
	return a.calling(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		return printList(a, options, changeList(ctx, c, &filter))
	})
}

func changeList(ctx context.Context, c *client.Client, f *recantpb.Selector) list[*recantpb.Change] {
	return list[*recantpb.Change]{
		name: "changes",
		fetch: func(cursor string, limit uint32) (page[*recantpb.Change], error) {
			reply, err := c.AuditPage(ctx, &recantpb.AuditRequest{
				Actors: f.Actors, Via: f.Via, Keys: f.Keys, Prefix: f.Prefix, Run: f.Run, Rollback: f.Rollback,
				From: f.From, To: f.To, Limit: limit, Cursor: cursor,
			})
			return page[*recantpb.Change]{reply.GetAsOf(), reply.GetChanges(), reply.GetCursor()}, err
		},
		columns:      []string{"time", "version", "key", "actor", "via", "op", "prev", "reads", "run", "reason", "rollback", "restores", "value"},
		cells:        changeCells,
		tableColumns: changeTableColumns,
		tableRows:    func(changes []*recantpb.Change) ([][]string, error) { return changeTable(ctx, c, changes) },
	}
}

func changeCells(c *recantpb.Change) []string {
	reads := make([]string, len(c.Reads))
	for i, read := range c.Reads {
		reads[i] = refText(read)
	}
	return []string{
		exactTimeText(c.Version), versionText(c.Version), c.Key, c.Actor, c.Via, apijson.Name(c.Op), versionText(c.Prev),
		strings.Join(reads, " "), c.Run, c.Reason, c.Rollback, versionText(c.Restores), string(c.Value),
	}
}

func refText(ref *recantpb.Ref) string {
	if ref == nil {
		return ""
	}
	return ref.Key + "@" + versionText(ref.Version)
}

// changeTable returns a row for each change, with what it did to the value before it.
func changeTable(ctx context.Context, c *client.Client, changes []*recantpb.Change) ([][]string, error) {
	values := make(map[client.Ref][]byte, len(changes))
	for _, change := range changes {
		values[client.Ref{Key: change.Key, Version: client.Version(change.Version)}] = change.Value
	}
	rows := make([][]string, len(changes))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(parallelReads)
	for i, change := range changes {
		reads.Go(func() error {
			prev := client.Version(change.Prev)
			before, known := values[client.Ref{Key: change.Key, Version: prev}]
			if !known && prev != 0 {
				record, err := c.GetAsOf(ctx, change.Key, prev)
				if err != nil && client.CodeOf(err) != client.CodeNotFound {
					return err
				}
				before = record.Value
			}
			rows[i] = changeRow(change, before)
			return nil
		})
	}
	return rows, reads.Wait()
}

func changeRow(c *recantpb.Change, before []byte) []string {
	actor, what := c.Actor, differences(before, c.Value)
	if c.Via != "" {
		actor += " via " + c.Via
	}
	var notes []string
	if c.Run != "" {
		notes = append(notes, "run "+c.Run)
	}
	if c.Rollback != "" {
		notes = append(notes, "rollback "+c.Rollback)
	}
	if c.Reason != "" {
		notes = append(notes, shorten(c.Reason, tableValueChars))
	}
	if notes != nil {
		what += "  (" + strings.Join(notes, "; ") + ")"
	}
	return []string{timeText(c.Version), versionText(c.Version), c.Key, actor, apijson.Name(c.Op), what}
}

// differences describes, on one line, how two values differ. An empty value is an absent one.
func differences(before, after []byte) string {
	fields := jsondoc.Fields(before, after)
	switch {
	case len(fields) == 0:
		return "no difference"
	case len(before) == 0:
		return "created " + shorten(string(after), tableValueChars)
	case len(after) == 0:
		return "deleted"
	}
	var parts []string
	for _, field := range fields[:min(len(fields), tableFields)] {
		part := valueText(field.Before, tableFieldChars) + " → " + valueText(field.After, tableFieldChars)
		if len(field.Path) > 0 {
			part = shorten(strings.Join(field.Path, "."), tableValueChars) + ": " + part
		}
		parts = append(parts, part)
	}
	if more := len(fields) - tableFields; more > 0 {
		parts = append(parts, fmt.Sprintf("and %d more", more))
	}
	return strings.Join(parts, ", ")
}

func valueText(value []byte, limit int) string {
	if len(value) == 0 {
		return "(none)"
	}
	return shorten(string(value), limit)
}
