package intake

import (
	"bufio"
	"errors"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/harbor-mutual/recant/recantpb"
)

// maxCells is more than the fields that fit in a value.
const maxCells = 200_000

var (
	errWideRow   = recantpb.Errorf(recantpb.Code_CODE_TOO_LARGE, "a row has over %d cells", maxCells)
	errBareQuote = recantpb.Invalidf(`a cell holds a quote; put the cell in quotes, and write the quote as ""`)
	errCutRow    = recantpb.Invalidf("the piped input ends with no line end, so this row may have been cut short; end it with one, or name a file")
	errOpenQuote = recantpb.Invalidf("a quoted cell is not closed, or text follows its closing quote")
)

// A cell in quotes is as it was written. Any other has lost the spaces around it.
type cell struct {
	text   string
	quoted bool
}

func (c cell) blank() bool { return strings.TrimSpace(c.text) == "" }

// tableRow is a row of cells. With err, they cannot be trusted.
type tableRow struct {
	line  int
	cells []cell
	err   error
	// key is set in a table of records.
	key string
	// belowHeader marks the first row of the table, or of a later page or a joined file.
	belowHeader bool
	// joined says that a byte-order mark came before the row, so that it began a file.
	joined bool
}

// csvReader reads RFC 4180 with any separator and any line ends. It stands in for encoding/csv, which
// drops the carriage returns inside quotes, and does not say which cells had quotes.
type csvReader struct {
	lines     *bufio.Scanner
	separator byte
	line      int // how many have been read
	width     int // of the last row
	// unended says that the last line had no line end.
	unended bool
}

func newCSVReader(r io.Reader, separator byte) *csvReader {
	return &csvReader{lines: newScanner(r, splitLine), separator: separator}
}

func (r *csvReader) nextLine() (string, error) {
	if !r.lines.Scan() {
		return "", scanError(r.lines)
	}
	r.line++
	r.unended = !endsLine(r.lines.Bytes())
	return r.lines.Text(), nil
}

// read returns the next row, or io.EOF. After any other error, it is not known where the next row begins.
func (r *csvReader) read() (row tableRow, err error) {
	row = tableRow{line: r.line + 1, cells: make([]cell, 0, r.width)}
	rest, err := r.nextLine()
	row.joined, rest = strings.HasPrefix(rest, mark), strings.TrimLeft(rest, mark)
	for size, more := len(rest), true; more && err == nil; {
		if len(row.cells) == maxCells {
			return row, errWideRow
		}
		var c cell
		start := rest
		c.text, rest, more = r.cut(rest)
		switch quote := strings.IndexByte(c.text, '"'); {
		case quote > 0:
			row.err = errBareQuote
		case quote == 0:
			var after string
			c.quoted = true
			c.text, rest, err = r.readQuoted(start[strings.IndexByte(start, '"')+1:], &size)
			if after, rest, more = r.cut(rest); after != "" {
				err = errOpenQuote
			}
		}
		row.cells = append(row.cells, c)
	}
	r.width = len(row.cells)
	return row, err
}

// cut splits a line at its first separator, and trims what is before it.
func (r *csvReader) cut(line string) (text, rest string, found bool) {
	if end := strings.IndexByte(line, r.separator); end >= 0 {
		return strings.TrimSpace(line[:end]), line[end+1:], true
	}
	return strings.TrimSpace(line), "", false
}

// readQuoted reads from an opening quote to the closing one, and adds the lines that it takes to the row's size.
func (r *csvReader) readQuoted(line string, size *int) (text, rest string, err error) {
	var whole strings.Builder
	for {
		part, after, found := strings.Cut(line, `"`)
		closed := found && !strings.HasPrefix(after, `"`)
		if closed && whole.Len() == 0 {
			return part, after, nil
		}
		whole.WriteString(part)
		switch {
		case closed:
			return whole.String(), after, nil
		case found:
			whole.WriteByte('"')
			line = after[1:]
			continue
		}
		line, err = r.nextLine()
		switch *size += len(line); {
		case errors.Is(err, io.EOF):
			return "", "", errOpenQuote
		case err != nil:
			return "", "", err
		case *size > maxRowBytes:
			return "", "", errLongRow
		}
	}
}

func (row tableRow) blank() bool {
	return !slices.ContainsFunc(row.cells, func(c cell) bool { return !c.blank() })
}

func (row tableRow) decoded() bool {
	return !slices.ContainsFunc(row.cells, func(c cell) bool { return !utf8.ValidString(c.text) })
}

// oneCell reports whether a row has nothing after its first cell.
func (row tableRow) oneCell() bool { return tableRow{cells: row.cells[1:]}.blank() }

// size is about how much memory the row takes.
func (row tableRow) size() (bytes int) {
	for _, c := range row.cells {
		bytes += len(c.text) + 24
	}
	return bytes
}
