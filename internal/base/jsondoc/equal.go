package jsondoc

import (
	"bytes"
	"maps"
)

// Equal reports whether two of Compact's outputs mean the same, however they are spelled. Strings are
// compared without their escapes, numbers by their exact decimal value, and objects whatever the order of
// their members. An empty input is an absent value. Each level of nesting is scanned a few times at most.
func Equal(a, b []byte) bool {
	switch {
	case bytes.Equal(a, b):
		return true
	case len(a) == 0 || len(b) == 0:
		return false
	case isNumber(a) && isNumber(b):
		return equalNumbers(a, b)
	case a[0] != b[0]:
		return false
	case a[0] == '"':
		var scratch []byte
		return bytes.Equal(unquote(&scratch, a), unquote(&scratch, b))
	case a[0] == '[':
		return equalArrays(a, b)
	}
	return equalObjects(a, b)
}

func equalArrays(a, b []byte) bool {
	i, j := 1, 1
	for a[i] != ']' && b[j] != ']' {
		endA, endB := skipValue(a, i), skipValue(b, j)
		if !Equal(a[i:endA], b[j:endB]) {
			return false
		}
		i, j = nextMember(a, endA), nextMember(b, endB)
	}
	return a[i] == b[j]
}

func equalObjects(a, b []byte) bool {
	i, j := 1, 1
	for a[i] != '}' && b[j] != '}' {
		inA, nextA := memberAt(a, i)
		inB, nextB := memberAt(b, j)
		if !bytes.Equal(inA.name, inB.name) {
			return maps.EqualFunc(maps.Collect(membersFrom(a, i)), maps.Collect(membersFrom(b, j)), Equal)
		}
		if !Equal(inA.value, inB.value) {
			return false
		}
		i, j = nextA, nextB
	}
	return a[i] == b[j]
}

func isNumber(value []byte) bool { return value[0] == '-' || '0' <= value[0] && value[0] <= '9' }

// A decimal is ±0.digits × 10^(point + exponent).
type decimal struct {
	negative bool
	// digits has no zero at either end, and is empty for zero. It may hold the decimal point.
	digits []byte
	point  int64
	// exponent is left as text, since it can have a million digits.
	exponent     []byte
	exponentSign int64
}

func parseDecimal(number []byte) decimal {
	d := decimal{exponentSign: 1}
	number, d.negative = bytes.CutPrefix(number, []byte("-"))
	if e := bytes.IndexAny(number, "eE"); e >= 0 {
		if number[e+1] == '-' {
			d.exponentSign = -1
		}
		number, d.exponent = number[:e], bytes.TrimLeft(number[e+1:], "+-")
	}
	whole, _, _ := bytes.Cut(number, []byte("."))
	significant := bytes.TrimLeft(number, "0.")
	d.digits, d.point = bytes.TrimRight(significant, "0."), int64(len(whole)-(len(number)-len(significant)))
	if d.point < 0 {
		d.point++ // the point was among what was skipped, and is no digit
	}
	return d
}

// exponentDigit returns the exponent's digit for a power of ten, with the exponent's sign.
func (d decimal) exponentDigit(power int) int64 {
	if power >= len(d.exponent) {
		return 0
	}
	return d.exponentSign * int64(d.exponent[len(d.exponent)-1-power]-'0')
}

func equalNumbers(textA, textB []byte) bool {
	a, b := parseDecimal(textA), parseDecimal(textB)
	if len(a.digits) == 0 || len(b.digits) == 0 {
		return len(a.digits) == len(b.digits)
	}
	if a.negative != b.negative || !equalDigits(a.digits, b.digits) {
		return false
	}
	// The points are less than a value's length apart, and a gap past that only grows with more digits.
	const farApart = 1 << 40
	var gap int64
	for power := max(len(a.exponent), len(b.exponent)) - 1; power >= 0; power-- {
		if gap = 10*gap + a.exponentDigit(power) - b.exponentDigit(power); gap > farApart || gap < -farApart {
			return false
		}
	}
	return gap == b.point-a.point
}

// equalDigits ignores a decimal point, which is never last.
func equalDigits(a, b []byte) bool {
	for len(a) > 0 && len(b) > 0 {
		a, b = bytes.TrimPrefix(a, []byte(".")), bytes.TrimPrefix(b, []byte("."))
		if a[0] != b[0] {
			return false
		}
		a, b = a[1:], b[1:]
	}
	return len(a) == len(b)
}
