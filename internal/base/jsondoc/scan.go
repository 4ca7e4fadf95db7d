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
	opener
	closer
	space
)

var classes = [256]uint8{
	'"': quote, '{': opener, '[': opener, '}': closer, ']': closer, ',': comma,
	' ': space, '\t': space, '\n': space, '\r': space,
}

// skipString returns the offset after the string that opens at doc[i].
func skipString(doc []byte, i int) int {
	for {
		i += 1 + bytes.IndexByte(doc[i+1:], '"')
		last := i - 1
		for doc[last] == '\\' {
			last--
		}
		if (i-last)%2 == 1 {
			return i + 1
		}
	}
}

// nameAt returns what the name that opens at doc[i] means, as unquote does, and the offset of its value.
func nameAt(scratch *[]byte, doc []byte, i int) (name []byte, value int) {
	for at := i + 1; at+8 <= len(doc); at += 8 {
		word := binary.LittleEndian.Uint64(doc[at:])
		if stops := bytesEqual(word, '"') | bytesEqual(word, '\\'); stops != 0 {
			if at += bits.TrailingZeros64(stops) / 8; doc[at] == '"' {
				return doc[i+1 : at], at + 2
			}
			break
		}
	}
	end := skipString(doc, i)
	return unquote(scratch, doc[i:end]), end + 1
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
	var s markScanner
	for ; depth > 0; i += blockBytes {
		s.scan(doc[i:])
		for rest, closed := s.closers, 1; rest != 0; rest, closed = rest&(rest-1), closed+1 {
			if depth+bits.OnesCount64(s.openers&(rest&-rest-1)) == closed {
				return i + bits.TrailingZeros64(rest) + 1
			}
		}
		depth += bits.OnesCount64(s.openers) - bits.OnesCount64(s.closers)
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
