package intake

import (
	"cmp"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/width"

	"github.com/harbor-mutual/recant/internal/readable"
)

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
	return value.Kind() == '0' && value.IsValid() && cell == strings.TrimSpace(cell)
}

func allDigits(text string) bool {
	return text != "" && !strings.ContainsFunc(text, func(r rune) bool { return digitOnly(r) < 0 })
}

func looksNumeric(cell string) bool {
	if !strings.ContainsAny(cell, "0123456789０１２３４５６７８９") {
		return false
	}
	cell, _ = cutCurrency(strings.Trim(cell, "% \t\u00a0\u202f"))
	_, withPoint := numberOf(cell, false)
	_, withComma := numberOf(cell, true)
	return withPoint || withComma
}

// mayBeID reports whether a JSON number could as well be a code, such as 12E3, or what a spreadsheet has left of one.
func mayBeID(number string) bool {
	e := max(strings.IndexByte(number, 'e'), strings.IndexByte(number, 'E'))
	return e > 0 && (allDigits(number[:e]) && allDigits(number[e+1:]) || readable.IsRounded(number) && len(number[e:]) == len("E+11") && number[e+2] != '0')
}

// mayBeThousands reports whether a JSON number, such as 250.000, could be a whole one with a point between its groups.
func mayBeThousands(number string) bool {
	whole, fraction, _ := strings.Cut(strings.TrimPrefix(number, "-"), ".")
	return len(fraction) == 3 && allDigits(fraction) && len(whole) <= 3 && whole != "0"
}

// cutCurrency takes a currency's sign from before or after the digits of an amount.
func cutCurrency(cell string) (amount, currency string) {
	at := strings.IndexFunc(cell, func(r rune) bool { return unicode.Is(unicode.Sc, r) })
	if at < 0 {
		return cell, ""
	}
	_, size := utf8.DecodeRuneInString(cell[at:])
	before, after := strings.TrimSpace(cell[:at]), strings.TrimSpace(cell[at+size:])
	if strings.ContainsFunc(before, unicode.IsDigit) && strings.ContainsFunc(after, unicode.IsDigit) {
		return cell, ""
	}
	return before + after, cell[at : at+size]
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
	cell, sign := narrow(cell), ""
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

// narrow respells full-width digits and marks, and the typographer's minus, which leave no doubt.
func narrow(cell string) string { return strings.Replace(width.Narrow.String(cell), "−", "-", 1) }

func digitOnly(r rune) rune {
	if r < '0' || r > '9' {
		return -1
	}
	return r
}
