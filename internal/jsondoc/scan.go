package jsondoc

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/go-json-experiment/json/jsontext"
)

// What a byte means outside a string.
const (
	plain = iota
	quote
	comma
	opener // nextMark stops at this class and those after it
	closer
	space
)

var classes = [256]uint8{
	'"': quote, '{': opener, '[': opener, '}': closer, ']': closer, ',': comma,
	' ': space, '\t': space, '\n': space, '\r': space,
}

// skipString returns the offset after the string that opens at doc[i].
func skipString(doc []byte, i int) int {
	for i++; doc[i] != '"'; i++ {
		if doc[i] == '\\' {
			i++
		}
	}
	return i + 1
}

// For working on the eight bytes of a word at once. A set of bytes is a word of their high bits.
const (
	ones  = 0x0101010101010101
	lows  = 0x7f * ones
	highs = 0x80 * ones
)

func bytesEqual(word uint64, c byte) uint64 {
	word ^= ones * uint64(c)
	return ^(word&lows + lows | word) & highs
}

// nextMark returns the offset of the first bracket, brace or white space from doc[i] on that is
// outside strings, or len(doc). doc[i] must not be inside a string. In invalid JSON it may also stop at
// other bytes.
//
// Strings are too short and too varied for a loop over each: its exit is mispredicted every time.
// So this takes a word a step, and tells inside from outside by counting quotes.
func nextMark(doc []byte, i int) int {
	var inString uint64 // 0 or 1
	for i < len(doc) {
		if i+8 <= len(doc) {
			if word := binary.LittleEndian.Uint64(doc[i:]); bytesEqual(word, '\\') == 0 {
				// The product sums each byte with those before it, so odd sums are inside strings.
				inside := (bytesEqual(word, '"')>>7 + inString) * ones << 7
				// Outside strings, only []{} have bits 6, 4 and 3, and only white space is below '!'.
				brackets, spaces := word<<1&(word<<3)&(word<<4), ^(word&lows + (0x80-'!')*ones)
				if marks := (brackets | spaces) &^ inside & highs; marks != 0 {
					return i + bits.TrailingZeros64(marks)/8
				}
				i, inString = i+8, inside>>63
				continue
			}
		}
		switch c := doc[i]; {
		case c == '"':
			inString ^= 1
		case c == '\\':
			i++
		case inString == 0 && classes[c] >= opener:
			return i
		}
		i++
	}
	return len(doc)
}

// skipValue returns the offset after the value that starts at doc[i].
func skipValue(doc []byte, i int) int {
	switch classes[doc[i]] {
	case quote:
		return skipString(doc, i)
	case opener:
		return skipOut(doc, i+1, 1)
	}
	for i < len(doc) && classes[doc[i]] == plain {
		i++
	}
	return i
}

// skipOut returns the offset after the innermost depth objects or arrays around doc[i], which must
// not be inside a string.
func skipOut(doc []byte, i, depth int) int {
	for depth > 0 {
		i = nextMark(doc, i)
		switch classes[doc[i]] {
		case opener:
			depth++
		case closer:
			depth--
		}
		i++
	}
	return i
}

// nextMember returns where the next member, or else the closing brace, starts, given where the last
// member ended.
func nextMember(doc []byte, end int) int {
	if doc[end] == ',' {
		return end + 1
	}
	return end
}

// unquote returns what a string means. If it has escapes, the result is appended to scratch.
func unquote(scratch *[]byte, quoted []byte) []byte {
	if bytes.IndexByte(quoted, '\\') < 0 {
		return quoted[1 : len(quoted)-1]
	}
	start := len(*scratch)
	*scratch, _ = jsontext.AppendUnquote(*scratch, quoted) // cannot fail on Compact's output
	return (*scratch)[start:]
}

func isObject(value []byte) bool { return len(value) > 0 && value[0] == '{' }
