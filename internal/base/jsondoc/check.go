package jsondoc

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"unicode/utf8"

	"github.com/harbor-mutual/recant/recantpb"
)

// An object's names are compared one by one up to fewNames. A wider one's go through a table when it ends.
const fewNames = 32

// maxOpenNames bounds the names that a checker holds, over all the objects that are open. The largest value has fewer.
const maxOpenNames = recantpb.MaxValueBytes / 4

// unsure is what a checker's methods return in place of an offset, when they cannot vouch for the text.
const unsure = -1

// A checker vouches for ordinary JSON in one pass, about three times as fast as jsontext. It leaves to that
// whatever is invalid or unusual: escapes in names, surrogates, and names that hash alike.
type checker struct {
	doc []byte
	// high has a high bit set if any string may be more than ASCII.
	high   uint64
	spaces int
	// names has a hash of each name of the open objects.
	names, table []uint64
}

var checkers = sync.Pool{New: func() any { return new(checker) }}

// vouch reports whether doc is surely one valid value with unique names, nested within the limit, and counts its white space.
func vouch(doc []byte) (spaces int, sure bool) {
	c := checkers.Get().(*checker)
	c.doc, c.high, c.spaces, c.names = doc, 0, 0, c.names[:0]
	end := c.value(0, 0)
	if end != unsure {
		end, _ = c.token(end)
	}
	spaces, sure = c.spaces, end == len(doc) && (c.high&highs == 0 || utf8.Valid(doc))
	c.doc = nil
	checkers.Put(c)
	return spaces, sure
}

// token returns the offset and first byte of the next token. At the end that byte is zero.
func (c *checker) token(i int) (int, byte) {
	for ; i < len(c.doc); i++ {
		if first := c.doc[i]; first > ' ' || classes[first] != space {
			return i, first
		}
		c.spaces++
	}
	return i, 0
}

// value returns where the value at or after doc[i] ends. It is inside depth objects and arrays.
func (c *checker) value(i, depth int) int {
	i, first := c.token(i)
	switch first {
	case '"':
		return c.text(i+1, true)
	case '{':
		return c.object(i+1, depth+1)
	case '[':
		return c.array(i+1, depth+1)
	case 't':
		return c.word(i, "true")
	case 'f':
		return c.word(i, "false")
	case 'n':
		return c.word(i, "null")
	}
	return c.number(i)
}

func (c *checker) object(i, depth int) int {
	if depth > recantpb.MaxValueDepth {
		return unsure
	}
	i, next := c.token(i)
	if next == '}' {
		return i + 1
	}
	var seen uint64 // a bit for each name, by its hash
	for outer := len(c.names); next == '"' && len(c.names) < maxOpenNames; i, next = c.token(i + 1) {
		end := c.text(i+1, false)
		if end == unsure {
			return unsure
		}
		hash := hashName(c.doc[i:end])
		if seen&(1<<(hash>>58)) != 0 && len(c.names)-outer < fewNames && slices.Contains(c.names[outer:], hash) {
			return unsure
		}
		c.names, seen = append(c.names, hash), seen|1<<(hash>>58)
		if i, next = c.token(end); next != ':' {
			return unsure
		}
		if i = c.value(i+1, depth); i == unsure {
			return unsure
		}
		if i, next = c.token(i); next == '}' && c.closeNames(outer) {
			return i + 1
		} else if next != ',' {
			return unsure
		}
	}
	return unsure
}

// closeNames forgets an object's names, which begin at c.names[first]. It reports false if two of them hash alike.
func (c *checker) closeNames(first int) bool {
	own := c.names[first:]
	if c.names = c.names[:first]; len(own) <= fewNames {
		return true
	}
	width := bits.Len(uint(len(own))) + 1
	c.table = slices.Grow(c.table[:0], 1<<width)[:1<<width]
	clear(c.table)
	for _, hash := range own {
		slot := hash >> (64 - width)
		for ; c.table[slot] != 0; slot = (slot + 1) & (1<<width - 1) {
			if c.table[slot] == hash {
				return false
			}
		}
		c.table[slot] = hash
	}
	return true
}

// nameFactor is secret, so that no caller can pick names that crowd a table.
var nameFactor = rand.Uint64() | 1

// hashName is never zero.
func hashName(quoted []byte) uint64 {
	mix := func(sum, word uint64) uint64 {
		high, low := bits.Mul64(sum^word, nameFactor)
		return high ^ low
	}
	sum := uint64(len(quoted)) * nameFactor
	switch n := len(quoted); {
	case n >= 8:
		for at := 0; at+8 < n; at += 8 {
			sum = mix(sum, binary.LittleEndian.Uint64(quoted[at:]))
		}
		return mix(sum, binary.LittleEndian.Uint64(quoted[n-8:])) | 1
	case n >= 4:
		return mix(sum, uint64(binary.LittleEndian.Uint32(quoted))<<32|uint64(binary.LittleEndian.Uint32(quoted[n-4:]))) | 1
	}
	return mix(sum, uint64(quoted[1])) | 1
}

func (c *checker) array(i, depth int) int {
	if depth > recantpb.MaxValueDepth {
		return unsure
	}
	i, next := c.token(i)
	if next == ']' {
		return i + 1
	}
	for {
		if i = c.value(i, depth); i == unsure {
			return unsure
		}
		if i, next = c.token(i); next == ']' {
			return i + 1
		} else if next != ',' {
			return unsure
		}
		i++
	}
}

// text returns where the string that goes on at doc[i] ends.
func (c *checker) text(i int, mayEscape bool) int {
	for doc := c.doc; i < len(doc); {
		if i+8 <= len(doc) {
			word := binary.LittleEndian.Uint64(doc[i:])
			c.high |= word
			// Flipping one bit puts a quote just above the control characters. A borrow can only mark bytes after the first.
			stops := ((word ^ 2*ones - '!'*ones) | (word ^ '\\'*ones - ones)) &^ word & highs
			if stops == 0 {
				i += 8
				continue
			}
			i += bits.TrailingZeros64(stops) / 8
		}
		switch b := doc[i]; {
		case b == '"':
			return i + 1
		case b == '\\' && mayEscape:
			if i = c.escape(i + 1); i == unsure {
				return unsure
			}
		case b == '\\' || b < ' ':
			return unsure
		default:
			c.high, i = c.high|uint64(b), i+1
		}
	}
	return unsure
}

// escape returns where the escape that goes on at doc[i] ends.
func (c *checker) escape(i int) int {
	rest := c.doc[i:]
	if len(rest) == 0 {
		return unsure
	}
	switch rest[0] {
	case '"', '\\', '/', 'b', 'f', 'n', 'r', 't':
		return i + 1
	case 'u':
		if len(rest) >= 5 && isHex(rest[1]) && isHex(rest[2]) && isHex(rest[3]) && isHex(rest[4]) && (rest[1]|0x20 != 'd' || rest[2] < '8') {
			return i + 5
		}
	}
	return unsure
}

func isHex(b byte) bool { return b-'0' < 10 || b|0x20-'a' < 6 }

func (c *checker) word(i int, want string) int {
	if end := i + len(want); end <= len(c.doc) && string(c.doc[i:end]) == want {
		return end
	}
	return unsure
}

func (c *checker) number(i int) int {
	if c.at(i) == '-' {
		i++
	}
	if c.at(i) == '0' {
		i++
	} else if i = c.digits(i); i == unsure {
		return unsure
	}
	if c.at(i) == '.' {
		i = c.digits(i + 1)
	}
	if c.at(i)|0x20 != 'e' {
		return i
	}
	if i++; c.at(i) == '+' || c.at(i) == '-' {
		i++
	}
	return c.digits(i)
}

// at returns zero for an offset that is outside the text, as unsure is.
func (c *checker) at(i int) byte {
	if uint(i) < uint(len(c.doc)) {
		return c.doc[i]
	}
	return 0
}

// digits returns where a run of at least one digit ends.
func (c *checker) digits(i int) int {
	start := i
	for c.at(i)-'0' < 10 {
		i++
	}
	if i == start {
		return unsure
	}
	return i
}
