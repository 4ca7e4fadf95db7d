package trace

import (
	"encoding/binary"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/bloom"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/radix"
)

// mentions name tainted versions, each with the hash of its key. A read is taken for one of them only
// if both agree, so a mix-up needs two keys with the same version as well as the same 64 bits.
type mentions struct {
	versions []hlc.Timestamp
	hashes   []uint64
}

const hashBytes = 8

func (m *mentions) add(version hlc.Timestamp, hash uint64) {
	m.versions, m.hashes = append(m.versions, version), append(m.hashes, hash)
}

func (m *mentions) len() int { return len(m.versions) }

func (m *mentions) sort(pace func()) {
	if slices.IsSorted(m.versions) {
		return
	}
	items := make([]radix.Item, m.len())
	for i, version := range m.versions {
		items[i] = radix.Item{Digits: uint64(version), Place: uint32(i)}
	}
	radix.ByDigits(items, pace)
	hashes := make([]uint64, m.len())
	for i, item := range items {
		m.versions[i], hashes[i] = hlc.Timestamp(item.Digits), m.hashes[item.Place]
	}
	m.hashes = hashes
}

// appendMention encodes the gap from the version before, and the hash without its lowest bytes.
func appendMention(to []byte, gap hlc.Timestamp, hash uint64, cut uint32) []byte {
	to = binary.LittleEndian.AppendUint64(binary.AppendUvarint(to, uint64(gap)), hash>>(8*cut))
	return to[:len(to)-int(cut)]
}

// take removes the first n at most, which must be in order, and encodes them.
func (m *mentions) take(n int) (encoded []byte) {
	n = min(n, m.len())
	encoded = make([]byte, 0, 12*n)
	var last hlc.Timestamp
	for i, version := range m.versions[:n] {
		encoded, last = appendMention(encoded, version-last, m.hashes[i], 0), version
	}
	m.versions, m.hashes = m.versions[n:], m.hashes[n:]
	return encoded
}

func (m *mentions) addEncoded(encoded []byte, pace func()) error {
	m.versions, m.hashes = slices.Grow(m.versions, len(encoded)/(hashBytes+1)), slices.Grow(m.hashes, len(encoded)/(hashBytes+1))
	s := stream{rest: encoded}
	for s.next() {
		if m.add(s.version, s.hash); m.len()%visitsPerPace == 0 {
			pace()
		}
	}
	return s.err()
}

// sought are the mentions of one round, ready for look-ups.
type sought struct {
	mentions
	filter bloom.Filter // of versions, or nil
	// cut is how many bytes their hashes lack.
	cut uint32
}

// scatter spreads a version's bits, as the filter needs.
func scatter(version hlc.Timestamp) uint64 {
	const golden = 0x9e3779b97f4a7c15
	mixed := uint64(version) * golden
	return (mixed ^ mixed>>32) * golden
}

// soughtOf takes mentions that are in order.
func soughtOf(m mentions, pace func()) *sought {
	s := &sought{m, bloom.New(m.len()), 0}
	for i, version := range s.versions {
		if s.filter.Add(scatter(version)); i%visitsPerPace == 0 {
			pace()
		}
	}
	return s
}

// strikeFrom returns those of some encoded mentions that are not sought.
func (s *sought) strikeFrom(encoded []byte, pace func()) []byte {
	var rest mentions
	for m, read := (stream{rest: encoded}), 1; m.next(); read++ {
		if !s.mayHave(m.version) || !s.has(m.version, m.hash) {
			rest.add(m.version, m.hash)
		}
		if read%visitsPerPace == 0 {
			pace()
		}
	}
	return rest.take(rest.len())
}

func (s *sought) mayHave(version hlc.Timestamp) bool {
	return s.filter == nil || s.filter.MayHave(scatter(version))
}

func (s *sought) has(version hlc.Timestamp, hash uint64) bool {
	i, _ := slices.BinarySearch(s.versions, version)
	for ; i < s.len() && s.versions[i] == version; i++ {
		if s.hashes[i] == hash>>(8*s.cut) {
			return true
		}
	}
	return false
}
