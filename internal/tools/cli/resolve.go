package cli

import (
	"context"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/internal/tools/intake"
	"github.com/harbor-mutual/recant/recantpb"
)

// resolveOptions holds the flags of `conflicts resolve`: those for one key, and those for a job.
type resolveOptions struct {
	one       recantpb.ResolveRequest
	value     string
	bulk      recantpb.CreateResolutionRequest
	all       bool
	noWait    *bool
	file, run string
	form      intake.Options
}

func (a *app) resolveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "resolve ID [KEY]", Short: "Settle one conflict, all that pass a filter, or those in a file", Args: takes(1, 2),
		Long: `Settle one conflict, or all the open ones that pass a filter.

  keep     leave the current value
  restore  bring back the value from before the bad change, and lose the edits since
  merge    put back only the fields that the bad change altered
  set      write the value given (one key only)

A merge keeps whatever the later edits computed from the bad value, so look at their actors and
fields first: "conflicts groups --by actors,fields" counts them, and "conflicts show" has one key's.

Conflicts that transactions link are settled together, in one transaction. With set, say by --others
what becomes of the rest.

One key needs --if-version. A job needs --as-of, the moment that you reviewed, and skips the keys that
have changed since. "conflicts show" and --dry-run print the command to run. The dry run of a restore
also names the actors and fields that it would erase, and counts the records that it would delete.

--from-file sets many keys, each to its own value. Give JSON Lines or CSV with key, value and
if_version, or add a "value" to the rows of "conflicts list --values". Rows with none stay open. A key
that has changed since its version is reported and left open. It is safe to run again. With --dry-run,
it prints what each row would change.`,
		Example: `  recant conflicts resolve ID policy/2 --action merge --if-version 18f9c2a4d1e07b35
  recant conflicts resolve ID --from-file fixed.csv --run repair-1 --dry-run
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
	enumFlag(flags, &o.one.Others, "others", "with set, the `action` for the linked conflicts: keep, restore or merge")
	flags.BoolVar(&o.one.Alone, "alone", false, "settle each key by itself, even if that divides a transaction")
	reasonFlag(flags, &o.one.Reason)
	o.bulk.Filter, o.noWait = conflictFilterFlags(cmd), noWaitFlag(cmd)
	flags.BoolVar(&o.all, "all", false, "every open conflict, with no filter")
	flags.BoolVar(&o.bulk.DryRun, "dry-run", false, "show what a job or a file would do, and change no record")
	boundFlag(flags, &o.bulk.AsOf, "as-of", "the `time` or version at which you reviewed the conflicts")
	flags.StringVar(&o.file, "from-file", "", "set the keys in this `file` to its values; - is standard input")
	flags.StringVar(&o.form.Encoding, "encoding", "", "the file's `encoding`, such as windows-1252 (default UTF-8)")
	o.form.Types = typesFlag(flags)
	flags.BoolVar(&o.form.DecimalComma, "decimal-comma", false, "with --type value=number, read the file's numbers such as 1.234,5")
	flags.StringVar(&o.run, "run", "", "a `name` for the file's changes, so that they can be undone alone")
	return a.changing(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		if args[0] == lastID {
			return recantpb.Invalidf("to resolve, give the rollback's ID; find it with: recant rollback list")
		}
		if flags.Changed("from-file") {
			return a.resolveFile(ctx, c, o, args)
		} else if o.form.Encoding != "" || len(o.form.Types) > 0 || o.form.DecimalComma || o.run != "" {
			return recantpb.Invalidf("--encoding, --type, --decimal-comma and --run are for --from-file")
		}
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
	case o.filtered() || o.all || o.bulk.DryRun:
		return recantpb.Invalidf("filters, --all and --dry-run are for a job: give them or a key, not both")
	case o.one.IfVersion == 0:
		return recantpb.Invalidf("give --if-version; find it with: %s", a.nextCommand("conflicts show", []string{id, key}))
	}
	o.one.Id, o.one.Key, o.one.AsOf = id, key, o.bulk.AsOf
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
	case o.one.IfVersion != 0 || o.value != "" || o.one.Others != 0:
		return recantpb.Invalidf("--others, --if-version and --value are for one conflict: give its key")
	case o.filtered() == o.all:
		return recantpb.Invalidf("give one of a key, a filter and --all")
	case o.bulk.AsOf == 0 && !o.bulk.DryRun:
		return recantpb.Invalidf("give --as-of, the moment that you reviewed; add --dry-run to review now")
	}
	o.bulk.Id, o.bulk.Action, o.bulk.Reason, o.bulk.Alone = id, o.one.Action, o.one.Reason, o.one.Alone
	job, err := c.CreateResolution(ctx, &o.bulk)
	if err != nil {
		return err
	}
	return a.followJob(ctx, c, job, !*o.noWait)
}
