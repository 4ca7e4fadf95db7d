package intake

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

var dashes = regexp.MustCompile(`^:?-+:?$`)

// rowAbove returns a line above the header that fits it, and has a key like a row's. Sorting a file leaves those.
func (h header) rowAbove(row tableRow) (tableRow, bool) {
	for _, title := range h.titles {
		differs := func(column int) bool { return !alike(title.cells[column], row.cells[column]) }
		if !title.oneCell() && h.fits(title.cells) == nil && !slices.ContainsFunc(h.keyColumns, differs) {
			return title, true
		}
	}
	return tableRow{}, false
}

// alike reports whether two cells have as many words, and both or neither have digits and signs, or end as a label does.
func alike(a, b cell) bool {
	return !a.blank() && len(strings.Fields(a.text)) == len(strings.Fields(b.text)) && a.onlyWords() == b.onlyWords() &&
		strings.HasSuffix(a.text, ":") == strings.HasSuffix(b.text, ":")
}

func (h header) errAboveHeader(title tableRow) error {
	return h.ambiguous("if it is a title", fmt.Sprint("--header-line ", h.line),
		"%.40q is above the header, and could be a title or a row; put the header first", title.cells[0].text)
}

func (c cell) onlyWords() bool {
	return !strings.ContainsFunc(c.text, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsSpace(r) })
}

// onlyDashes reports whether a row is like the line that sqlcmd or Markdown draws under a header.
func (row tableRow) onlyDashes() bool {
	return !slices.ContainsFunc(row.cells, func(c cell) bool { return c.quoted || !c.blank() && !dashes.MatchString(c.text) })
}

// says reports whether a cell is a column's name, in any letter case and spacing.
func (c cell) says(name string) bool {
	if strings.ContainsFunc(name, unicode.IsSpace) || c.quoted {
		c.text, name = oneLine(c.text), oneLine(name)
	}
	return strings.EqualFold(c.text, name)
}

// repeatedBy reports whether a row is the header or a title again. With one column, it could be a key.
func (h header) repeatedBy(row tableRow) bool {
	shared := min(len(row.cells), len(h.names))
	isHeader := slices.EqualFunc(row.cells[:shared], h.names[:shared], cell.says) &&
		tableRow{cells: row.cells[shared:]}.blank() && strings.Join(h.names[shared:], "") == ""
	isTitle := func(title tableRow) bool {
		return title.cells[0].text == row.cells[0].text && row.oneCell() && title.oneCell()
	}
	return h.named() > 1 && (isHeader || slices.ContainsFunc(h.titles, isTitle))
}

// rivalledBy reports whether a row could be another header: that of a file which was joined on, or the true one
// below a title that has the key's name. It has most of the header's names, or the key's name in the key's column.
// In another letter case, as Idaho's ID under id, the latter counts only below IDs with digits.
func (h header) rivalledBy(row tableRow, belowID bool) bool {
	cells, key := row.cells, h.keyColumns[0]
	if len(h.names) == 1 && len(cells) == 1 && !cells[0].quoted {
		cells = nil
		for text := range strings.FieldsFuncSeq(row.cells[0].text, func(r rune) bool { return strings.ContainsRune(separators, r) }) {
			cells = append(cells, cell{text: strings.Trim(text, `" `)})
		}
	}
	at := slices.IndexFunc(cells, func(c cell) bool { return c.says(h.names[key]) })
	if at < 0 || slices.ContainsFunc(cells, func(c cell) bool { return printedVersion.MatchString(c.text) }) {
		return false
	}
	shared := 0
	for _, name := range h.names {
		if name != "" && slices.ContainsFunc(cells, func(c cell) bool { return c.says(name) }) {
			shared++
		}
	}
	return 2*shared > h.named() || at == key && (belowID || cells[at].text == h.names[key])
}

func (h header) errRival(row tableRow) error {
	if h.named() == 1 && row.oneCell() && row.cells[0].says(h.names[0]) {
		return h.ambiguous("if it is a key", "--all-rows", "%.40q could be a key, or the header again, as where two files were joined; remove the line", row.cells[0].text)
	}
	return h.ambiguous("if it is a record", fmt.Sprintf("--all-rows; or if all above it is a title, --header-line %d", row.line),
		"this row looks like a header, and differs from the one on line %d; give each table its own file", h.line)
}
