package intake

import (
	"bytes"
	"encoding/csv"
	"errors"
	"io"
	"iter"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/harbor-mutual/recant/recantpb"
)

const (
	separators = ",;\t|"
	// maxTitleLines is how far down a header is looked for.
	maxTitleLines = 30
)

// header is the line that names a table's columns.
type header struct {
	line      int
	separator rune
	names     []string
}

// column returns the place of a name, in any letter case, or -1.
func (h header) column(name string) int {
	if i := slices.Index(h.names, name); i >= 0 {
		return i
	}
	return slices.IndexFunc(h.names, func(n string) bool { return strings.EqualFold(n, name) })
}

// findHeader returns the first line that has all the wanted columns. The separator is the one with
// which it does, so that is never a guess.
func (t text) findHeader(wanted ...string) (header, bool) {
	line := 0
	for text := range bytes.Lines(t.head) {
		if line++; line > maxTitleLines {
			break
		}
		for _, separator := range separators {
			names, err := newCSVReader(bytes.NewReader(text), separator).Read()
			h := header{line, separator, trimmed(names)}
			if err == nil && !slices.ContainsFunc(wanted, func(name string) bool { return h.column(name) < 0 }) {
				return h, true
			}
		}
	}
	return header{}, false
}

func (t text) firstLine() []byte {
	first, _, _ := bytes.Cut(bytes.TrimSpace(t.head), []byte("\n"))
	return first
}

func newCSVReader(r io.Reader, separator rune) *csv.Reader {
	reader := csv.NewReader(r)
	// Trimming would take a tab for space, and so drop empty cells.
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = separator, -1, separator != '\t'
	return reader
}

func trimmed(cells []string) []string {
	for i, cell := range cells {
		cells[i] = strings.TrimSpace(cell)
	}
	return cells
}

func filled(cell string) bool { return cell != "" }

// tableRow is a row that is not blank, or why its line is not a row.
type tableRow struct {
	line  int
	cells []string
	err   error
}

var (
	errNotUTF8   = recantpb.Invalidf("it is not UTF-8; save the file as CSV UTF-8")
	errBareQuote = recantpb.Invalidf(`a cell holds a quote; put the cell in quotes, and write the quote as ""`)
	errOpenQuote = recantpb.Invalidf("a quoted cell is not closed, or text follows its closing quote")
)

// rows yields the rows below a header. It ends at an error that hides where the next row begins.
func (t text) rows(h header) iter.Seq2[tableRow, error] {
	return func(yield func(tableRow, error) bool) {
		for range h.line {
			_, _ = t.ReadSlice('\n') // these lines are in head
		}
		place := &tracker{r: t, ends: h.line}
		reader := newCSVReader(place, h.separator)
		for {
			start := place.lineAt(reader.InputOffset())
			cells, err := reader.Read()
			row := tableRow{cells: trimmed(cells)}
			switch syntax, malformed := errors.AsType[*csv.ParseError](err); {
			case errors.Is(err, io.EOF):
				return
			case errors.Is(err, csv.ErrBareQuote):
				row.line, row.err, err = h.line+syntax.StartLine, errBareQuote, nil
			case malformed:
				err = atLine(h.line+syntax.StartLine, errOpenQuote)
			case errors.Is(err, errLongRow):
				err = atLine(start, err)
			case err != nil:
			case !slices.ContainsFunc(cells, filled):
				continue
			default:
				line, _ := reader.FieldPos(0)
				if row.line = h.line + line; slices.ContainsFunc(cells, func(cell string) bool { return !utf8.ValidString(cell) }) {
					row.err = errNotUTF8
				}
			}
			if !yield(row, err) || err != nil {
				return
			}
		}
	}
}

// fits refuses a row whose cells may have slipped into the wrong columns.
func (h header) fits(cells []string) error {
	for i := range max(len(cells), len(h.names)) {
		named := i < len(h.names) && h.names[i] != ""
		if i >= len(cells) && named {
			return recantpb.Invalidf("the row ends before the column %.40q", h.names[i])
		}
		if i < len(cells) && !named && cells[i] != "" {
			return recantpb.Invalidf("%.40q is in column %d, which has no name; a cell that holds %q needs quotes", cells[i], i+1, h.separator)
		}
	}
	return nil
}

// Defuse keeps a spreadsheet from taking a cell for a formula. Files are read with the inverse.
func Defuse(cell string) string {
	if isFormula(cell) {
		return "'" + cell
	}
	return cell
}

func restore(cell string) string {
	if isFormula(cell) {
		return strings.TrimPrefix(cell, "'")
	}
	return cell
}

// isFormula looks past apostrophes, so that a cell which began with one comes back with it.
func isFormula(cell string) bool {
	first, _ := utf8.DecodeRuneInString(strings.TrimSpace(strings.TrimLeft(cell, "'")))
	return strings.ContainsRune("=+-@＝＋－＠", first)
}
