package jsondoc

import "encoding/binary"

// blockBytes is how much text is classified at once, with a bit of a word for each byte.
const blockBytes = 64

// marks are the bytes of a block that matter to its structure. Spaces include the control characters.
type marks struct{ quotes, backslashes, openers, closers, spaces uint64 }

// A markScanner finds the brackets, braces and white space outside strings, a block at a time.
//
// Strings are too short and too varied for a loop over each: its exit is mispredicted every time.
// So this tells inside from outside by counting quotes.
type markScanner struct {
	marks
	// inString is all ones or zero, and escaped is one or zero, for the first byte of the next block.
	inString, escaped uint64
}

// scan takes the next block, which starts text. The first must not start inside a string.
func (s *markScanner) scan(text []byte) {
	if len(text) >= blockBytes {
		classify(&s.marks, (*[blockBytes]byte)(text))
	} else {
		var block [blockBytes]byte
		copy(block[:], text)
		classify(&s.marks, &block)
		s.spaces &= 1<<len(text) - 1
	}
	escaped := s.escaped
	s.escaped = 0
	for rest := s.backslashes &^ escaped; rest != 0; {
		first := rest & -rest
		escaped, s.escaped, rest = escaped|first<<1, first>>63, rest&^(first|first<<1)
	}
	inside := s.quotes &^ escaped
	inside ^= inside << 1
	inside ^= inside << 2
	inside ^= inside << 4
	inside ^= inside << 8
	inside ^= inside << 16
	inside ^= inside<<32 ^ s.inString
	s.inString = -(inside >> 63)
	s.openers, s.closers, s.spaces = s.openers&^inside, s.closers&^inside, s.spaces&^inside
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

func bytesBelow(word uint64, c byte) uint64 {
	return ^(word&lows + (0x80-uint64(c))*ones | word) & highs
}

// classifyByWords is classify for any processor.
func classifyByWords(m *marks, block *[blockBytes]byte) {
	*m = marks{}
	for at := 0; at < blockBytes; at += 8 {
		word := binary.LittleEndian.Uint64(block[at:])
		pack := func(set uint64) uint64 { return set * 0x0002040810204081 >> 56 << at }
		m.quotes |= pack(bytesEqual(word, '"'))
		m.backslashes |= pack(bytesEqual(word, '\\'))
		m.openers |= pack(bytesEqual(word|0x20*ones, '{')) // a bracket is a brace less that bit
		m.closers |= pack(bytesEqual(word|0x20*ones, '}'))
		m.spaces |= pack(bytesBelow(word, '!'))
	}
}
