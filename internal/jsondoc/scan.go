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
	opener
	closer
	comma
	space
)

var classes = [256]uint8{
	'"': quote, '{': opener, '[': opener, '}': closer, ']': closer, ',': comma,
	' ': space, '\t': space, '\n': space, '\r': space,
}

// skipString returns the offset after the string that opens at doc[i], or len(doc) if it never ends.
// Most strings are short, so eight bytes a step beats the cost of calling bytes.IndexByte.
func skipString(doc []byte, i int) int {
	const ones, highs = 0x0101010101010101, 0x8080808080808080
	for i++; i < len(doc); {
		if i+8 <= len(doc) {
			word := binary.LittleEndian.Uint64(doc[i:])
			quotes, slashes := word^(ones*'"'), word^(ones*'\\')
			// The lowest bit set marks the first zero byte of either word.
			found := ((quotes-ones)&^quotes | (slashes-ones)&^slashes) & highs
			if found == 0 {
				i += 8
				continue
			}
			i += bits.TrailingZeros64(found) / 8
		}
		switch doc[i] {
		case '"':
			return i + 1
		case '\\':
			i++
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
		switch classes[doc[i]] {
		case quote:
			i = skipString(doc, i)
			continue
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
