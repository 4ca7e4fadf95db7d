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

func (m *mentions) addAll(other *mentions) {
	m.versions, m.hashes = append(m.versions, other.versions...), append(m.hashes, other.hashes...)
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

// take removes the first n at most, which must be in order, and encodes them: each is the gap from the version before, and the hash.
func (m *mentions) take(n int) []byte { return m.takeCut(n, 0) }

// takeCut leaves off each hash's lowest bytes.
func (m *mentions) takeCut(n int, cut uint32) (encoded []byte) {
	n = min(n, m.len())
	encoded = make([]byte, 0, 12*n)
	var last hlc.Timestamp
	for i, version := range m.versions[:n] {
		encoded, last = binary.LittleEndian.AppendUint64(binary.AppendUvarint(encoded, uint64(version-last)), m.hashes[i]>>(8*cut)), version
		encoded = encoded[:len(encoded)-int(cut)]
	}
	m.versions, m.hashes = m.versions[n:], m.hashes[n:]
	return encoded
}

func (m *mentions) addEncoded(encoded []byte, pace func()) error { return m.addCut(encoded, 0, pace) }

// addCut is for the result of takeCut. It leaves each hash shifted down.
func (m *mentions) addCut(encoded []byte, cut uint32, pace func()) error {
	if cut > hashBytes {
		return errMalformed
	}
	size := int(hashBytes - cut)
	m.versions, m.hashes = slices.Grow(m.versions, len(encoded)/(size+1)), slices.Grow(m.hashes, len(encoded)/(size+1))
	for last := hlc.Timestamp(0); len(encoded) > 0; {
		gap, n := binary.Uvarint(encoded)
		version := last + hlc.Timestamp(gap)
		if n <= 0 || len(encoded) < n+size || version < last {
			return errMalformed
		}
		var hash [hashBytes]byte
		encoded = encoded[n+copy(hash[:size], encoded[n:]):]
		m.add(version, binary.LittleEndian.Uint64(hash[:]))
		if last = version; m.len()%visitsPerPace == 0 {
			pace()
		}
	}
	return nil
}

// sought are the mentions of one round, ready for look-ups.
type sought struct {
	mentions
	filter bloom.Filter // of versions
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
func soughtOf(m mentions, cut uint32, pace func()) *sought {
	s := &sought{m, bloom.New(m.len()), cut}
	for i, version := range s.versions {
		if s.filter.Add(scatter(version)); i%visitsPerPace == 0 {
			pace()
		}
	}
	return s
}

// outside returns those that are not sought.
func (m *mentions) outside(s *sought) *mentions {
	some := &mentions{}
	for i, version := range m.versions {
		if !s.mayHave(version) || !s.has(version, m.hashes[i]) {
			some.add(version, m.hashes[i])
		}
	}
	return some
}

func (s *sought) mayHave(version hlc.Timestamp) bool { return s.filter.MayHave(scatter(version)) }

func (s *sought) has(version hlc.Timestamp, hash uint64) bool {
	i, _ := slices.BinarySearch(s.versions, version)
	for ; i < s.len() && s.versions[i] == version; i++ {
		if s.hashes[i] == hash>>(8*s.cut) {
			return true
		}
	}
	return false
}
