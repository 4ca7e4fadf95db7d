package intake

import (
	"cmp"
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
	// pointMayGroup holds where commas are free to mark decimals.
	pointMayGroup bool
	// markShown means that some cell surely has the decimal mark, which tells how to read the others.
	markShown bool
	// currency is the sign that the column's amounts may have.
	currency string
	seen     tally
}

// tally is what a column's cells that are not blank have shown.
type tally struct {
	cells, numeric, booleans int
	code                     bool
	// odd is the first cell that is no plain number, and unsure the first that is one only if markShown.
	odd, unsure example
	// unreadable says, for a decimal point and for a decimal comma, that some cell is no amount with it.
	unreadable struct{ point, comma bool }
	// plainID means that some cell is not like 1001.0.
	plainID bool
	first   example
}

// example is a cell, or nothing if its line is zero.
type example struct {
	line int
	text string
}

// observe learns from one more row.
func (c *column) observe(row tableRow) {
	if row.cells[c.index].blank() {
		return
	}
	seen, text := &c.seen, row.cells[c.index].text
	here := example{row.line, text}
	seen.cells, seen.first = seen.cells+1, cmp.Or(seen.first, here)
	seen.plainID = seen.plainID || !zeroFraction.MatchString(text)
	seen.code = seen.code || c.kind != typeNumber && isCode(text)
	if seen.code || c.kind != "" && c.kind != typeNumber {
		return
	}
	if first, _ := utf8.DecodeRuneInString(text); unicode.IsLetter(first) {
		if _, ok := booleanOf(text); ok {
			seen.booleans++
		}
		seen.odd, seen.unreadable.point, seen.unreadable.comma = cmp.Or(seen.odd, here), true, true
		return
	}
	if c.currency == "" {
		_, c.currency = cutCurrency(text)
	}
	_, reading := c.readNumber(text)
	if reading != doubtful || looksNumeric(text) {
		seen.numeric++
	}
	switch reading {
	case doubtful:
		seen.odd = cmp.Or(seen.odd, here)
	case needsMark:
		seen.unsure = cmp.Or(seen.unsure, here)
	case showsMark:
		c.markShown = true
	case plain:
	}
	seen.unreadable.point = seen.unreadable.point || !c.isAmount(text, false)
	seen.unreadable.comma = seen.unreadable.comma || !c.isAmount(text, true)
}

// infer gives the column the type that all its cells have. One that is mostly numbers is not taken
// for text, since that would turn every premium into a string for the sake of one "n/a".
func (c *column) infer() error {
	odd := c.seen.odd
	if unsure := c.seen.unsure; !c.markShown && unsure.line > 0 && (odd.line == 0 || unsure.line < odd.line) {
		odd = unsure
	}
	switch seen := c.seen; {
	case c.kind != "" || seen.cells == 0:
	case seen.code:
		c.kind = typeText
	case seen.booleans == seen.cells:
		c.kind = typeBoolean
	case odd.line == 0:
		c.kind = typeNumber
	case 2*seen.numeric < seen.cells:
		c.kind = typeText
	default:
		return atLine(odd.line, recantpb.Invalidf("the column %.40q looks like numbers, but has %.40q%s", c.name, odd.text, c.advice(odd.text)))
	}
	return nil
}

// certainty is how surely a cell is a number, in a column that was given no type.
type certainty int

const (
	doubtful certainty = iota
	// needsMark is for a cell such as 1.234 beside semicolons, or 912 345 678 with a decimal comma.
	needsMark
	plain
	showsMark
)

func (c *column) readNumber(text string) (string, certainty) {
	number, ok := numberOf(text, c.decimalComma)
	if ok && number != text {
		text = narrow(text)
	}
	switch {
	case !ok || mayBeID(number) || !c.decimalComma && number != text:
		return "", doubtful
	case c.decimalComma && strings.Contains(text, ","):
		return number, showsMark
	case c.decimalComma && number != text && (!isPlainNumber(text) || !mayBeThousands(text)),
		c.pointMayGroup && mayBeThousands(number):
		return number, needsMark
	case !c.decimalComma && strings.Contains(text, "."):
		return number, showsMark
	}
	return number, plain
}

// amount reads a cell that the user has called a number.
func (c *column) amount(text string, decimalComma bool) (string, bool) {
	amount, currency := cutCurrency(strings.TrimSpace(text))
	number, ok := numberOf(amount, decimalComma)
	return number, ok && (currency == "" || currency == c.currency)
}

func (c *column) isAmount(text string, decimalComma bool) bool {
	_, ok := c.amount(text, decimalComma)
	return ok
}

// number returns a cell as a JSON number, unless the column has reason to doubt it.
func (c *column) number(text string) (string, bool) {
	if c.declared {
		return c.amount(text, c.decimalComma)
	}
	number, reading := c.readNumber(text)
	return number, reading > needsMark || reading == needsMark && c.markShown
}

// advice offers the ways to read an odd cell, each of which reads all the other rows too.
func (c *column) advice(odd string) string {
	ways := []string{"as text, with " + c.typeFlag(typeText)}
	for _, comma := range []bool{false, true} {
		number, ok := c.amount(odd, comma)
		if !ok || comma && c.seen.unreadable.comma || !comma && (c.decimalComma || c.seen.unreadable.point) {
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
	case "": // the file has changed since its first reading, or the cell is blank
		if _, boolean := booleanOf(text); boolean || looksNumeric(text) && !isCode(text) {
			return nil, recantpb.Invalidf("the column %.40q was empty at first, and now has %.40q; give its type with --type", c.name, text)
		}
		fallthrough
	case typeText:
		return jsontext.AppendQuote(dst, text)
	case typeNumber:
		if literal, ok = c.number(text); !ok {
			return nil, recantpb.Invalidf("the column %.40q has the type number, but has %.40q%s", c.name, text, c.advice(text))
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
