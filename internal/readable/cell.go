package readable

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/harbor-mutual/recant/internal/base/shell"
)

// Content is what a cell of our own CSV holds. Its methods write a cell that a spreadsheet shows as
// one cell of text, and read that back exactly. The console's js/lib/csv.js follows the same rule, and
// testdata/cells.json has examples for both.
type Content int

const (
	// Text is any text, such as a key.
	Text Content = iota
	// JSON is a value. Its own escapes for line breaks, spaces and the like are left as they are.
	JSON
)

// ContentOf returns what a column holds.
func ContentOf(column string) Content {
	if column == "value" || column == "before" || column == "fields" {
		return JSON
	}
	return Text
}

const (
	// ByteOrderMark begins a file, or a spreadsheet does not read it as UTF-8.
	ByteOrderMark = "\uFEFF"
	// MaxCellUnits is a little under the 32,767 UTF-16 units that a spreadsheet's cell can hold.
	MaxCellUnits = 32_700

	formulaStarts = "=+-@＝＋－＠"
	escapeBytes   = len(`\u0000`)
)

// Cell returns text as a cell.
func (c Content) Cell(text string) string {
	if text = c.Escape(text); needsApostrophe(text) {
		return "'" + text
	}
	return text
}

// Fit cuts a cell that a spreadsheet could not hold, and then says in it how long its text was.
func Fit(cell string, textBytes int) (_ string, cut bool) {
	if len(cell) <= MaxCellUnits {
		return cell, false
	}
	units := 0
	for at, r := range cell {
		if units += utf16.RuneLen(r); units > MaxCellUnits {
			return fmt.Sprintf("%s… (cut from %d bytes)", cell[:at], textBytes), true
		}
	}
	return cell, false
}

// FromCell is the inverse of Cell.
func (c Content) FromCell(cell string) string {
	if rest, marked := strings.CutPrefix(cell, "'"); marked && needsApostrophe(rest) {
		cell = rest
	}
	return c.Unescape(cell)
}

// Escape writes as \uxxxx what a terminal would obey, what a reader would trim, a separator before what
// would then be a formula, and a backslash that would be taken for the start of such an escape.
func (c Content) Escape(text string) string {
	var out []byte
	copied := 0
	for at, r := range text {
		if ' ' < r && r <= '~' && r != ';' && r != '\\' {
			continue
		}
		end := at + utf8.RuneLen(r)
		var unsafe bool
		switch {
		case r == '\\':
			_, unsafe = c.escapeAt(text[at:])
		case unicode.IsSpace(r) && (at == 0 || end == len(text)):
			unsafe = true
		case r == ';' || r == '\t' || r == '\n': // many spreadsheets split cells at these, even inside quotes
			unsafe = startsFormula(strings.TrimLeft(text[end:], `"`))
		default:
			unsafe = shell.Hidden(r)
		}
		if unsafe {
			out, copied = fmt.Appendf(append(out, text[copied:at]...), `\u%04x`, r), end
		}
	}
	if out == nil {
		return text
	}
	return string(out) + text[copied:]
}

// Unescape is the inverse of Escape. It leaves alone the escapes that Escape never writes, such as \u00e9.
func (c Content) Unescape(text string) string {
	if !strings.Contains(text, `\u`) {
		return text
	}
	var out strings.Builder
	for at := 0; at < len(text); at++ {
		if r, ok := c.escapeAt(text[at:]); ok {
			out.WriteRune(r)
			at += escapeBytes - 1
		} else {
			out.WriteByte(text[at])
		}
	}
	return out.String()
}

// escapeAt reads the escape that text begins with, if it is one that Escape writes.
func (c Content) escapeAt(text string) (rune, bool) {
	if len(text) < escapeBytes || !strings.HasPrefix(text, `\u`) || strings.ContainsAny(text[2:escapeBytes], "ABCDEF") {
		return 0, false
	}
	code, err := strconv.ParseUint(text[2:escapeBytes], 16, 16)
	r := rune(code)
	if err != nil || c == JSON && r < ' ' {
		return 0, false
	}
	return r, r == ';' || r == '\\' || shell.Hidden(r) || c == Text && unicode.IsSpace(r)
}

func startsFormula(text string) bool {
	first, _ := utf8.DecodeRuneInString(text)
	return strings.ContainsRune(formulaStarts, first)
}

// needsApostrophe looks past apostrophes, so that a cell which began with one comes back with it.
func needsApostrophe(cell string) bool {
	cell = strings.TrimLeft(cell, "'")
	return startsFormula(strings.TrimSpace(cell)) || IsRounded(cell)
}

var rounded = regexp.MustCompile(`^\d([.,]\d+)?[Ee]\+\d+$`)

// IsRounded reports whether text is like 1.23457E+11, which is what a spreadsheet leaves of a long ID.
func IsRounded(text string) bool {
	return strings.IndexByte(text, '+') > 0 && rounded.MatchString(text)
}
