package cli

import (
	"context"
	"errors"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/tools/intake"
	"github.com/harbor-mutual/recant/internal/tools/settler"
	"github.com/harbor-mutual/recant/recantpb"
)

func (o *resolveOptions) checkForFile(args []string) error {
	switch {
	case len(args) > 1 || o.filtered() || o.all || o.bulk.AsOf != 0 || *o.noWait || o.one.IfVersion != 0 || o.value != "" || o.one.Others != 0,
		o.one.Action != 0 && o.one.Action != recantpb.ResolveAction_RESOLVE_ACTION_SET:
		return recantpb.Invalidf("--from-file gives the keys, values and versions, and goes only with --alone, --dry-run, --reason, --run and the flags that say how to read it")
	case o.one.Alone && o.run != "":
		return recantpb.Invalidf("a key that is settled alone has no run, so give --alone or --run, not both")
	}
	return recantpb.CheckText("the run", o.run, recantpb.MaxNameBytes)
}

func (a *app) resolveFile(ctx context.Context, c *client.Client, o *resolveOptions, args []string) error {
	if err := o.checkForFile(args); err != nil {
		return err
	}
	input, err := a.open(o.file)
	if err != nil {
		return err
	}
	defer input.Close()
	o.form.Conflicts, o.form.Defaults = true, client.Write{Resolves: args[0], Run: o.run, Reason: o.one.Reason}
	file := intake.NewFile(input, o.form)
	defer file.Close()

	failures := []lineFailure{}
	s := &settler.Settler{Client: c, Rollback: args[0], Alone: o.one.Alone, OnFailure: func(row intake.Row, err error) {
		failure := recantpb.AsError(err, client.CodeInvalid)
		if a.notef("line %d: %s", row.Line, failure.Error()); len(failures) < maxReportedLines {
			failures = append(failures, lineFailure{row.Line, row.Write.Key, failure})
		}
	}}
	if s.DryRun = o.bulk.DryRun; !a.json {
		s.OnForeseen = func(row intake.Row, before, after []byte) {
			a.printf("line %d: %q: %s\n", row.Line, row.Write.Key, differences(before, after))
		}
	}
	ctx = client.WithIdempotencyKey(ctx, "") // every row has a condition, which makes the file safe to repeat
	if err := s.Run(ctx, file.Rows); errors.Is(err, settler.ErrRefused) {
		a.notef("Nothing was written. Correct those rows, and run it again.")
	} else if err != nil && s.Resolved > 0 && !s.DryRun {
		return recantpb.Errorf(client.CodeOutcomeUnknown, "it stopped after %s, and is safe to run again: %v", counted(s.Resolved, "resolve"), err)
	} else if err != nil {
		return err
	}
	report := struct {
		Tally    settler.Tally `json:",embed"`
		DryRun   bool          `json:"dry_run,omitzero"`
		Failures []lineFailure `json:"failures"`
	}{s.Tally, s.DryRun, failures}
	err = a.result(report, func() {
		tally := "%s resolved, %d unchanged, %d with no value, %d failed\n"
		if s.DryRun {
			tally = "%s would be resolved, %d unchanged, %d with no value, %d failed; nothing was written\n"
		}
		a.printf(tally, counted(s.Resolved, "conflict"), s.Unchanged, s.Blank, s.Failed)
	})
	if err != nil || s.Failed == 0 {
		return err
	}
	return exitStatus(exitFailure)
}
