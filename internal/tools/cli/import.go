package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"regexp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/tools/importer"
	"github.com/harbor-mutual/recant/internal/tools/intake"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// maxReportedLines bounds the failures that the JSON result lists. Standard error has them all.
	maxReportedLines = 1000
	// loggedProgressEvery is how often a long import says how far it is, when it is not on a terminal.
	loggedProgressEvery = 10 * time.Second
)

func (a *app) importCommand() *cobra.Command {
	var form intake.Options
	var how importer.Options
	cmd := &cobra.Command{
		Use: "import [FILE]", Short: "Write records from JSON Lines or CSV", Args: takes(0, 1),
		Long: `Write records from JSON Lines, a JSON array or CSV, in FILE or on standard input.

With --key, each row is stored whole under a key built from its fields. Without it, a row has a
"key": a record as "recant scan" prints it, or a write with an "op", as in POST /v1/write.

Records are only created, unless --overwrite is given, and deleted ones stay deleted. A row that
"recant scan" printed replaces only the version that it was printed from.

Nothing is written unless every row passes. Each row that fails is reported with its line, and what
can be read in two ways is refused with the flag that settles it. A row that its record already
matches is left alone, so after an interruption, run the same command again.`,
		Example: `  recant import policies.csv --key 'policy/{id}' --type zip=text --dry-run
  recant import policies.jsonl --run load-2027-03
  recant rollback start --run load-2027-03 --reason "wrong file"`,
	}
	flags := cmd.Flags()
	flags.StringVar(&form.Key, "key", "", "build each key from a `template` such as 'policy/{id}'; {{ and }} make a partition's braces")
	form.Types = typesFlag(flags)
	flags.BoolVar(&form.Skipping, "skip-bad-rows", false, "write the rows that pass even if others fail")
	flags.IntVar(&form.HeaderLine, "header-line", 0, "the `line` of a CSV's header (default the first with the key's columns)")
	flags.IntVar(&form.FooterRows, "footer-rows", 0, "leave out the last `N` rows of a CSV, not counting blank ones")
	flags.BoolVar(&form.AllRows, "all-rows", false, "take CSV rows that look like totals, footers or headers for records")
	flags.BoolVar(&form.TrailingSeparators, "trailing-separators", false, "ignore spare separators at the ends of CSV rows")
	flags.BoolVar(&form.DecimalComma, "decimal-comma", false, "read CSV numbers such as 1.234,5")
	flags.StringVar(&form.Encoding, "encoding", "", "the file's `encoding`, such as windows-1252 (default UTF-8)")
	flags.BoolVar(&form.Defaults.Overwrite, "overwrite", false, "let records replace those that exist")
	flags.BoolVar(&form.IgnoreVersions, "ignore-versions", false, "with --overwrite, replace even records that have changed since the file was exported")
	flags.BoolVar(&how.Recreate, "recreate", false, "create records again that were deleted")
	flags.BoolVar(&how.Replay, "replay", false, "send every row in order, even several for one key; not safe to repeat")
	flags.BoolVar(&how.DryRun, "dry-run", false, "check the rows against their records, and write nothing")
	annotationFlags(cmd, &form.Defaults)
	return a.calling(cmd, func(ctx context.Context, c *client.Client, args []string) error {
		if form.IgnoreVersions && !form.Defaults.Overwrite {
			return recantpb.Invalidf("--ignore-versions needs --overwrite")
		}
		if form.HeaderLine < 0 || form.FooterRows < 0 {
			return recantpb.Invalidf("--header-line and --footer-rows cannot be negative")
		}
		input, err := a.open(cmp.Or(append(args, "-")...))
		if err != nil {
			return err
		}
		defer input.Close()
		run := &importRun{app: a, began: time.Now(), logged: time.Now(), input: input, overwrite: form.Defaults.Overwrite, report: importReport{Failures: []lineFailure{}}}
		if file, ok := input.(unchangedFile); ok {
			run.size = file.opened.Size()
		}
		form.Note, form.Defaults.Actor = run.note, a.target.actor
		form.Stored = func(prefix string) iter.Seq2[client.Record, error] {
			return c.Scan(ctx, client.ScanQuery{Prefix: prefix})
		}
		if form.Key != "" {
			routes, err := c.Service().Routes(ctx, &recantpb.RoutesRequest{})
			if err != nil {
				return err
			}
			form.Partitions = routes.Partitions
		}
		how.Checked = run.countChecked
		file := intake.NewFile(run, form)
		defer file.Close()
		return run.finish(file, how, importer.Run(ctx, c, file, how, run.count))
	})
}

var typeSetting = regexp.MustCompile(`(?s)^(?:"(.+?)=(\w+)"|(.+?)=(\w+))(?:,|$)`)

// typesFlag takes COLUMN=TYPE, alone or in a list with commas. A column's name may hold commas and equals signs.
func typesFlag(flags *pflag.FlagSet) map[string]string {
	types := map[string]string{}
	flags.Func("type", "read a CSV column as text, number, boolean or json: `COLUMN=TYPE` (repeatable)", func(text string) error {
		for more := true; more; more = text != "" {
			setting := typeSetting.FindStringSubmatch(text)
			if setting == nil {
				return errors.New("it must be COLUMN=TYPE")
			}
			types[setting[1]+setting[3]], text = setting[2]+setting[4], text[len(setting[0]):]
		}
		return nil
	})
	return types
}

type importReport struct {
	// Written counts, in a dry run, the rows that would be.
	Written   int           `json:"written"`
	Unchanged int           `json:"unchanged"`
	Failed    int           `json:"failed"`
	Failures  []lineFailure `json:"failures"`
}

type lineFailure struct {
	Line  int             `json:"line"`
	Key   string          `json:"key,omitzero"`
	Error *recantpb.Error `json:"error"`
}

// importRun tells how an import is going.
type importRun struct {
	*app
	input         io.Reader
	overwrite     bool
	size          int64 // zero if unknown
	read          atomic.Int64
	began, logged time.Time
	report        importReport
	lastLine      int
	checked       int

	// The file is read on another goroutine, so its notes wait here to be printed.
	mu    sync.Mutex
	notes []string
}

func (r *importRun) Read(p []byte) (int, error) {
	n, err := r.input.Read(p)
	r.read.Add(int64(n))
	return n, err
}

// Seek lets a regular file be read again without a copy.
func (r *importRun) Seek(offset int64, whence int) (int64, error) {
	if r.size == 0 {
		return 0, errors.ErrUnsupported
	}
	place, err := r.input.(io.Seeker).Seek(offset, whence)
	r.read.Store(place)
	return place, err
}

func (r *importRun) note(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.notes = append(r.notes, fmt.Sprintf(format, args...))
}

func (r *importRun) printNotes() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, note := range r.notes {
		r.notef("%s", note)
	}
	r.notes = nil
}

func (r *importRun) count(rows []importer.Outcome) {
	r.printNotes()
	for _, row := range rows {
		switch r.lastLine = row.Line; {
		case row.Unchanged:
			r.report.Unchanged++
		case row.Err == nil:
			r.report.Written++
		default:
			failure := r.explain(row)
			r.notef("line %d: %s", row.Line, failure.Error())
			if r.report.Failed++; r.report.Failed <= maxReportedLines {
				r.report.Failures = append(r.report.Failures, lineFailure{row.Line, row.Write.Key, failure})
			}
		}
	}
	done := r.report.Written + r.report.Unchanged + r.report.Failed
	r.showProgress(fmt.Sprintf("%d rows, %d failed, %.0f a second", done, r.report.Failed, float64(done)/time.Since(r.began).Seconds()))
}

func (r *importRun) countChecked(rows int) {
	r.printNotes()
	r.checked, r.began = rows, time.Now() // the rate is that of the writing
	r.showProgress(fmt.Sprintf("%d rows checked, %d failed", rows, r.report.Failed))
}

func (r *importRun) showProgress(progress string) {
	if r.size > 0 {
		progress += fmt.Sprintf(", %d%% of the file read", 100*r.read.Load()/r.size)
	}
	if r.progressf("%s", progress); !r.stderrTerminal && time.Since(r.logged) > loggedProgressEvery {
		r.notef("%s", progress)
		r.logged = time.Now()
	}
}

// explain returns a row's failure in the terms of an import.
func (r *importRun) explain(row importer.Outcome) *recantpb.Error {
	failure, key := recantpb.AsError(row.Err, client.CodeInvalid), row.Write.Key
	switch {
	case row.Deleted:
	case failure.Code == client.CodeExists && row.Item != nil:
		return recantpb.Errorf(failure.Code, `%.100q exists with another value; to replace it, give the row "overwrite":true`, key)
	case failure.Code == client.CodeExists && r.overwrite:
		return recantpb.Errorf(failure.Code, "%.100q exists with another value, and the row has no version of it; export it again", key)
	case failure.Code == client.CodeExists:
		return recantpb.Errorf(failure.Code, "%.100q exists with another value; to replace it, use --overwrite", key)
	case failure.Code == client.CodeVersionMismatch && row.Source != 0:
		return recantpb.Errorf(failure.Code, "%.100q has changed since the row was exported, at version %s; "+
			"export it again, or add --ignore-versions to discard the later changes", key, row.Source)
	}
	return failure
}

func (r *importRun) finish(file *intake.File, how importer.Options, err error) error {
	r.printNotes()
	tally := fmt.Sprintf("%s written, %d unchanged, %d failed", counted(r.report.Written, "row"), r.report.Unchanged, r.report.Failed)
	refused := errors.Is(err, importer.ErrRefused)
	if how.DryRun || refused {
		passed := max(r.report.Written+r.report.Unchanged, r.checked-r.report.Failed)
		tally = fmt.Sprintf("%s readable, %d failed; nothing was written", counted(passed, "row"), r.report.Failed)
		if (refused || err == nil) && passed > 0 && r.report.Failed > 0 && !file.Skipping() {
			r.notef("Correct what failed, or to import only the other rows, add %s", file.SkipFlags(r.report.Failed))
		}
	}
	if err != nil && !refused {
		if r.lastLine > 0 {
			r.notef("Up to line %d: %s.", r.lastLine, tally)
		}
		if !how.Replay && !how.DryRun && (r.lastLine > 0 || client.CodeOf(err) != client.CodeInvalid) {
			r.notef("The import is not complete. It is safe to run again: rows that are in place are left alone.")
		}
		return err
	}
	if err := r.result(r.report, func() { r.printf("%s\n", tally) }); err != nil || r.report.Failed == 0 {
		return err
	}
	return exitStatus(exitFailure)
}
