package intake

import (
	"slices"
	"strings"
	"unicode"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/internal/readable"
	"github.com/harbor-mutual/recant/recantpb"
)

// A bare value is a number, a string or a boolean that stands for a whole record. Spreadsheets and scripts make those by accident.

// printedValues are the columns of a list of conflicts that a formula would copy.
var printedValues = []string{"before", "bad", "current", "merged"}

func isBare(value jsontext.Value) bool {
	return len(value) > 0 && value.Kind() != '{' && value.Kind() != '['
}

// CheckReplaces refuses a Bare row if its record has had only objects or arrays, of the values given. An absent one does not count.
func (r *Row) CheckReplaces(values ...jsontext.Value) error {
	if !r.Bare || slices.ContainsFunc(values, isBare) || !slices.ContainsFunc(values, func(v jsontext.Value) bool { return len(v) > 0 }) {
		return nil
	}
	return recantpb.Invalidf(`the value %.40s would replace all the fields of %.100q; give the whole record, or if that is meant, give the row in JSON Lines, with "op":"put"`,
		r.Write.Value, r.Write.Key)
}

// checkWholeCell doubts a number in a column of whole values, as any other column would. JSON has no groups, but a spreadsheet writes them.
func (c *column) checkWholeCell(cell string) error {
	text := strings.TrimSpace(readable.JSON.FromCell(cell))
	switch {
	case c.declared:
	case readable.IsRounded(strings.TrimSpace(cell)): // a scan prints one with an apostrophe
		return errRounded(text)
	case (c.pointMayGroup || c.decimalComma) && mayBeThousands(text) && isPlainNumber(text):
		return recantpb.Invalidf("the value %q can be read in two ways. Correct it, or read it as %[1]s, with %s; or as %s, with %s --decimal-comma",
			text, c.typeFlag(typeJSON), strings.Replace(text, ".", "", 1), c.typeFlag(typeNumber))
	}
	return nil
}

func errRounded(text string) error {
	return recantpb.Invalidf("the value %.40q looks like a number that a spreadsheet has rounded; write it out in full", text)
}

// checkFormula refuses a zero beside an empty cell of a list of conflicts, since that is what a formula makes of one.
// No type excuses it, as one that is given for another row's sake would.
func (s *sheet) checkFormula(cell string, row tableRow) error {
	if !strings.Contains(cell, "0") || strings.ContainsAny(cell, `123456789"[{`) || strings.ContainsFunc(cell, unicode.IsLetter) {
		return nil
	}
	for _, name := range printedValues {
		if s.column(name) >= 0 && s.textUnder(name, row) == "" {
			return recantpb.Invalidf("the value %.40s may be a formula's copy of the empty cell under %q; "+
				"clear it to keep the conflict open, or if it is meant, fill that cell or remove its column", cell, name)
		}
	}
	return nil
}
