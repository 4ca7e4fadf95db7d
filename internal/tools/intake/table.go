package intake

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/readable"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	separators = ",;\t|"
	// maxTitleLines is how far down a header is looked for.
	maxTitleLines = 30
)

// header is the row that names a table's columns.
type header struct {
	line      int
	separator byte
	names     []string
	// keyColumns are the ones that it was found by.
	keyColumns []int
	// titles are the rows above it.
	titles []tableRow
	// layout is what the user said of the table. It is nil for a list of keys, which has no such flags.
	layout *Layout
}

// Layout settles what a table's own text leaves open.
type Layout struct {
	// HeaderLine is the header's line. With zero, it is the first that has the key's columns.
	HeaderLine int
	// FooterRows is how many rows at the end, not counting blank ones, are no records.
	FooterRows int
	// AllRows takes a row for a record even if it looks like a total, a footer or another header.
	AllRows bool
	// TrailingSeparators ignores empty cells beyond the header's names, however many each row has.
	TrailingSeparators bool
}

// ambiguous refuses text that has two readings, and names the flag for the reading that when describes.
func (h header) ambiguous(when, flag, format string, args ...any) error {
	if h.layout == nil {
		return recantpb.Invalidf("%s, or give the list as JSON", fmt.Sprintf(format, args...))
	}
	return recantpb.Invalidf("%s, or %s, add %s", fmt.Sprintf(format, args...), when, flag)
}

// column returns the place of a name, or -1. Failing the name itself, it takes any letter case and spacing.
func (h header) column(name string) int {
	if i := slices.Index(h.names, name); i >= 0 {
		return i
	}
	name = oneLine(name)
	return slices.IndexFunc(h.names, func(n string) bool { return strings.EqualFold(oneLine(n), name) })
}

// named returns how many columns there are, without the nameless ones at the end.
func (h header) named() int {
	named := len(h.names)
	for named > 1 && h.names[named-1] == "" {
		named--
	}
	return named
}

func oneLine(name string) string { return strings.Join(strings.Fields(name), " ") }

// findHeader returns the first row that has all the wanted columns. The separator is the one with
// which it does, so that is never a guess.
func (t text) findHeader(layout *Layout, wanted []string) (header, bool) {
	titles, line, last, rest := map[byte][]tableRow{}, 1, maxTitleLines, t.head
	skipLine := func() {
		length, _, _ := splitLine(rest, true)
		line, rest = line+1, rest[length:]
	}
	if layout != nil && layout.HeaderLine > 0 {
		for last = layout.HeaderLine; line < last && len(rest) > 0; {
			skipLine()
		}
	}
	for ; line <= last && len(rest) > 0; skipLine() {
		_, text, _ := splitLine(rest, true)
		for _, separator := range []byte(separators) {
			row, err := newCSVReader(bytes.NewReader(rest), separator).read()
			if err != nil || row.err != nil {
				continue
			}
			h := header{line: line, separator: separator, titles: titles[separator], layout: layout}
			for _, c := range row.cells {
				h.names = append(h.names, c.text)
			}
			for _, name := range wanted {
				h.keyColumns = append(h.keyColumns, h.column(name))
			}
			// A tab beside a lone name marks a nameless column, and any other separator trims it away.
			hidesTab := separator != '\t' && len(h.names) == 1 && bytes.ContainsRune(text, '\t')
			if !slices.Contains(h.keyColumns, -1) && !hidesTab {
				return h, true
			}
			row.line = line
			titles[separator] = append(h.titles, row)
		}
	}
	return header{}, false
}

// rows yields the rows below a header, other than blank ones and the heading of each further page. It
// ends at an error that hides where the next row begins.
func (t text) rows(h header) iter.Seq2[tableRow, error] {
	return func(yield func(tableRow, error) bool) {
		reader := newCSVReader(t, h.separator)
		for range h.line - 1 {
			_, _ = reader.nextLine() // these lines are in head
		}
		layout, oneColumn := *cmp.Or(h.layout, new(Layout)), h.named() == 1
		page, belowID := page{headerCells: len(h.names)}, false
		for first := true; ; first = false {
			row, err := reader.read()
			switch err = cmp.Or(err, t.stop()); {
			case errors.Is(err, io.EOF):
				return
			case err != nil:
			case first, row.blank(), oneColumn && row.joined && row.oneCell() && row.cells[0].says(h.names[0]):
				continue
			case h.repeatedBy(row):
				page.turn(row)
				continue
			case !layout.AllRows && h.rivalledBy(row, belowID):
				err = h.errRival(row)
			case t.piped && reader.unended:
				row.err = errCutRow
			case !row.decoded() || h.keyHasNUL(row):
				row.err = t.badBytes
			case oneColumn && !row.cells[0].quoted && strings.Contains(row.cells[0].text, mark):
				row.err = errRunTogether(row.cells[0].text)
			case len(h.names) == 1 && !row.cells[0].quoted && strings.Contains(row.cells[0].text, "\t"):
				row.err = recantpb.Invalidf("%.60q may be several cells, and only one column has a name; a cell that holds a tab needs quotes", row.cells[0].text)
			case !layout.AllRows && !page.begun && row.onlyDashes():
				row.err = h.ambiguous("if it is a record", "--all-rows", "the row is only dashes, like a line under the header; remove it")
			case row.err == nil:
				row.err = h.fits(row.cells)
			}
			if err == nil && row.err == nil {
				belowID = row.cells[h.keyColumns[0]].isID()
				if title, found := h.rowAbove(row); found {
					row.line, err = title.line, h.errAboveHeader(title)
				} else if !layout.TrailingSeparators && !row.oneCell() {
					err = page.checkWidth(h, &row)
				}
				row.cells = row.cells[:h.named()]
			}
			if err != nil {
				yield(row, atLine(row.line, err))
				return
			}
			if row.belowHeader, page.begun = !page.begun, true; !yield(row, nil) {
				return
			}
		}
	}
}

// page is the part of a table that is below one copy of its header.
type page struct {
	headerCells, rowCells int
	begun                 bool
}

// turn takes a row that repeats the header or a title.
func (p *page) turn(heading tableRow) {
	if !heading.oneCell() {
		*p = page{headerCells: len(heading.cells)}
	}
}

// checkWidth takes a row that fits its header. An empty cell at its end may be a spare separator, or a last column that
// a split cell has pushed out. So a row that is wider than the header fails. Rows that are no wider, but differ, stop
// the table, since either could be the faulty one.
func (p *page) checkWidth(h header, row *tableRow) error {
	differs := func(other string, cells int) error {
		return h.ambiguous("if lines only end in spare separators", "--trailing-separators",
			"the row has %d cells and %s %d, so some may be in the wrong columns; quote a cell that holds %q and make the rows even",
			len(row.cells), other, cells, h.separator)
	}
	if len(row.cells) > p.headerCells {
		row.err = differs("the header", p.headerCells)
	} else if p.rowCells = cmp.Or(p.rowCells, len(row.cells)); p.rowCells != len(row.cells) {
		return differs("those above it", p.rowCells)
	}
	return nil
}

// keyHasNUL reports whether a row's key has the zero bytes of UTF-16, as where such a file was joined on.
func (h header) keyHasNUL(row tableRow) bool {
	return slices.ContainsFunc(h.keyColumns, func(i int) bool { return i < len(row.cells) && strings.Contains(row.cells[i].text, "\x00") })
}

// fits refuses a row whose cells may have slipped into the wrong columns.
func (h header) fits(cells []cell) error {
	for i := range max(len(cells), len(h.names)) {
		named := i < len(h.names) && h.names[i] != ""
		if i >= len(cells) && named {
			return recantpb.Invalidf("the row ends before the column %.40q", h.names[i])
		}
		if i < len(cells) && !named && !cells[i].blank() {
			return recantpb.Invalidf("%.40q is in column %d, which has no name; a cell that holds %q needs quotes", cells[i].text, i+1, h.separator)
		}
	}
	return nil
}

// keyReader builds the key of each of a table's rows.
type keyReader struct {
	template
	columns []int
}

func (h header) keyReader(key template) keyReader {
	r := keyReader{template: key}
	for _, field := range key.fields {
		r.columns = append(r.columns, h.column(field))
	}
	return r
}

// read takes a row that fits its header.
func (r keyReader) read(row tableRow) (string, error) {
	return r.fill(func(i int) (string, error) {
		text := row.cells[r.columns[i]].text
		return readable.Text.FromCell(text), checkNotRounded(text)
	})
}
