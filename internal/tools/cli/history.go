package cli

import (
	"context"
	"iter"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/internal/readable"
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

// changeQuery holds the flags that history and audit share.
type changeQuery struct {
	filter         recantpb.Selector
	before, fields bool
	txn            string
	*listOptions
}

func changeQueryFlags(cmd *cobra.Command) *changeQuery {
	q := &changeQuery{listOptions: listFlags(cmd)}
	cmd.Flags().BoolVar(&q.before, "before", false, "add the whole value before each change to JSON and CSV")
	cmd.Flags().BoolVar(&q.fields, "fields", false, "add the fields that each change altered to JSON and CSV")
	return q
}

func (q *changeQuery) request() (*recantpb.AuditRequest, error) {
	f := &q.filter
	if f.From != 0 && f.From == f.To {
		return nil, recantpb.Invalidf("--from and --to are the same moment, so nothing lies between them; for a whole day or month, use --during")
	}
	return &recantpb.AuditRequest{
		Actors: f.Actors, Via: f.Via, Keys: f.Keys, Prefix: f.Prefix, Run: f.Run, Rollback: f.Rollback,
		From: f.From, To: f.To, Before: q.before, Fields: q.fields, Txn: q.txn,
	}, nil
}

func (a *app) historyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "history KEY", Short: "Show every change to one record, oldest first", Args: takes(1, 1),
		Example: `  recant history policy/1
  recant history policy/1 --during 2027-03 --format jsonl --fields`,
	}
	q := changeQueryFlags(cmd)
	rangeFlags(cmd.Flags(), &q.filter)
	return a.calling(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		q.filter.Keys = args
		req, err := q.request()
		if err != nil {
			return err
		}
		for _, bound := range []*uint64{&req.From, &req.To} {
			if *bound, err = commitBound(ctx, c, args[0], *bound); err != nil {
				return err
			}
		}
		return printList(a, q.listOptions, a.changeList(ctx, c, req, q.listOptions))
	})
}

// commitBound turns a bound on one record's versions into the bound on commit times that an audit takes. Only the last
// change that commits before the bound can have a version past it. That is looked for up to 17 s back.
func commitBound(ctx context.Context, c *client.Client, key string, bound uint64) (uint64, error) {
	var last *recantpb.Change
	for back := uint64(1 << 26); last == nil && back <= 1<<34 && back < bound; back <<= 4 {
		for made, err := range c.Audit(ctx, &recantpb.AuditRequest{Keys: []string{key}, From: bound - back, To: bound}) {
			if last = made; err != nil {
				return 0, err
			}
		}
	}
	if last == nil || last.Version < bound {
		return bound, nil
	}
	return uint64(change.CommitOf(last.Version, last.Txn)), nil
}

func (a *app) auditCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "audit", Short: "Show, count or follow the changes that match a filter", Args: takes(0, 0),
		Long: `Show the changes that match every filter given, causes before effects.

The table shows which fields each change touched. The other formats have the whole value after it.`,
		Example: `  recant audit --summary --prefix policy/ --from 2027-03-09
  recant audit --actor rate-fix-7
  recant audit --actor ann --keys-file policies.csv --during 2027-03 --zone Europe/London --format csv --fields > march.csv
  recant audit --follow --from-now --format jsonl --cursor-file feed.cursor`,
	}
	q, flags := changeQueryFlags(cmd), cmd.Flags()
	filterFlags(flags, &q.filter)
	txnFlag(cmd, &q.txn)
	summary := flags.Bool("summary", false, "count the changes by actor, run, hour and field")
	by := flags.StringSlice("by", nil, "with --summary, count only by these `kinds`; field is much the slowest")
	follow := flags.Bool("follow", false, "go on printing changes as they are made")
	var feed feedOptions
	flags.BoolVar(&feed.fromNow, "from-now", false, "with --follow, skip the changes made so far")
	flags.Var(&feed.part, "part", "with --follow, print only one `share` of the keys, such as 2/8")
	flags.StringVar(&feed.cursorFile, "cursor-file", "", "with --follow, resume from the cursor in this `file`, and keep it there")
	for _, other := range []string{"follow", "cursor", "before", "fields"} {
		cmd.MarkFlagsMutuallyExclusive("summary", other)
	}
	return a.calling(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		req, err := q.request()
		switch {
		case err != nil:
			return err
		case len(*by) > 0 && !*summary:
			return recantpb.Invalidf("--by needs --summary")
		case feed != feedOptions{} && !*follow:
			return recantpb.Invalidf("--from-now, --part and --cursor-file need --follow")
		case *summary:
			return a.printSummary(ctx, c, &recantpb.SummarizeRequest{Audit: req, By: *by}, q.listOptions)
		}
		changes := a.changeList(ctx, c, req, q.listOptions)
		if *follow {
			source := &redialing{a.target, c}
			defer func() { _ = source.client.Close() }() // closing c twice does no harm
			return a.followChanges(ctx, source, req, changes, q.listOptions, &feed)
		}
		if q.limit == 0 { // every page will be wanted, in order, so the client may fetch ahead
			req.Cursor, req.Limit = q.cursor, listPageRows
			next, stop := iter.Pull2(c.AuditPages(ctx, req))
			defer stop()
			changes.fetch = func(string, uint32) (page[*recantpb.Change], error) {
				reply, err, _ := next()
				return changePage(reply), err
			}
		}
		if flags.Changed("keys-file") && q.limit == 0 && q.cursor == "" {
			return a.printListedChanges(req.Keys, changes, q.listOptions)
		}
		return printList(a, q.listOptions, changes)
	})
}

func changePage(reply *recantpb.AuditResponse) page[*recantpb.Change] {
	return page[*recantpb.Change]{asOf: reply.GetAsOf(), rows: reply.GetChanges(), cursor: reply.GetCursor()}
}

// changeList lists an audit. For a table, it makes req ask for the values before.
func (a *app) changeList(ctx context.Context, c *client.Client, req *recantpb.AuditRequest, o *listOptions) list[*recantpb.Change] {
	if chosen, _ := a.chosenFormat(o); chosen == formatTable {
		req.Before, req.Fields = true, false
	}
	sheet := readable.Changes{Zone: a.zone, Before: req.Before, Fields: req.Fields}
	return list[*recantpb.Change]{
		name: "changes",
		fetch: func(cursor string, limit uint32) (page[*recantpb.Change], error) {
			req.Cursor, req.Limit = cursor, limit
			reply, err := c.AuditPage(ctx, req)
			return changePage(reply), err
		},
		columns:      sheet.Columns(),
		cells:        sheet.Row,
		tableColumns: changeTableColumns,
		tableRows: func(changes []*recantpb.Change) (rows [][]string, _ error) {
			for _, change := range changes {
				rows = append(rows, changeRow(change, change.Before, a.zone))
			}
			return rows, nil
		},
	}
}

// changeTable returns a row for each change, with what it did to the value before it. If that is not
// among the changes or the records at hand, and the token may not read the past, it gives the value that the change left.
func changeTable(ctx context.Context, c *client.Client, changes []*recantpb.Change, atHand ...*recantpb.Record) ([][]string, error) {
	values := make(map[client.Ref][]byte, len(changes))
	for _, record := range atHand {
		values[client.Ref{Key: record.GetKey(), Version: client.Version(record.GetVersion())}] = record.GetValue()
	}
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
				if client.CodeOf(err) == client.CodeForbidden {
					rows[i] = rowSaying("left "+readable.Value(change.Value, tableValueChars), change, time.UTC)
					return nil
				} else if err != nil && client.CodeOf(err) != client.CodeNotFound {
					return err
				}
				before = record.Value
			}
			rows[i] = changeRow(change, before, time.UTC)
			return nil
		})
	}
	return rows, reads.Wait()
}

func changeRow(c *recantpb.Change, before []byte, zone *time.Location) []string {
	return rowSaying(differences(before, c.Value), c, zone)
}

func rowSaying(what string, c *recantpb.Change, zone *time.Location) []string {
	actor := c.Actor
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
		notes = append(notes, readable.Shorten(c.Reason, tableValueChars))
	}
	if notes != nil {
		what += "  (" + strings.Join(notes, "; ") + ")"
	}
	return []string{readable.Moment(change.CommitOf(c.Version, c.Txn), zone), readable.Version(c.Version), c.Key, actor, apijson.Name(c.Op), what}
}

// differences describes, on one line, how two values differ. An empty value is an absent one.
func differences(before, after []byte) string {
	fields := jsondoc.Fields(before, after)
	switch {
	case len(fields) == 0:
		return "no difference"
	case len(before) == 0:
		return "created " + readable.Shorten(string(after), tableValueChars)
	case len(after) == 0:
		return "deleted"
	}
	var parts []string
	for _, field := range fields[:min(len(fields), tableFields)] {
		part := readable.Step(field.Before, field.After, tableFieldChars)
		if len(field.Path) > 0 {
			part = readable.Shorten(field.Name(), tableValueChars) + ": " + part
		}
		parts = append(parts, part)
	}
	return readable.List(parts, len(fields))
}
