package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"
	"unicode/utf8"

	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/internal/base/shell"
	"github.com/harbor-mutual/recant/internal/readable"
)

// escape replaces each character that a terminal would obey, other than those in keep, with its
// \u form. Inside a JSON string that form means the same, so escaped JSON is still the same JSON.
func escape(text, keep string) string {
	dangerous := func(r rune) bool { return shell.Hidden(r) && !strings.ContainsRune(keep, r) }
	if utf8.ValidString(text) && !strings.ContainsFunc(text, dangerous) {
		return text
	}
	var safe strings.Builder
	for _, r := range text {
		if dangerous(r) {
			fmt.Fprintf(&safe, `\u%04x`, r)
		} else {
			safe.WriteRune(r) // a byte that is not UTF-8 has become U+FFFD
		}
	}
	return safe.String()
}

// escapeStrings escapes the strings among a format's arguments.
func escapeStrings(args []any) []any {
	for i, arg := range args {
		if text, ok := arg.(string); ok {
			args[i] = escape(text, "")
		}
	}
	return args
}

// out returns standard output, for a result. Its first error sticks, and fails the command.
func (a *app) out() io.Writer {
	a.clearProgress()
	a.printed = true
	return a.stdout
}

// printf prints part of a result, with its string arguments escaped.
func (a *app) printf(format string, args ...any) {
	fmt.Fprintf(a.out(), format, escapeStrings(args)...)
}

// notef prints a line of advice on standard error, after the result so far.
func (a *app) notef(format string, args ...any) {
	a.clearProgress()
	_ = a.stdout.Flush() // its error sticks
	fmt.Fprintf(a.stderr, format+"\n", escapeStrings(args)...)
}

// progressf shows one line on a terminal, until anything else is printed.
func (a *app) progressf(format string, args ...any) {
	if !a.stderrTerminal {
		return
	}
	a.clearProgress()
	_ = a.stdout.Flush() // its error sticks
	// Wrapping is off for the line, or a narrow terminal would keep all of it but the last row.
	fmt.Fprintf(a.stderr, "\x1b[?7l"+format+"\x1b[?7h", escapeStrings(args)...)
	a.progressing = true
}

func (a *app) clearProgress() {
	if a.progressing {
		fmt.Fprint(a.stderr, "\r\x1b[K")
		a.progressing = false
	}
}

// printRaw prints JSON text: byte for byte, unless it is going to a terminal.
func (a *app) printRaw(json []byte, end string) {
	if a.stdoutTerminal {
		json = []byte(escape(string(json), ""))
	}
	_, _ = a.out().Write(json)
	_, _ = a.stdout.WriteString(end)
}

func (a *app) printJSON(value any) error {
	json, err := apijson.Marshal(value)
	if err == nil {
		a.printRaw(json, "\n")
	}
	return err
}

// result prints value under --json, and otherwise calls text.
func (a *app) result(value any, text func()) error {
	if a.json {
		return a.printJSON(value)
	}
	text()
	return nil
}

// printTable prints rows in aligned columns, with every cell escaped.
func (a *app) printTable(rows [][]string) {
	table := tabwriter.NewWriter(a.out(), 0, 0, 2, ' ', 0)
	for _, row := range rows {
		cells := make([]string, len(row))
		for i, cell := range row {
			cells[i] = escape(cell, "")
		}
		fmt.Fprintln(table, strings.TrimRight(strings.Join(cells, "\t"), "\t"))
	}
	_ = table.Flush() // its error sticks
}

func expiryText(unixS int64) string { return time.Unix(unixS, 0).UTC().Format(time.RFC3339) }

// counted returns, for example, "1 key" or "2 keys".
func counted[N int | uint32 | uint64](n N, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprint(n, " ", noun, "s")
}

// tableNames is how many actors or fields a table's cell shows.
const tableNames = 8

func namesText(names []string) string {
	return cmp.Or(readable.List(names[:min(len(names), tableNames)], len(names)), "(none)")
}
