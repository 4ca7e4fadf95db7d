package kv

import (
	"hash/maphash"
	"slices"
	"strings"
)

// scattered holds a layer's rows whose keys come in no order, and are seldom listed. In a tree, each would
// miss the cache some twenty times. They are sorted for the DB, and for a cursor that may meet them.
type scattered struct {
	unsorted
	// newest has the place in refs of each key's last row, by the key's hash. It is nil in a Clone.
	newest map[uint64]uint32
}

// unsorted is some of a layer's rows, in order of writing.
type unsorted struct {
	refs refList
	// The keys lie within these.
	lowest, highest string
}

func (u *unsorted) add(l *Layer, ref textRef) (place uint32) {
	key, _ := l.text(ref)
	if u.refs == nil {
		u.lowest = key
	}
	u.lowest, u.highest = min(u.lowest, key), max(u.highest, key)
	return u.refs.add(ref)
}

func (u *unsorted) meets(s span) bool { return u.lowest < s.before && s.from <= u.highest }

var scatterSeed = maphash.MakeSeed()

// Scatter is Set for such a row. The key may never be Set or deferred.
func (l *Layer) Scatter(key, value string) {
	s, hash := &l.scattered, maphash.String(scatterSeed, key)
	if holder, _, taken := l.scatteredAt(hash); taken && holder != key {
		l.Set(key, value)
		return
	}
	if s.newest == nil {
		s.newest = map[uint64]uint32{}
	}
	s.newest[hash] = s.add(l, l.keep(key, value))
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
	if !s.meets(drop) {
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
func (u *unsorted) mayHave(prefix, from string) bool {
	return u.refs != nil && from <= u.highest && (u.lowest <= prefix || strings.HasPrefix(u.lowest, prefix))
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

func (u *unsorted) clone() unsorted { return unsorted{slices.Clone(u.refs), u.lowest, u.highest} }
