package intake

import (
	"cmp"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/width"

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
	kind         string
	decimalComma bool
}

// infer gives the column the type that all its cells have. One that is mostly numbers is not taken
// for text, since that would turn every premium into a string for the sake of one "n/a".
func (c *column) infer(sample []tableRow, separator rune) error {
	var cells, numeric, booleans int
	var odd, doubtful *tableRow
	pointIsDecimal := separator != ';' || c.decimalComma
	for i := range sample {
		row, cell := &sample[i], sample[i].cells[c.index]
		if cell == "" {
			continue
		}
		if isCode(cell) {
			c.kind = typeText
			return nil
		}
		cells++
		if first, _ := utf8.DecodeRuneInString(cell); unicode.IsLetter(first) {
			if _, ok := booleanOf(cell); ok {
				booleans++
			}
			odd = cmp.Or(odd, row)
			continue
		}
		_, readable := numberOf(cell, c.decimalComma)
		if readable || looksNumeric(cell) {
			numeric++
		}
		if !readable || !c.decimalComma && !isPlainNumber(cell) {
			odd = cmp.Or(odd, row)
		}
		// Where cells are separated by semicolons, 1.234 is as likely to be a thousand as one.
		if !pointIsDecimal && readable && strings.Contains(cell, ".") {
			_, grouped := numberOf(cell, true)
			doubtful, pointIsDecimal = cmp.Or(doubtful, row), !grouped
		}
	}
	if !pointIsDecimal {
		odd = cmp.Or(odd, doubtful)
	}
	switch {
	case cells == 0:
	case booleans == cells:
		c.kind = typeBoolean
	case odd == nil:
		c.kind = typeNumber
	case 2*numeric < cells:
		c.kind = typeText
	default:
		return atLine(odd.line, recantpb.Invalidf("the column %.40q looks like numbers, but has %.40q. Say which it is, with "+
			"--type '%[3]s=text' or --type '%[3]s=number'; if a comma marks decimals, add --decimal-comma", c.name, odd.cells[c.index], c.name))
	}
	return nil
}

func (c *column) appendValue(dst []byte, cell string) ([]byte, error) {
	literal, ok := cell, false
	switch c.kind {
	case "":
		if _, boolean := booleanOf(cell); boolean || looksNumeric(cell) && !isCode(cell) {
			return nil, recantpb.Invalidf("the column %.40q was empty at first, and now has %.40q; give its type with --type", c.name, cell)
		}
		fallthrough
	case typeText:
		return jsontext.AppendQuote(dst, cell)
	case typeNumber:
		literal, ok = numberOf(cell, c.decimalComma)
	case typeBoolean:
		literal, ok = booleanOf(cell)
	case typeJSON:
		ok = jsontext.Value(cell).IsValid()
	}
	if !ok {
		return nil, recantpb.Invalidf("the column %.40q has the type %s, and %.40q does not; correct it, or use --type '%s=text'", c.name, c.kind, cell, c.name)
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

// isCode reports whether a cell is digits that would lose something as a number, as 01234 and +4420 would.
func isCode(cell string) bool {
	return len(cell) > 1 && (cell[0] == '0' || cell[0] == '+') && allDigits(cell[1:])
}

// isPlainNumber reports whether a cell is a JSON number.
func isPlainNumber(cell string) bool {
	whole, fraction, point := strings.Cut(strings.TrimPrefix(cell, "-"), ".")
	if allDigits(whole) && (!point || allDigits(fraction)) {
		return whole[0] != '0' || len(whole) == 1
	}
	value := jsontext.Value(cell) // it may have an exponent
	return value.Kind() == '0' && value.IsValid()
}

func allDigits(text string) bool {
	return text != "" && !strings.ContainsFunc(text, func(r rune) bool { return digitOnly(r) < 0 })
}

func looksNumeric(cell string) bool {
	if !strings.ContainsAny(cell, "0123456789０１２３４５６７８９") {
		return false
	}
	cell = strings.Trim(cell, "$€£¥% \u00a0")
	_, withPoint := numberOf(cell, false)
	_, withComma := numberOf(cell, true)
	return withPoint || withComma
}

// formatted matches a number with its thousands grouped, for each decimal mark.
var formatted = map[bool]*regexp.Regexp{
	false: regexp.MustCompile(`^(\d+|[1-9]\d{0,2}(?:[, '\x{a0}\x{202f}]\d{3})+)?(?:\.(\d+))?([eE][+-]?\d+)?$`),
	true:  regexp.MustCompile(`^(\d+|[1-9]\d{0,2}(?:[. '\x{a0}\x{202f}]\d{3})+)?(?:,(\d+))?([eE][+-]?\d+)?$`),
}

// numberOf returns a cell as a JSON number. It works on the digits, so nothing is rounded.
func numberOf(cell string, decimalComma bool) (string, bool) {
	if isPlainNumber(cell) && (!decimalComma || !strings.Contains(cell, ".")) {
		return cell, true
	}
	cell, sign := strings.Replace(width.Narrow.String(cell), "−", "-", 1), ""
	for _, marks := range [][2]string{{"-", ""}, {"(", ")"}, {"", "-"}} {
		inner, before := strings.CutPrefix(cell, marks[0])
		if inner, after := strings.CutSuffix(inner, marks[1]); before && after && sign == "" {
			cell, sign = inner, "-"
		}
	}
	parts := formatted[decimalComma].FindStringSubmatch(cell)
	if parts == nil || parts[1]+parts[2] == "" {
		return "", false
	}
	number := sign + cmp.Or(strings.Map(digitOnly, parts[1]), "0")
	if parts[2] != "" {
		number += "." + parts[2]
	}
	number += parts[3]
	return number, isPlainNumber(number)
}

func digitOnly(r rune) rune {
	if r < '0' || r > '9' {
		return -1
	}
	return r
}
