package trace

import (
	"encoding/binary"
	"math/bits"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// A search's millions of mentions stay encoded, and are read as streams. Decoded they take three times the memory, and fresh memory is slow.

// stream reads encoded mentions. version and hash are the last one's, with the hash shifted down by the cut.
type stream struct {
	rest    []byte
	cut     uint32
	version hlc.Timestamp
	hash    uint64
	failed  bool
}

func (s *stream) next() bool {
	if len(s.rest) == 0 {
		return false
	}
	gap, n := binary.Uvarint(s.rest)
	version, size := s.version+hlc.Timestamp(gap), hashBytes-int(s.cut)
	if n <= 0 || size < 0 || len(s.rest) < n+size || version < s.version {
		s.rest, s.failed = nil, true
		return false
	}
	if len(s.rest) >= n+hashBytes {
		s.hash = binary.LittleEndian.Uint64(s.rest[n:]) & (1<<(8*size) - 1)
	} else {
		var hash [hashBytes]byte
		copy(hash[:size], s.rest[n:])
		s.hash = binary.LittleEndian.Uint64(hash[:])
	}
	s.version, s.rest = version, s.rest[n+size:]
	return true
}

func (s *stream) err() error {
	if s.failed {
		return errMalformed
	}
	return nil
}

// merger reads several streams in the order of their versions.
type merger struct {
	// heap has the streams, each at a mention that has yet to be taken.
	heap []merged
	err  error
}

type merged struct {
	version hlc.Timestamp
	*stream
}

func (m *merger) add(encoded []byte, cut uint32) {
	s := &stream{rest: encoded, cut: cut}
	if !s.next() {
		m.note(s)
		return
	}
	m.heap = append(m.heap, merged{s.version, s})
	for i := len(m.heap) - 1; i > 0 && m.heap[i].version < m.heap[(i-1)/2].version; i = (i - 1) / 2 {
		m.heap[i], m.heap[(i-1)/2] = m.heap[(i-1)/2], m.heap[i]
	}
}

func (m *merger) note(ended *stream) {
	if ended.failed {
		m.err = errMalformed
	}
}

func (m *merger) more() bool { return len(m.heap) > 0 }

// pop takes the oldest mention. container/heap would take several times as long.
func (m *merger) pop() (version hlc.Timestamp, hash uint64) {
	h, top := m.heap, m.heap[0]
	version, hash = top.version, top.hash
	if top.next() {
		top.version = top.stream.version
	} else {
		m.note(top.stream)
		top, h[len(h)-1] = h[len(h)-1], merged{}
		if h, m.heap = h[:len(h)-1], h[:len(h)-1]; len(h) == 0 {
			return version, hash
		}
	}
	i := 0
	for child := 1; child < len(h); i, child = child, 2*child+1 {
		if child+1 < len(h) { // a branch here would be guessed wrong half of the time
			_, less := bits.Sub64(uint64(h[child+1].version), uint64(h[child].version), 0)
			child += int(less)
		}
		if top.version <= h[child].version {
			break
		}
		h[i] = h[child]
	}
	h[i] = top
	return version, hash
}

// take encodes the oldest so many, which it must have with whole hashes, without so many bytes of each.
func (m *merger) take(n int, cut uint32, pace func()) (encoded []byte) {
	encoded = make([]byte, 0, n*int(mentionBytes-cut)+binary.MaxVarintLen64+hashBytes)
	var last hlc.Timestamp
	for i := 1; i <= n; i++ {
		version, hash := m.pop()
		if encoded, last = appendMention(encoded, version-last, hash, cut), version; i%(4*visitsPerPace) == 0 {
			pace()
		}
	}
	return encoded
}

// fill replaces some mentions with the oldest, so many at most.
func (m *merger) fill(to *mentions, most int, pace func()) {
	for to.versions, to.hashes = to.versions[:0], to.hashes[:0]; m.more() && to.len() < most; {
		if to.add(m.pop()); to.len()%(4*visitsPerPace) == 0 {
			pace()
		}
	}
}
