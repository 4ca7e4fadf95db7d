// Package cli is the command line.
//
// Results go to standard output, and progress and advice to standard error. With --json a result
// is one JSON document, in the form that the HTTP API uses. Text that users stored is escaped
// before it reaches a terminal.
package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/harbor-mutual/recant/recantpb"
)

// The exit codes.
const (
	exitOK        = 0
	exitFailure   = 1
	exitMisuse    = 2
	exitConflicts = 3 // a rollback is complete, and has left conflicts for someone to review
)

// exitStatus ends a command that has already said all there is to say.
type exitStatus int

func (s exitStatus) Error() string { return fmt.Sprint("exit status ", int(s)) }

// app is one run of the program.
type app struct {
	stdin  io.Reader
	stdout *bufio.Writer
	// row is reused for each row of a list.
	row    bytes.Buffer
	stderr io.Writer
	// Whether each output is a terminal.
	stdoutTerminal, stderrTerminal bool
	// stdoutFile is set if results go to a regular file. They cannot reach the terminal then, as they can through a pipe.
	stdoutFile interface{ Sync() error }
	// stdoutPath is where that file can be opened for reading.
	stdoutPath string

	args   []string
	json   bool
	target target
	gaps   seenGaps
	// zone is the time zone that dates are read in, and that history is shown in.
	zone     *time.Location
	zoneName string

	running     bool // the arguments were accepted, and a command has begun
	changes     bool // it is an operator's command that changes something
	printed     bool // some of a result is out
	progressing bool // the terminal's last line is progress, to be erased
	// applied tells what the command has changed, in case its result cannot be printed.
	applied string
}

// Main runs the program and returns its exit code.
func Main() int {
	runtime.MemProfileRate = 0 // sampling takes half a percent of a node's time, and only --pprof can show it
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // a second signal ends the program at once
	a := &app{
		stdin: os.Stdin, stdout: bufio.NewWriterSize(os.Stdout, 64<<10), stderr: os.Stderr,
		stdoutTerminal: term.IsTerminal(int(os.Stdout.Fd())), stderrTerminal: term.IsTerminal(int(os.Stderr.Fd())),
	}
	if info, err := os.Stdout.Stat(); err == nil && info.Mode().IsRegular() {
		a.stdoutFile, a.stdoutPath = os.Stdout, os.Stdout.Name()
	}
	return a.run(ctx, os.Args[1:])
}

func (a *app) run(ctx context.Context, args []string) int {
	root := a.root()
	a.args = unescapeArgs(args)
	root.SetArgs(a.args)
	cmd, err := root.ExecuteContextC(ctx)
	a.clearProgress()
	switch unprinted := a.stdout.Flush(); {
	case unprinted != nil && a.applied != "":
		err = fmt.Errorf("%s, but the result could not be printed: %w", a.applied, unprinted)
	case unprinted != nil:
		err = unprinted
	case err == nil:
		return exitOK
	}
	if status, ok := errors.AsType[exitStatus](err); ok {
		return int(status)
	}
	if !a.running {
		err = recantpb.AsError(err, recantpb.Code_CODE_INVALID)
		a.json = a.json || slices.Contains(args, "--json") // parsing may have stopped short of it
	}
	return a.report(cmd, err)
}

// report tells of a failure, and returns its exit code.
func (a *app) report(cmd *cobra.Command, err error) int {
	failure := recantpb.AsError(err, recantpb.Code_CODE_UNSPECIFIED)
	if a.json && !a.printed {
		code := failure.Code.Name()
		if failure.Code == recantpb.Code_CODE_UNSPECIFIED {
			code = "failed"
		}
		unfinished, _ := errors.AsType[unfinishedError](err)
		_ = a.printJSON(map[string]any{"error": struct { // standard error has it too
			Code    string `json:"code"`
			Message string `json:"message"`
			ID      string `json:"id,omitempty"`
		}{code, failure.Message, unfinished.id}})
		_ = a.stdout.Flush()
	}
	fmt.Fprintf(a.stderr, "recant: %s\n", escape(err.Error(), "\n\t"))
	if failure.Code != recantpb.Code_CODE_INVALID {
		return exitFailure
	}
	fmt.Fprintf(a.stderr, "See: %s --help\n", cmd.CommandPath())
	return exitMisuse
}

func (a *app) root() *cobra.Command {
	root := &cobra.Command{
		Use:   "recant",
		Short: "A record store that keeps every change, knows who made it, and can undo a bad job",
		Long: `Recant is a record store that keeps every change, knows who made it, and can undo a bad job
while live traffic continues.

Commands find the cluster through --dir or RECANT_DIR, for one made by "recant local up", or
through RECANT_ADDR and RECANT_TOKEN.

Exit codes: 0 done, 1 failed, 2 misused, 3 a rollback is complete with conflicts to review.`,
		Example: `  export RECANT_DIR=/tmp/recant
  recant local up
  recant put policy/1 '{"premium":100}'
  recant history policy/1
  recant rollback plan --actor rate-fix-7 --all-time`,
		SilenceErrors: true, SilenceUsage: true,
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error {
			// Cobra makes these checks only after this hook.
			err := cmp.Or(cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups(), refuseSlips(cmd, a.args))
			if err == nil {
				err = a.settleFlags(cmd.Flags())
			}
			a.running = err == nil
			return err
		},
	}
	root.SetOut(a.stdout)
	root.SetErr(a.stderr)
	root.PersistentFlags().BoolVar(&a.json, "json", false, "print the result as JSON")
	root.PersistentFlags().Bool("escaped", false, `read \u000a and the like in arguments as the characters that tables show so`)
	root.PersistentFlags().StringVar(&a.zoneName, "zone", "", "the time `zone` for dates and history, such as Europe/London (or RECANT_ZONE; default UTC)")

	section := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, cmd := range commands {
			cmd.GroupID = title
			root.AddCommand(cmd)
		}
	}
	section("Records", a.getCommand(), a.putCommand(), a.patchCommand(), a.deleteCommand(), a.transactCommand(), a.scanCommand(), a.queryCommand(), a.importCommand())
	section("History and undo", a.historyCommand(), a.auditCommand(), a.rollbackCommand(), a.conflictsCommand())
	section("Operations", a.tokenCommand(), a.actorCommand(), a.guardCommand(), a.partitionCommand(), a.indexCommand(), a.clusterCommand(), a.standbyCommand())
	section("Evidence and backups", a.checkpointCommand(), a.verifyCommand(), a.exportCommand(), a.backupCommand())
	section("Running a cluster", a.hostingCommands()...)
	root.AddCommand(a.versionCommand())
	return root
}

// parent returns a command that only holds others.
func parent(use, short string, children ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{
		Use: use, Short: short, SuggestionsMinimumDistance: 2,
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 0 {
				return cmd.Help()
			}
			if near := cmd.SuggestionsFor(args[0]); len(near) > 0 {
				return recantpb.Invalidf("unknown command %q; did you mean: %s %s", args[0], cmd.CommandPath(), near[0])
			}
			return recantpb.Invalidf("unknown command %q for %q", args[0], cmd.CommandPath())
		},
	}
	cmd.AddCommand(children...)
	return cmd
}

// takes accepts from least to most arguments, and otherwise shows how the command is used.
func takes(least, most int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) < least || len(args) > most {
			return fmt.Errorf("wrong number of arguments; the usage is: %s", cmd.UseLine())
		}
		return nil
	}
}
