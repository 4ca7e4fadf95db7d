package jsondoc

import (
	"encoding/binary"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/recantpb"
)

// A sort key stands for a scalar. Keys compare as bytes in the order of their values, equal values have one key, and no key
// begins with another. A value past the limits below is rounded to a key that lies on the same side of every value within them.
// Keys are stored, so none of this may change.

// A sort key's first byte. Its upper half is the value's type.
const (
	nullKey                           = 0x10
	falseKey, trueKey                 = 0x20, 0x21
	negativeKey, zeroKey, positiveKey = 0x30, 0x31, 0x32 // then an exponent, digits and a zero, all inverted if it is negative
	stringKey                         = 0x40             // then its bytes, each plus one, and a zero

	typeMask      = 0xf0
	exponentBytes = 4
	exponentBias  = 1 << 31
)

// FieldAt returns the value at a path in Compact's output, or nil. It does not go inside arrays.
func FieldAt(doc []byte, path []string) []byte {
	if len(doc) == 0 {
		return nil
	}
	var unquoted []byte
	at := 0
	for _, part := range path {
		if doc[at] != '{' {
			return nil
		}
		for at++; ; at = nextMember(doc, skipValue(doc, at)) {
			if doc[at] == '}' {
				return nil
			}
			var name []byte
			if name, at = nameAt(&unquoted, doc, at); string(name) == part {
				break
			}
		}
	}
	return doc[at:skipValue(doc, at)]
}

// AppendSortKey appends a compact value's sort key. It appends nothing for an array, an object or no value.
func AppendSortKey(dst, value []byte) []byte {
	dst, _ = appendSortKey(dst, value)
	return dst
}

// SortsExactly reports whether a compact value is within the limits, so that no other value has its sort key.
func SortsExactly(value []byte) bool {
	_, exact := appendSortKey(nil, value)
	return exact
}

func appendSortKey(dst, value []byte) (_ []byte, exact bool) {
	switch {
	case len(value) == 0 || classes[value[0]] == opener:
		return dst, false
	case value[0] == 'n':
		return append(dst, nullKey), true
	case value[0] == 'f':
		return append(dst, falseKey), true
	case value[0] == 't':
		return append(dst, trueKey), true
	case value[0] == '"':
		return appendStringKey(dst, unquote(new([]byte), value))
	}
	return appendNumberKey(dst, parseDecimal(value))
}

func appendStringKey(dst, text []byte) (_ []byte, exact bool) {
	dst = append(dst, stringKey)
	characters := 0
	for _, b := range text {
		if utf8.RuneStart(b) {
			if characters++; characters > recantpb.MaxLookupChars+1 {
				break
			}
		}
		dst = append(dst, b+1)
	}
	return append(dst, 0), characters <= recantpb.MaxLookupChars
}

func appendNumberKey(dst []byte, d decimal) (_ []byte, exact bool) {
	if len(d.digits) == 0 {
		return append(dst, zeroKey), true
	}
	const most = recantpb.MaxLookupExponent
	var power int64 // of the first digit
	for _, digit := range d.exponent {
		power = min(10*power+int64(digit-'0'), 4*most)
	}
	power = power*d.exponentSign + d.point - 1
	if exact = -most <= power && power <= most; !exact {
		power, d.digits = min(max(power, -most-1), most+1), []byte("1")
	}
	start, digits := len(dst), 0
	dst = binary.BigEndian.AppendUint32(append(dst, positiveKey), uint32(power+exponentBias))
	for _, digit := range d.digits {
		if digits == recantpb.MaxLookupDigits {
			dst, exact = append(dst, '1'), false
			break
		}
		if digit != '.' {
			dst, digits = append(dst, digit), digits+1
		}
	}
	if dst = append(dst, 0); d.negative {
		dst[start] = negativeKey
		invert(dst[start+1:])
	}
	return dst, exact
}

func invert(text []byte) {
	for i := range text {
		text[i] = ^text[i]
	}
}

// CutSortKey splits text that begins with a sort key. The key is empty if it does not.
func CutSortKey(text string) (key, rest string) {
	length := 0
	endsWith := func(from int, last byte) {
		if i := strings.IndexByte(text[min(from, len(text)):], last); i >= 0 {
			length = from + i + 1
		}
	}
	if text != "" {
		switch text[0] {
		case nullKey, falseKey, trueKey, zeroKey:
			length = 1
		case negativeKey:
			endsWith(1+exponentBytes+1, 0xff)
		case positiveKey:
			endsWith(1+exponentBytes+1, 0)
		case stringKey:
			endsWith(1, 0)
		}
	}
	return text[:length], text[length:]
}

// TypeBounds returns text at or below, and text above, all the sort keys of one key's type.
func TypeBounds(key string) (low, high string) {
	return string([]byte{key[0] & typeMask}), string([]byte{key[0] | 0xff&^typeMask})
}

// ValueOfSortKey returns a value that has a sort key.
func ValueOfSortKey(key string) []byte {
	body, sign := []byte(key[1:max(len(key)-1, 1)]), ""
	switch key[0] {
	case nullKey:
		return []byte("null")
	case falseKey:
		return []byte("false")
	case trueKey:
		return []byte("true")
	case zeroKey:
		return []byte("0")
	case stringKey:
		for i := range body {
			body[i]--
		}
		quoted, _ := jsontext.AppendQuote(nil, body) // it was cut between characters
		return quoted
	case negativeKey:
		invert(body)
		sign = "-"
	}
	const longestPlain = 20
	switch power, digits := int(int64(binary.BigEndian.Uint32(body))-exponentBias), body[exponentBytes:]; {
	case power < -longestPlain || power > longestPlain:
		return fmt.Appendf(nil, "%s%se%d", sign, digits, power+1-len(digits))
	case power < 0:
		return fmt.Appendf(nil, "%s0.%s%s", sign, strings.Repeat("0", -power-1), digits)
	case power+1 < len(digits):
		return fmt.Appendf(nil, "%s%s.%s", sign, digits[:power+1], digits[power+1:])
	default:
		return fmt.Appendf(nil, "%s%s%s", sign, digits, strings.Repeat("0", power+1-len(digits)))
	}
}
