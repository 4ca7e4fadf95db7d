package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/api/service"
	"github.com/harbor-mutual/recant/internal/base/durable"
	"github.com/harbor-mutual/recant/internal/evidence"
	"github.com/harbor-mutual/recant/internal/readable"
	"github.com/harbor-mutual/recant/recantpb"
)

const manifestSuffix = ".manifest.json"

func (a *app) checkpointCommand() *cobra.Command {
	var previous string
	create := &cobra.Command{
		Use: "create", Short: "Print a signed checkpoint of all history so far", Args: takes(0, 0),
		Long: `Print a signed checkpoint of all history so far. Keep it where those who run the cluster cannot change it.

It reads only the history that is newer than the last checkpoint. With --previous it builds on your copy of one,
and fails unless the history has grown from that.`,
		Example: `  recant checkpoint create > march.json
  recant checkpoint create --previous march.json > april.json`,
	}
	create.Flags().StringVar(&previous, "previous", "", "extend the checkpoint in this `file`")
	a.calling(create, func(ctx context.Context, c *client.Client, _ []string) (err error) {
		req := &recantpb.CreateCheckpointRequest{}
		if previous != "" {
			if req.Previous, err = readDocument(previous); err != nil {
				return err
			}
		}
		a.progressf("Hashing history")
		checkpoint, err := c.Evidence().CreateCheckpoint(ctx, req)
		if err != nil {
			return err
		}
		return a.printJSON(checkpoint)
	})
	key := a.calling(&cobra.Command{
		Use: "key", Short: "Print the public key that checks this cluster's checkpoints and exports", Args: takes(0, 0),
		Example: `  recant checkpoint key > harbor.key`,
	}, func(ctx context.Context, c *client.Client, _ []string) error {
		key, err := c.Evidence().GetSigningKey(ctx, &recantpb.GetSigningKeyRequest{})
		if err != nil {
			return err
		}
		return a.result(key, func() { a.printf("%s\n", key.Key) })
	})
	return parent("checkpoint", "Sign the history's hash chains, to show later that nothing was altered", create, key)
}

// readDocument reads a signed document. One that is too long is cut just past the limit.
func readDocument(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, service.MaxCheckpointBytes+1))
	if err == nil && len(text) == 0 {
		err = recantpb.Invalidf("%s is empty", path)
	}
	return text, err
}

func (a *app) verifyCommand() *cobra.Command {
	req := &recantpb.VerifyRequest{}
	cmd := &cobra.Command{
		Use: "verify CHECKPOINT", Short: "Check every replica's stored history against a signed checkpoint", Args: takes(1, 1),
		Long: `Have every replica hash its stored history again, and compare the results with a signed checkpoint.

It exits with 1 if anything differs, or if a replica could not be checked.`,
		Example: `  recant verify march.json
  recant verify march.json --signed-by "$(cat harbor.key)"`,
	}
	signedByFlag(cmd, &req.Key, "the `key` that must have signed it (default: this cluster's)")
	return a.calling(cmd, func(ctx context.Context, c *client.Client, args []string) (err error) {
		if req.Checkpoint, err = readDocument(args[0]); err != nil {
			return err
		}
		a.progressf("Hashing history on every replica")
		v, err := c.Evidence().Verify(ctx, req)
		if err != nil {
			return err
		}
		if err := a.result(v, func() { a.printVerification(v); a.printTorn(v) }); err != nil || v.Intact {
			return err
		}
		return exitStatus(exitFailure)
	})
}

func (a *app) printVerification(v *recantpb.Verification) {
	if v.Intact {
		a.printf("Intact: %s up to %s, on %s.\n", counted(v.Changes, "change"), timeText(v.Cut), counted(v.ReplicasChecked, "replica"))
		return
	}
	if len(v.Alterations) > 0 {
		what := "history differs from the checkpoint of " + timeText(v.Cut)
		switch v.Alterations[0].Kind { // these come last
		case evidence.RowsDiffer:
			what = "history is intact, but replicas differ in their rows of rollbacks, retries or suspensions"
		case evidence.LiveDiffers, evidence.IndexDiffers:
			what = "history is intact, but files that are read in place of it disagreed with it, and are being built again"
		}
		a.printf("ALTERED: %s. The first difference on each replica:\n", what)
		rows := [][]string{heading("node", "shards", "kind", "version", "key", "actor", "later spans")}
		for _, alt := range v.Alterations {
			version := cmp.Or(readable.Version(alt.Version), fmt.Sprintf("%s to %s", readable.Version(alt.After+1), readable.Version(alt.UpTo)))
			if alt.Kind == evidence.RowsDiffer {
				version = "-"
			}
			rows = append(rows, []string{alt.Node, alt.Shards, alt.Kind, version, cmp.Or(alt.Key, "-"), cmp.Or(alt.Actor, "-"), fmt.Sprint(alt.LaterSpans)})
		}
		a.printTable(rows)
		if slices.ContainsFunc(v.Alterations, func(alt *recantpb.Alteration) bool {
			return alt.Kind == evidence.LiveDiffers || alt.Kind == evidence.IndexDiffers
		}) {
			a.printf("Those nodes' answers may have been wrong. This is reported until you delete its note from the node's data/diverged.\n")
		}
	} else {
		a.printf("Incomplete: %s matched, but not all could be checked.\n", counted(v.ReplicasChecked, "replica"))
	}
	for _, u := range v.Unchecked {
		a.printf("Not checked: %s on %s: %s\n", u.Shards, u.Node, u.Reason)
	}
}

func (a *app) printTorn(v *recantpb.Verification) {
	if v.TornCount == 0 {
		return
	}
	a.printf("TORN: a recovery has kept only a part of %s. `recant audit --txn ID` shows what is left of each:\n", counted(v.TornCount, "transaction"))
	rows := [][]string{heading("txn", "changes", "kept")}
	for _, t := range v.Torn {
		rows = append(rows, []string{t.Txn, fmt.Sprint(t.Changes), fmt.Sprint(t.Kept)})
	}
	a.printTable(rows)
}

func (a *app) exportCommand() *cobra.Command {
	return parent("export", "Save an audit with a signed manifest, and check one with no cluster", a.exportCreateCommand(), a.exportCheckCommand())
}

func (a *app) exportCreateCommand() *cobra.Command {
	var f recantpb.Selector
	cmd := &cobra.Command{
		Use: "create FILE", Short: "Write the changes that match a filter to FILE, and a signed manifest beside it", Args: takes(1, 1),
		Long: "Write the changes that match every filter given to FILE, and the cluster's signed manifest\nto FILE" + manifestSuffix + ". Neither may exist yet.\n\n" +
			"CSV is for a spreadsheet. It has each value before and after, and the fields that were altered.",
		Example: `  recant export create march.csv --actor ann --during 2027-03 --zone Europe/London
  recant export create rate-fix.jsonl --actor rate-fix-7 --before`,
	}
	format := cmd.Flags().String("format", "", "the file's `format`: jsonl or csv (default csv if FILE ends in .csv, or else jsonl)")
	before := cmd.Flags().Bool("before", false, "add the whole value before each change; CSV always has it")
	fields := cmd.Flags().Bool("fields", false, "add the fields that each change altered; CSV always has them")
	filterFlags(cmd.Flags(), &f)
	txn := txnFlag(cmd, new(string))
	return a.calling(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		req := &recantpb.ExportRequest{Actors: f.Actors, Via: f.Via, Keys: f.Keys, Prefix: f.Prefix, Run: f.Run, Rollback: f.Rollback, From: f.From, To: f.To}
		req.Format, req.Before, req.Fields, req.Txn = *format, *before, *fields, *txn
		if req.Format == evidence.FormatCSV || req.Format == "" && strings.EqualFold(filepath.Ext(args[0]), ".csv") {
			req.Format, req.Zone = evidence.FormatCSV, a.zone.String()
		}
		var signed jsontext.Value
		err := createFile(args[0]+manifestSuffix, func(manifest io.Writer) error {
			return createFile(args[0], func(rows io.Writer) (err error) {
				a.progressf("Exporting to %s", args[0])
				if signed, err = c.Export(ctx, req, rows); err != nil {
					return err
				}
				if err := evidence.CheckForm(signed, req); err != nil {
					return notMisuse(err)
				}
				_ = signed.Indent() // it has been parsed
				_, err = manifest.Write(append(signed, '\n'))
				return err
			})
		})
		if err != nil {
			return err
		}
		key := evidence.SignerOf(signed)
		if err := a.checkExport(args[0], args[0]+manifestSuffix, key); err != nil {
			return err
		}
		a.notef("Anyone can check it with: %s", commandLine("export check", args[:1], "--signed-by", key))
		return nil
	})
}

// createFile fills a new file that only its owner can read, or else leaves none.
func createFile(path string, fill func(io.Writer) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if err := cmp.Or(fill(file), file.Sync(), file.Close(), durable.SyncDir(vfs.Default, filepath.Dir(path))); err != nil {
		_ = os.Remove(path) // the first error is the one to tell
		return err
	}
	return nil
}

func (a *app) exportCheckCommand() *cobra.Command {
	var key, manifest string
	cmd := &cobra.Command{
		Use: "check FILE", Short: "Check an export against its signed manifest, with no cluster", Args: takes(1, 1),
		Long: `Check an export against its signed manifest, with no cluster. It exits with 1 if either was changed.

Take the key from "recant checkpoint key" or from your own records, never from whoever gave you the file.`,
		Example: `  recant export check rate-fix.jsonl --signed-by "$(cat harbor.key)"`,
		RunE: func(_ *cobra.Command, args []string) error {
			return a.checkExport(args[0], cmp.Or(manifest, args[0]+manifestSuffix), key)
		},
	}
	signedByFlag(cmd, &key, "the cluster's public `key`")
	cmd.Flags().StringVar(&manifest, "manifest", "", "the manifest's `file` (default FILE"+manifestSuffix+")")
	cobra.CheckErr(cmd.MarkFlagRequired("signed-by"))
	return cmd
}

func (a *app) checkExport(path, manifestPath, key string) error {
	signed, err := readDocument(manifestPath)
	if err != nil {
		return notMisuse(err)
	}
	rows, err := os.Open(path)
	if err != nil {
		return err
	}
	defer rows.Close()
	m, err := evidence.CheckExport(rows, signed, key)
	if err != nil {
		return notMisuse(err)
	}
	defer a.noteGaps()
	for _, gap := range evidence.GapsOf(m.Gaps) {
		a.gaps.add(gap.Proto())
	}
	return a.result(m, func() {
		a.printf("Intact: %s, exported by %s from cluster %s as of %s.\n", counted(m.Rows, "row"), m.By, m.Cluster, timeText(uint64(m.Cut)))
		a.printf("Query: %s\n", compactText(m.Query))
		if m.CellsCut > 0 {
			a.printf("Cut to fit a spreadsheet: %s. An export as JSON Lines has all values whole.\n", counted(m.CellsCut, "cell"))
		}
	})
}

// notMisuse drops an error's code. A forged file is a finding, not a mistake in the command.
func notMisuse(err error) error {
	return errors.New(recantpb.AsError(err, recantpb.Code_CODE_INVALID).Message)
}

func compactText(value jsontext.Value) string {
	_ = value.Compact() // it has been parsed
	return string(value)
}
