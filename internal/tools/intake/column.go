package intake

import (
	"cmp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/internal/base/shell"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	typeText    = "text"
	typeNumber  = "number"
	typeBoolean = "boolean"
	typeJSON    = "json"
)

var types = []string{typeText, typeNumber, typeBoolean, typeJSON}

// column is a table's column on its way to being a field.
type column struct {
	index int
	name  string
	// member is the name as it begins a JSON member.
	member []byte
	// kind is one of types, or empty while no cell has shown which.
	kind string
	// declared means that the user gave the kind, so a cell that could be something else is not doubted.
	declared     bool
	decimalComma bool
	// pointMayGroup holds where commas are free to mark decimals, until a cell shows that points do.
	pointMayGroup bool
	// currency is the sign that the column's amounts may have.
	currency string
}

// settle learns what it can of the column from the table's first rows.
func (c *column) settle(sample []tableRow) error {
	sample = slices.DeleteFunc(slices.Clone(sample), func(row tableRow) bool { return row.cells[c.index].blank() })
	for _, row := range sample {
		text := row.cells[c.index].text
		if c.currency == "" {
			_, c.currency = cutCurrency(text)
		}
		if c.pointMayGroup && strings.Contains(text, ".") && isPlainNumber(text) && !mayBeThousands(text) {
			c.pointMayGroup = false
		}
	}
	if c.kind != "" || len(sample) == 0 {
		return nil
	}
	return c.infer(sample)
}

// infer gives the column the type that all its cells have. One that is mostly numbers is not taken
// for text, since that would turn every premium into a string for the sake of one "n/a".
func (c *column) infer(sample []tableRow) error {
	var numeric, booleans int
	var odd *tableRow
	for i := range sample {
		row, text := &sample[i], sample[i].cells[c.index].text
		if isCode(text) {
			c.kind = typeText
			return nil
		}
		if first, _ := utf8.DecodeRuneInString(text); unicode.IsLetter(first) {
			if _, ok := booleanOf(text); ok {
				booleans++
			}
			odd = cmp.Or(odd, row)
			continue
		}
		_, readable := c.number(text)
		if readable || looksNumeric(text) {
			numeric++
		}
		if !readable {
			odd = cmp.Or(odd, row)
		}
	}
	switch {
	case booleans == len(sample):
		c.kind = typeBoolean
	case odd == nil:
		c.kind = typeNumber
	case 2*numeric < len(sample):
		c.kind = typeText
	default:
		return atLine(odd.line, recantpb.Invalidf("the column %.40q looks like numbers, but has %.40q%s",
			c.name, odd.cells[c.index].text, c.advice(odd.cells[c.index].text, sample)))
	}
	return nil
}

// number returns a cell as a JSON number, unless the column has reason to doubt it.
func (c *column) number(text string) (string, bool) {
	if c.declared {
		amount, currency := cutCurrency(strings.TrimSpace(text))
		number, ok := numberOf(amount, c.decimalComma)
		return number, ok && (currency == "" || currency == c.currency)
	}
	number, ok := numberOf(text, c.decimalComma)
	return number, ok && !mayBeID(number) && (c.decimalComma || number == text && (!c.pointMayGroup || !mayBeThousands(number)))
}

// advice offers the ways to read an odd cell, each of which reads all the other rows too.
func (c *column) advice(odd string, rows []tableRow) string {
	ways := []string{"as text, with " + c.typeFlag(typeText)}
	for _, comma := range []bool{false, true} {
		trial := *c
		trial.declared, trial.decimalComma = true, comma
		number, ok := trial.number(odd)
		if !ok || c.decimalComma && !comma || slices.ContainsFunc(rows, func(row tableRow) bool {
			_, ok := trial.number(row.cells[c.index].text)
			return !ok
		}) {
			continue
		}
		way := "as " + number + ", with " + c.typeFlag(typeNumber)
		if comma && !c.decimalComma {
			if len(ways) > 1 && ways[1] == way {
				continue
			}
			way += " --decimal-comma"
		}
		ways = append(ways, way)
	}
	return ". Correct it, or read it " + strings.Join(ways, "; or ")
}

func (c *column) typeFlag(kind string) string {
	return "--type " + shell.Word(oneLine(c.name)+"="+kind)
}

// leavesOut reports whether a cell gives no field. Only text can be empty, and only in quotes.
func (c *column) leavesOut(cell cell) bool {
	return cell.blank() && (!cell.quoted || c.kind != typeText && c.kind != "")
}

func (c *column) appendValue(dst []byte, text string) ([]byte, error) {
	literal, ok := text, false
	switch c.kind {
	case "":
		if _, boolean := booleanOf(text); boolean || looksNumeric(text) && !isCode(text) {
			return nil, recantpb.Invalidf("the column %.40q was empty at first, and now has %.40q; give its type with --type", c.name, text)
		}
		fallthrough
	case typeText:
		return jsontext.AppendQuote(dst, text)
	case typeNumber:
		if literal, ok = c.number(text); !ok {
			return nil, recantpb.Invalidf("the column %.40q has the type number, but has %.40q%s", c.name, text, c.advice(text, nil))
		}
	case typeBoolean:
		literal, ok = booleanOf(strings.TrimSpace(text))
	case typeJSON:
		ok = jsontext.Value(text).IsValid()
	}
	if !ok {
		return nil, recantpb.Invalidf("the column %.40q has the type %s, and %.40q does not; correct it, or use %s", c.name, c.kind, text, c.typeFlag(typeText))
	}
	return append(dst, literal...), nil
}

func booleanOf(cell string) (string, bool) {
	for _, literal := range []string{"true", "false"} {
		if strings.EqualFold(cell, literal) {
			return literal, true
		}
	}
	return "", false
}
