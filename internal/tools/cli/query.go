package cli

import (
	"context"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/recantpb"
)

func (a *app) queryCommand() *cobra.Command {
	var req recantpb.QueryRequest
	cmd := &cobra.Command{
		Use: "query INDEX", Short: "Find records by the value of an indexed field", Args: takes(1, 1),
		Example: `  recant query by-state --equals WA
  recant query by-zip --equals '"98101"'
  recant query renewals --from 2027-03-01 --to 2027-04-01 --save-read-set march.reads`,
	}
	valueFlag := func(value *[]byte, name, usage string) {
		cmd.Flags().Func(name, usage, func(text string) (err error) {
			if *value = []byte(text); !jsontext.Value(text).IsValid() {
				*value, err = jsontext.AppendQuote(nil, text)
			}
			return err
		})
	}
	valueFlag(&req.Equals, "equals", "find this `value`: JSON, or else a string")
	valueFlag(&req.From, "from", "find this `value` and those above it")
	valueFlag(&req.To, "to", "find those below this `value`")
	boundFlag(cmd.Flags(), &req.AsOf, "as-of", "find them as they were at this `time` or version")
	found := false
	cmd.PostRun = func(*cobra.Command, []string) {
		if !found && !cmd.Flags().Changed("cursor") {
			a.noteNumber(req.Equals, req.From, req.To)
		}
	}
	return a.listingRecords(cmd, &req.Fields, func(ctx context.Context, c *client.Client, args []string) (recordPages, error) {
		return func(cursor string, limit uint32) (*recantpb.ScanResponse, error) {
			req.Index, req.Cursor, req.Limit = args[0], cursor, limit
			reply, err := c.Service().Query(ctx, &req)
			found = found || len(reply.GetRecords()) > 0
			return reply, err
		}, nil
	})
}

// noteNumber explains an empty answer, since codes such as 10001 are often stored as text.
func (a *app) noteNumber(values ...[]byte) {
	for _, value := range values {
		if jsontext.Value(value).Kind() == '0' {
			a.notef(`%s was taken as a number. If the field is text, write '"%[1]s"'.`, string(value))
			return
		}
	}
}

func (a *app) indexCommand() *cobra.Command {
	drop := &cobra.Command{Use: "delete NAME", Short: "Delete an index", Args: takes(1, 1), Example: "  recant index delete by-state"}
	reason := reasonFlag(drop.Flags(), new(string))
	return parent("index", "Index fields, so that records can be found by them",
		a.createIndexCommand(),
		a.calling(&cobra.Command{Use: "list", Short: "List the indexes, with their states", Args: takes(0, 0), Example: "  recant index list"}, a.listIndexes),
		a.changing(drop, func(ctx context.Context, c *client.Client, args []string) error {
			reply, err := c.Service().DeleteIndex(ctx, &recantpb.DeleteIndexRequest{Name: args[0], Reason: *reason})
			if err != nil {
				return err
			}
			return a.result(reply, func() { a.printf("%s is deleted\n", args[0]) })
		}),
	)
}

func (a *app) createIndexCommand() *cobra.Command {
	var req recantpb.CreateIndexRequest
	cmd := &cobra.Command{
		Use: "create NAME PREFIX FIELD", Short: "Index a field of the records under a prefix, and wait until that is ready", Args: takes(3, 3),
		Example: "  recant index create by-state policy/ address.state",
	}
	reasonFlag(cmd.Flags(), &req.Reason)
	boundFlag(cmd.Flags(), &req.Since, "since", "also index the history from this `time` or version")
	noWait := cmd.Flags().Bool("no-wait", false, "return while it is still being built")
	return a.changing(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		req.Name, req.Prefix, req.Field = args[0], args[1], args[2]
		index, err := c.Service().CreateIndex(ctx, &req)
		if err != nil {
			return err
		}
		if !*noWait {
			if index, err = c.WaitIndex(ctx, req.Name); err != nil {
				return a.waitFailed("index", req.Name, err)
			}
		}
		defer a.noteLeftOut(index)
		return a.result(index, func() { a.printf("%s is %s\n", index.Name, apijson.Name(index.State)) })
	})
}

func (a *app) noteLeftOut(index *recantpb.Index) {
	l, among := index.GetLeftOut(), "the"
	count := l.GetMissing() + l.GetArrays() + l.GetObjects()
	if count == 0 {
		return
	}
	if l.More {
		among = "the first"
	}
	a.notef("No lookup finds %d of %s %d records under %q. The field %q is missing in %d, an array in %d, and an object in %d.",
		count, among, l.Examined, index.Prefix, index.Field, l.Missing, l.Arrays, l.Objects)
	if l.Missing > 0 && strings.Contains(index.Field, ",") {
		a.notef("An index has one field, so the comma is taken as part of its name.")
	}
}

func (a *app) listIndexes(ctx context.Context, c *client.Client, _ []string) error {
	reply, err := c.Service().ListIndexes(ctx, &recantpb.ListIndexesRequest{})
	if err != nil {
		return err
	}
	return a.result(reply, func() {
		if len(reply.Indexes) == 0 {
			a.notef("There is no index.")
			return
		}
		rows := [][]string{heading("name", "prefix", "field", "since", "state")}
		for _, x := range reply.Indexes {
			rows = append(rows, []string{x.Name, x.Prefix, x.Field, timeText(x.Since), apijson.Name(x.State)})
		}
		a.printTable(rows)
	})
}
