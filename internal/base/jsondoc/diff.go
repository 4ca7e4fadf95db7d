package jsondoc

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"github.com/harbor-mutual/recant/internal/store/delta"
)

// anchorBytes is the shortest run that counts as the two sides agreeing again after a difference.
// It is longer than an edit's header, so a match always pays, and longer than most member names, so
// one array element is rarely taken for another.
const anchorBytes = 16

// rewrittenBytes is the length up to which a patched field is taken to be written afresh. Searching
// such fields for what they share with their old text would cost more than the rest of the patch.
const rewrittenBytes = 512

// searchBytes bounds the differing bytes that one diff searches, as its caller holds a group's write
// lock. What is left after that is taken to be written afresh.
const searchBytes = 48 << 10

// Diff returns a small delta that turns from into exactly to, in linear time. It may overwrite buf.
// It compares bytes, so its inputs need not be JSON, and text that moved is inserted again.
func Diff(buf, from, to []byte) delta.Delta {
	var out delta.Builder
	out.Reset(buf)
	diff(&out, from, to, anchorBytes)
	return out.Delta()
}

// diff writes the edits from one side to the other. It returns the length of their common tail,
// which is left for the caller to keep. It looks for matches only in a difference longer than searchAbove.
func diff(out *delta.Builder, from, to []byte, searchAbove int) (tail int) {
	head := commonHead(from, to)
	out.Keep(head)
	from, to = from[head:], to[head:]
	tail = commonTail(from, to)
	from, to = from[:len(from)-tail], to[:len(to)-tail]

	f, t := 0, 0
	if min(len(from), len(to)) > searchAbove {
		m := matchers.Get().(*matcher)
		m.from.reset(from)
		m.to.reset(to)
		m.stepsLeft = searchBytes
		for {
			nextF, nextT, found := m.nearest(f, t)
			if !found {
				break
			}
			back := commonTail(from[f:nextF], to[t:nextT])
			same := commonHead(from[nextF:], to[nextT:])
			out.Drop(nextF - back - f)
			out.Insert(to[t : nextT-back])
			out.Keep(back + same)
			f, t = nextF+same, nextT+same
		}
		m.from.text, m.to.text = nil, nil
		matchers.Put(m)
	}
	out.Drop(len(from) - f)
	out.Insert(to[t:])
	return tail
}

type matcher struct {
	from, to  side
	stepsLeft int
}

var matchers = sync.Pool{New: func() any { return new(matcher) }}

// nearest finds an anchor that both sides have at or after f and t. It widens the search on both
// sides in step, so its cost is bounded by the difference that it steps over.
func (m *matcher) nearest(f, t int) (inFrom, inTo int, found bool) {
	lastF, lastT := len(m.from.text)-anchorBytes, len(m.to.text)-anchorBytes
	for i, j := f, t; (i <= lastF || j <= lastT) && m.stepsLeft > 0; i, j = i+1, j+1 {
		m.stepsLeft--
		if i <= lastF {
			a := m.from.anchor(i)
			if at, found := m.to.find(a, t); found {
				return i, at, true
			}
			m.from.note(a, i, f)
		}
		if j <= lastT {
			a := m.to.anchor(j)
			if at, found := m.from.find(a, f); found {
				return at, j, true
			}
			m.to.note(a, j, t)
		}
	}
	return 0, 0, false
}

// A side is one text, with a lossy index of the anchors seen in it.
type side struct {
	text  []byte
	slots []int32 // by hash: an anchor's offset plus one. Offsets already passed count as empty.
	shift uint
}

type anchor struct{ low, high uint64 }

func (s *side) reset(text []byte) {
	width := bits.Len(uint(min(len(text), searchBytes) / 2))
	s.text, s.shift = text, uint(64-width)
	s.slots = slices.Grow(s.slots[:0], 1<<width)[:1<<width]
	clear(s.slots)
}

func (s *side) anchor(at int) anchor {
	return anchor{binary.LittleEndian.Uint64(s.text[at:]), binary.LittleEndian.Uint64(s.text[at+8:])}
}

func (s *side) slot(a anchor) *int32 {
	const odd = 0x9e3779b97f4a7c15
	return &s.slots[(bits.RotateLeft64(a.low*odd, 32)^a.high)*odd>>s.shift]
}

// note records an anchor, unless a nearer one that is not before start has its slot.
func (s *side) note(a anchor, at, start int) {
	if slot := s.slot(a); int(*slot) <= start {
		*slot = int32(at + 1)
	}
}

func (s *side) find(a anchor, start int) (at int, found bool) {
	at = int(*s.slot(a)) - 1
	return at, at >= start && s.anchor(at) == a
}

// strideBytes is enough for a comparison to use the processor's vectors.
const strideBytes = 128

func commonHead(a, b []byte) int {
	n, most := 0, min(len(a), len(b))
	for n+strideBytes <= most && string(a[n:n+strideBytes]) == string(b[n:n+strideBytes]) {
		n += strideBytes
	}
	for n+8 <= most && [8]byte(a[n:]) == [8]byte(b[n:]) {
		n += 8
	}
	for n < most && a[n] == b[n] {
		n++
	}
	return n
}

func commonTail(a, b []byte) int {
	n, most := 0, min(len(a), len(b))
	for n+strideBytes <= most && string(a[len(a)-n-strideBytes:len(a)-n]) == string(b[len(b)-n-strideBytes:len(b)-n]) {
		n += strideBytes
	}
	for n+8 <= most && [8]byte(a[len(a)-n-8:]) == [8]byte(b[len(b)-n-8:]) {
		n += 8
	}
	for n < most && a[len(a)-n-1] == b[len(b)-n-1] {
		n++
	}
	return n
}
