package kv

import (
	"hash/maphash"
	"slices"
	"strings"
)

// scattered holds a layer's rows whose keys come in no order, and are seldom listed. In a tree, each would
// miss the cache some twenty times. They are sorted for the DB, and for a cursor that may meet them.
type scattered struct {
	refs refList
	// newest has the place in refs of each key's last row, by the key's hash. It is nil in a Clone.
	newest map[uint64]uint32
	// The keys lie within these.
	lowest, highest string
}

var scatterSeed = maphash.MakeSeed()

// Scatter is Set for such a row. The key may never be Set or deferred.
func (l *Layer) Scatter(key, value string) {
	s, hash := &l.scattered, maphash.String(scatterSeed, key)
	if holder, _, taken := l.scatteredAt(hash); taken && holder != key {
		l.Set(key, value)
		return
	}
	ref := l.keep(key, value)
	if key, _ = l.text(ref); s.newest == nil {
		s.newest, s.lowest = map[uint64]uint32{}, key
	}
	s.newest[hash], s.lowest, s.highest = s.refs.add(ref), min(s.lowest, key), max(s.highest, key)
}

func (l *Layer) scatteredAt(hash uint64) (key, value string, ok bool) {
	place, ok := l.scattered.newest[hash]
	if ok {
		key, value = l.text(l.scattered.refs.at(place))
	}
	return key, value, ok
}

func (l *Layer) getScattered(key string) (value string, known bool) {
	if key < l.scattered.lowest || key > l.scattered.highest {
		return "", false
	}
	holder, value, ok := l.scatteredAt(maphash.String(scatterSeed, key))
	return value, ok && holder == key
}

// dropScattered makes a new list, as clones share the old one.
func (l *Layer) dropScattered(drop span) {
	s := &l.scattered
	if drop.before <= s.lowest || drop.from > s.highest {
		return
	}
	var kept refList
	for hash, place := range s.newest {
		if key, _ := l.text(s.refs.at(place)); drop.has(key) {
			delete(s.newest, hash)
		} else {
			s.newest[hash] = kept.add(s.refs.at(place))
		}
	}
	s.refs = kept
}

// mayHave reports whether any of the keys may have a prefix and be at or above from.
func (s *scattered) mayHave(prefix, from string) bool {
	return s.refs != nil && from <= s.highest && (s.lowest <= prefix || strings.HasPrefix(s.lowest, prefix))
}

// sortScattered returns a layer that has only those rows, in its tree.
func (l *Layer) sortScattered() *Layer {
	sorted := NewLayer()
	for ref := range l.sort(l.scattered.refs, func() {}) {
		sorted.rows.Load(l.text(ref))
	}
	return sorted
}

// refList is in order of writing. It grows by chunks, and so never copies.
type refList [][]textRef

func (r *refList) add(ref textRef) (place uint32) {
	if n := len(*r); n == 0 || len((*r)[n-1]) == refsPerChunk {
		*r = append(*r, make([]textRef, 0, refsPerChunk))
	}
	chunk := len(*r) - 1
	(*r)[chunk] = append((*r)[chunk], ref)
	return uint32(chunk*refsPerChunk + len((*r)[chunk]) - 1)
}

func (r refList) at(place uint32) textRef { return r[place/refsPerChunk][place%refsPerChunk] }

func (s *scattered) clone() scattered {
	return scattered{refs: slices.Clone(s.refs), lowest: s.lowest, highest: s.highest}
}
