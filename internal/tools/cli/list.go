package cli

import (
	"cmp"
	"errors"
	"iter"
	"math"
	"runtime/debug"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/internal/base/shell"
	"github.com/harbor-mutual/recant/internal/readable"
	"github.com/harbor-mutual/recant/recantpb"
)

// listPageRows is small enough that a table's first rows appear at once.
const listPageRows = 1000

type format string

const (
	formatTable format = "table"
	formatJSON  format = "json"
	formatJSONL format = "jsonl"
	formatCSV   format = "csv"
)

// listOptions holds the flags of every command that prints a list.
type listOptions struct {
	format format
	limit  uint64
	cursor string
}

func listFlags(cmd *cobra.Command) *listOptions {
	o, flags := &listOptions{}, cmd.Flags()
	flags.Func("format", "the output's `format`: table (the default), json, jsonl or csv", func(text string) error {
		if o.format = format(text); !slices.Contains([]format{formatTable, formatJSON, formatJSONL, formatCSV}, o.format) {
			return errors.New("it must be table, json, jsonl or csv")
		}
		return nil
	})
	flags.Uint64Var(&o.limit, "limit", 0, "stop after this many `rows` (default all)")
	flags.StringVar(&o.cursor, "cursor", "", "continue from the `cursor` that --limit stopped at")
	return o
}

// page is one reply's worth of a list.
type page[Row any] struct {
	asOf   uint64
	rows   []Row
	cursor string
	// outage, if set, is why there is no page yet. It is asked for again, with the same cursor.
	outage error
}

// list describes a list and how to show it.
type list[Row any] struct {
	name  string // the JSON field, and what to call the rows
	fetch func(cursor string, limit uint32) (page[Row], error)
	// columns and cells give the CSV, and the table too unless it has its own form.
	columns      []string
	cells        func(Row) []string
	tableColumns []string
	tableRows    func([]Row) ([][]string, error)
	// long says that the pages after the first are as large as they can be.
	long bool
	// headed says that the output has the CSV's header already.
	headed bool
	// done, if set, is given each page's cursor once the page is out. Fetching runs ahead of that, on another goroutine.
	done func(cursor string) error
	// readSet, if set, is called after the last page.
	readSet func() string
}

func (a *app) chosenFormat(o *listOptions) (format, error) {
	switch {
	case !a.json:
		return cmp.Or(o.format, formatTable), nil
	case o.format == formatTable || o.format == formatCSV:
		return "", recantpb.Invalidf("--json and --format %s contradict each other", o.format)
	}
	return cmp.Or(o.format, formatJSON), nil
}

// printList streams a list. If a page fails, so does the command, and a JSON document is left
// unclosed: a shorter list must never pass for the whole.
func printList[Row any](a *app, o *listOptions, l list[Row]) error {
	chosen, err := a.chosenFormat(o)
	if err != nil {
		return err
	}
	printPage := map[format]func(*app, page[Row], uint64) error{
		formatTable: l.printTable, formatJSON: l.printJSON, formatJSONL: l.printJSONL, formatCSV: l.printCSV,
	}[chosen]

	if l.long { // the heap is a page or two, so the collector would run several times for each
		const garbagePercent = 800
		defer debug.SetGCPercent(debug.SetGCPercent(garbagePercent))
	}
	cursor, printed := o.cursor, uint64(0)
	for p, err := range l.pages(o) {
		if err != nil {
			return err
		} else if p.outage != nil {
			a.notef("Still trying: %s", p.outage.Error())
			continue
		}
		a.noteGaps()
		// A printer's first call is the only one with nothing printed before it.
		if cursor = p.cursor; len(p.rows) > 0 || printed == 0 && cursor == "" {
			if err := cmp.Or(printPage(a, p, printed), a.stdout.Flush()); err != nil {
				return err
			}
			if printed += uint64(len(p.rows)); a.stdoutFile != nil {
				a.progressf("%d %s", printed, l.name)
			}
		}
		if l.done != nil {
			if err := l.done(cursor); err != nil {
				return err
			}
		}
	}
	switch {
	case chosen == formatJSON:
		l.endJSON(a, cursor)
	case cursor != "":
		a.noteCursor(cursor)
	case chosen == formatTable && printed == 0:
		a.notef("No %s.", l.name)
	}
	return nil
}

// pages yields a list's pages, and fetches each while the one before it is being printed.
func (l list[Row]) pages(o *listOptions) iter.Seq2[page[Row], error] {
	type fetched struct {
		page[Row]
		err error
	}
	next, left := make(chan fetched, 1), cmp.Or(o.limit, math.MaxUint64)
	pageRows := uint64(listPageRows)
	fetch := func(cursor string, limit uint64) {
		p, err := l.fetch(cursor, uint32(min(limit, pageRows)))
		next <- fetched{p, err}
	}
	return func(yield func(page[Row], error) bool) {
		var fetching sync.WaitGroup
		defer fetching.Wait() // the caller may go on to use, or close, what l.fetch uses
		if fetch(o.cursor, left); l.long {
			pageRows = recantpb.MaxPageRows
		}
		for more := true; more; {
			f := <-next
			left -= min(left, uint64(len(f.rows)))
			if more = f.err == nil && (f.cursor != "" || f.outage != nil) && left > 0; more {
				fetching.Go(func() { fetch(f.cursor, left) })
			}
			more = yield(f.page, f.err) && more
		}
	}
}

func (a *app) noteCursor(cursor string) {
	if cursor != "" {
		a.notef("Stopped at the limit. For the rest, add: --cursor %s", shell.Word(cursor))
	}
}

func (l list[Row]) printJSON(a *app, p page[Row], before uint64) error {
	if before == 0 {
		a.printf("{")
		if p.asOf != 0 {
			a.printf(`"as_of":%q,`, readable.Version(p.asOf))
		}
		a.printf("%q:[", l.name)
	}
	for i, row := range p.rows {
		if before > 0 || i > 0 {
			_ = a.stdout.WriteByte(',') // its error sticks
		}
		if err := a.printRow(row, ""); err != nil {
			return err
		}
	}
	return nil
}

// printRow prints a row as JSON.
func (a *app) printRow(row any, end string) error {
	a.row.Reset()
	err := apijson.EncodeRow(&a.row, row)
	if err == nil {
		a.printRaw(a.row.Bytes(), end)
	}
	return err
}

func (l list[Row]) endJSON(a *app, cursor string) {
	a.printf("]")
	if cursor != "" {
		a.printf(`,"cursor":%q`, cursor)
	}
	if gaps := a.gaps.all(); len(gaps) > 0 {
		text, _ := apijson.Marshal(gaps) // they have only numbers
		a.printf(`,"gaps":%s`, text)
	}
	if l.readSet != nil {
		a.printf(`,"read_set":%q`, l.readSet())
	}
	a.printf("}\n")
}

func (l list[Row]) printJSONL(a *app, p page[Row], _ uint64) error {
	for _, row := range p.rows {
		if err := a.printRow(row, "\n"); err != nil {
			return err
		}
	}
	return nil
}

func (l list[Row]) printTable(a *app, p page[Row], before uint64) (err error) {
	if len(p.rows) == 0 {
		return nil
	}
	columns, rows := l.columns, [][]string(nil)
	if l.tableRows != nil {
		columns = l.tableColumns
		if rows, err = l.tableRows(p.rows); err != nil {
			return err
		}
	} else {
		for _, row := range p.rows {
			rows = append(rows, l.cells(row))
		}
	}
	if before == 0 {
		rows = slices.Insert(rows, 0, heading(columns...))
	}
	a.printTable(rows)
	return nil
}

func heading(columns ...string) []string {
	cells := make([]string, len(columns))
	for i, column := range columns {
		cells[i] = strings.ToUpper(strings.ReplaceAll(column, "_", " "))
	}
	return cells
}
