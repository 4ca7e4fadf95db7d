package cli

import (
	"cmp"
	"context"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/internal/readable"
	"github.com/harbor-mutual/recant/recantpb"
)

// tableValueChars is how much of a value a table shows.
const tableValueChars = 80

func (a *app) getCommand() *cobra.Command {
	var asOf uint64
	cmd := &cobra.Command{
		Use: "get KEY", Short: "Print a record's value", Args: takes(1, 1),
		Long: "Print a record's value. Its version and actor go to standard error, or into the JSON.",
		Example: `  recant get policy/1
  recant get policy/1 --field premium --field address.city
  recant get policy/1 --as-of 2027-03-01T00:00:00Z --json`,
	}
	boundFlag(cmd.Flags(), &asOf, "as-of", "read it as it was at this `time` or version")
	var fields []string
	fieldsFlag(cmd, &fields)
	noValue := cmd.Flags().Bool("no-value", false, "print the version alone")
	cmd.MarkFlagsMutuallyExclusive("field", "no-value")
	saveReadSet := readSetFileFlag(cmd)
	return a.calling(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		get := c.GetAsOf
		if len(fields) > 0 {
			get = c.Fields(fields[0], fields[1:]...).GetAsOf
		} else if *noValue {
			get = c.Versions().GetAsOf
		}
		r, err := get(ctx, args[0], client.Version(asOf))
		record := &recantpb.Record{Key: args[0], Version: uint64(r.Version), Commit: uint64(r.Commit), Actor: r.Actor, Value: r.Value, Partial: r.Partial, OpenConflicts: r.OpenConflicts}
		if err != nil && client.CodeOf(err) != client.CodeNotFound {
			return err
		}
		if err := saveReadSet(client.ReadSetOf(r)); err != nil {
			return err
		}
		if err != nil {
			failure := apijson.NotFound(record, r.Gaps...)
			if err := a.result(failure, func() { a.noteConflicts(ctx, c, record) }); err != nil {
				return err
			}
			return failure.Error
		}
		return a.result(&apijson.Found{Record: record, Gaps: r.Gaps}, func() {
			if *noValue {
				a.printf("%s\n", r.Version)
			} else {
				a.printRaw(r.Value, "\n")
			}
			a.notef("version %s, by %s at %s", r.Version, r.Actor, timeText(cmp.Or(record.Commit, record.Version)))
			a.noteConflicts(ctx, c, record)
		})
	})
}

func fieldsFlag(cmd *cobra.Command, into *[]string) {
	cmd.Flags().StringArrayVar(into, "field", nil, "show only this `field`, such as address.city (repeatable); save a change to it with patch, not put")
}

func (a *app) putCommand() *cobra.Command {
	return a.writeCommand(client.OpPut, &cobra.Command{
		Use: "put KEY VALUE", Short: "Create or replace a record", Args: takes(2, 2),
		Long: `Create or replace a record, and print its new version. VALUE is JSON, or - for standard input.
With neither --if-version nor --overwrite, it only creates. To save an edit, give --if-version, the
version that you read. After --overwrite, no rollback can tell what the value was computed from.`,
		Example: `  recant put policy/1 '{"premium":100}'
  recant put policy/1 - --if-version 18f9c2a4d1e07b35 < policy.json`,
	})
}

func (a *app) patchCommand() *cobra.Command {
	return a.writeCommand(client.OpPatch, &cobra.Command{
		Use: "patch KEY PATCH", Short: "Change some fields of a record", Args: takes(2, 2),
		Long: `Change some fields of a record, and print its new version. PATCH is an RFC 7396 merge patch, or -
for standard input. Give --if-version, the version that you read: if the record has changed since, or
a rollback has undone it, the patch fails and you read it again. --unconditional is only for a patch
that depends on nothing in the record, as no rollback can tell what it was computed from.`,
		Example: `  recant patch policy/1 '{"premium":120,"discount":null}' --if-version 18f9c2a4d1e07b35
  recant patch policy/1 '{"tax":12}' --if-version 18f9c2a4d1e07b35 --read rates/tax@18f9c2a4c09d11f0`,
	})
}

func (a *app) deleteCommand() *cobra.Command {
	return a.writeCommand(client.OpDelete, &cobra.Command{
		Use: "delete KEY", Short: "Delete a record; its history stays", Args: takes(1, 1),
		Long:    "Delete a record, and print the deletion's version. Give --if-version, the version that you read,\nor --overwrite to delete whatever is there.",
		Example: `  recant delete policy/1 --if-version 18f9c2a4d1e07b35 --reason "lapsed"`,
	})
}

func (a *app) writeCommand(op client.Op, cmd *cobra.Command) *cobra.Command {
	w, flags := client.Write{Op: op}, cmd.Flags()
	var reads []*recantpb.Ref
	flags.Func("if-version", "fail unless this is the record's newest `version`", func(text string) (err error) {
		w.IfVersion, err = client.ParseVersion(text)
		return err
	})
	if op == client.OpPatch {
		flags.BoolVar(&w.Unconditional, "unconditional", false, "apply it on top of whatever is there, if it depends on nothing in the record")
	} else {
		flags.BoolVar(&w.Overwrite, "overwrite", false, "replace whatever is there")
	}
	flags.BoolVar(&w.IfClean, "if-clean", false, "only if neither the record nor one that it was built on is marked by a rollback")
	refsFlag(flags, &reads, "read", "declare that the change was built on `KEY@VERSION` (repeatable)")
	flags.Func("read-set", "declare that the change was built on what a get or a scan showed: its `read_set` (repeatable)", func(text string) error {
		w.ReadSets = append(w.ReadSets, client.ReadSet(text))
		return nil
	})
	annotationFlags(cmd, &w)
	cmd.Flags().StringVar(&w.Resolves, "resolves", "", "settle the key's open conflict in the rollback with this `ID`")
	flags.StringVar(&w.IdempotencyKey, "idempotency-key", "", "a `name` that makes this command safe to repeat for ten minutes")
	return a.calling(cmd, func(ctx context.Context, c *client.Client, args []string) (err error) {
		w.Key, w.Reads = args[0], clientRefs(reads)
		if len(args) > 1 {
			if w.Value, err = a.document(ctx, args[1]); err != nil {
				return err
			}
		}
		result := c.Write(ctx, []client.Write{w})[0]
		if result.Err != nil {
			return result.Err
		}
		a.applied = "the write was applied as version " + result.Version.String()
		return a.result(apijson.ResultOf(w.Key, &recantpb.WriteResult{Version: uint64(result.Version)}), func() {
			a.printf("%s\n", result.Version)
		})
	})
}

func annotationFlags(cmd *cobra.Command, w *client.Write) {
	cmd.Flags().StringVar(&w.Run, "run", "", "the `name` of this run of a job, so that it can be undone alone")
	reasonFlag(cmd.Flags(), &w.Reason)
}

func clientRefs(messages []*recantpb.Ref) []client.Ref {
	refs := make([]client.Ref, len(messages))
	for i, ref := range messages {
		refs[i] = client.Ref{Key: ref.Key, Version: client.Version(ref.Version)}
	}
	return refs
}

// document returns an argument's text, or standard input for "-".
func (a *app) document(ctx context.Context, arg string) ([]byte, error) {
	if arg != "-" {
		return []byte(arg), nil
	}
	// The pipe lets an interrupt end the read.
	input, feed := io.Pipe()
	defer context.AfterFunc(ctx, func() { feed.CloseWithError(context.Cause(ctx)) })()
	go func() {
		// White space does not count toward a value's limit, so only a request's limit applies here.
		_, err := io.Copy(feed, io.LimitReader(a.stdin, recantpb.MaxBatchBytes+1))
		feed.CloseWithError(err)
	}()
	text, err := io.ReadAll(input)
	if len(text) > recantpb.MaxBatchBytes {
		return nil, recantpb.Errorf(client.CodeTooLarge, "standard input is too long; a value may have %d bytes", recantpb.MaxValueBytes)
	}
	return text, err
}

func (a *app) scanCommand() *cobra.Command {
	var req recantpb.ScanRequest
	cmd := &cobra.Command{
		Use: "scan [PREFIX]", Short: "List records in key order, from one snapshot", Args: takes(0, 1),
		Example: `  recant scan policy/ --limit 20
  recant scan policy/ --as-of 2027-03-01T00:00:00Z --format jsonl > march.jsonl
  recant scan claim/ --format jsonl --save-read-set claims.reads > claims.jsonl`,
	}
	cmd.Flags().StringVar(&req.Prefix, "prefix", "", "the same as PREFIX")
	cmd.Flags().StringVar(&req.After, "after", "", "list only the keys above this `key`")
	cmd.Flags().StringVar(&req.Through, "through", "", "list only the keys up to and including this `key`")
	boundFlag(cmd.Flags(), &req.AsOf, "as-of", "list them as they were at this `time` or version")
	return a.listingRecords(cmd, &req.Fields, func(ctx context.Context, c *client.Client, args []string) (recordPages, error) {
		if len(args) > 0 {
			if req.Prefix != "" {
				return nil, recantpb.Invalidf("give the prefix once")
			}
			req.Prefix = args[0]
		}
		return func(cursor string, limit uint32) (*recantpb.ScanResponse, error) {
			req.Cursor, req.Limit = cursor, limit
			return c.Service().Scan(ctx, &req)
		}, nil
	})
}

type recordPages func(cursor string, limit uint32) (*recantpb.ScanResponse, error)

// listingRecords makes cmd print the pages that begin gives it.
func (a *app) listingRecords(cmd *cobra.Command, fields *[]string, begin func(context.Context, *client.Client, []string) (recordPages, error)) *cobra.Command {
	fieldsFlag(cmd, fields)
	options, saveReadSet := listFlags(cmd), readSetFileFlag(cmd)
	return a.calling(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		fetch, err := begin(ctx, c, args)
		if err != nil {
			return err
		}
		columns := []string{"key", "version", "time", "actor", "value"}
		if len(*fields) > 0 { // so that an import cannot take the values for whole ones
			columns = append(columns, "partial")
		}
		var shown scanned
		var marked markedRecords
		err = printList(a, options, list[*recantpb.Record]{
			name:    "records",
			readSet: shown.readSet,
			fetch: func(cursor string, limit uint32) (page[*recantpb.Record], error) {
				reply, err := fetch(cursor, limit)
				shown.add(reply.GetReadSet())
				marked.add(reply.GetRecords())
				return page[*recantpb.Record]{asOf: reply.GetAsOf(), rows: reply.GetRecords(), cursor: reply.GetCursor()}, err
			},
			columns: columns,
			cells: func(r *recantpb.Record) []string {
				return []string{r.Key, readable.Version(r.Version), timeText(cmp.Or(r.Commit, r.Version)), r.Actor, string(r.Value), strconv.FormatBool(r.Partial)}[:len(columns)]
			},
			tableColumns: []string{"key", "version", "actor", "value"},
			tableRows: func(records []*recantpb.Record) (rows [][]string, _ error) {
				for _, r := range records {
					rows = append(rows, []string{r.Key, readable.Version(r.Version), r.Actor, readable.Shorten(string(r.Value), tableValueChars)})
				}
				return rows, nil
			},
		})
		if err != nil {
			return err
		}
		a.noteMarked(ctx, c, marked)
		return saveReadSet(client.ReadSet(shown.readSet()))
	})
}
