package kv

import (
	"iter"
	"slices"
	"strings"
	"unsafe"

	"github.com/tidwall/btree"
)

const (
	// rowOverheadBytes is about what a row costs in a layer beyond its key and value.
	rowOverheadBytes = 56
	chunkBytes       = 32 << 10
	refsPerChunk     = 2 << 10
)

// Layer holds writes to one space that are newer than the layers and the DB below it. An empty
// value deletes its row. A nil Layer is an empty one that cannot be written.
type Layer struct {
	rows      *btree.Map[string, string]
	dropped   []span // in order and disjoint; they hide what lies below, not rows
	deferred  refList
	scattered scattered
	logged    logged
	// chunks holds the text of all of them, so that the collector finds few objects to mark. Only the last one grows.
	chunks [][]byte
	bytes  int
}

// textRef is a key and then a value in a layer's chunks. Later ones have higher places.
type textRef struct {
	chunk, offset, keyBytes, valueBytes uint32
}

type span struct{ from, before string }

func (s span) has(key string) bool { return s.from <= key && key < s.before }

// NewLayer returns an empty layer.
func NewLayer() *Layer { return &Layer{rows: btree.NewMap[string, string](32)} }

// Set writes a copy of a row.
func (l *Layer) Set(key, value string) { l.rows.Set(l.text(l.keep(key, value))) }

// Defer is a much cheaper Set, for a row that need not be seen before the layer is in the DB. The key
// may not be Set or dropped afterwards.
func (l *Layer) Defer(key, value string) { l.deferred.add(l.keep(key, value)) }

func (l *Layer) keep(key, value string) textRef {
	size := len(key) + len(value)
	if n := len(l.chunks); n == 0 || cap(l.chunks[n-1])-len(l.chunks[n-1]) < size {
		l.chunks = append(l.chunks, make([]byte, 0, max(size, chunkBytes)))
	}
	last := &l.chunks[len(l.chunks)-1]
	ref := textRef{uint32(len(l.chunks) - 1), uint32(len(*last)), uint32(len(key)), uint32(len(value))}
	*last = append(append(*last, key...), value...)
	l.bytes += size + rowOverheadBytes
	return ref
}

func (l *Layer) text(ref textRef) (key, value string) {
	text := l.chunks[ref.chunk][ref.offset:][:ref.keyBytes+ref.valueBytes]
	both := unsafe.String(unsafe.SliceData(text), len(text))
	return both[:ref.keyBytes], both[ref.keyBytes:]
}

// all yields the rows in order, the deferred and the scattered ones too. It calls pace while it sorts.
func (l *Layer) all(pace func()) iter.Seq2[string, string] {
	return func(yield func(key, value string) bool) {
		rows := l.rows.Iter()
		valid := rows.First()
		for ref := range l.sortDeferred(pace) {
			key, value := l.text(ref)
			for ; valid && rows.Key() <= key; valid = rows.Next() {
				if rows.Key() != key && !yield(rows.Key(), rows.Value()) {
					return
				}
			}
			if !yield(key, value) {
				return
			}
		}
		for valid && yield(rows.Key(), rows.Value()) {
			valid = rows.Next()
		}
	}
}

// DropAll deletes the keys that begin with a prefix, which must have a byte below 0xff.
func (l *Layer) DropAll(prefix string) {
	end := []byte(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	l.drop(span{prefix, string(end)})
}

// DropBelow deletes the keys that sort below one, and begin with the same so many bytes.
func (l *Layer) DropBelow(key string, sharedBytes int) {
	if len(key) > sharedBytes {
		l.drop(span{key[:sharedBytes], key})
	}
}

func (l *Layer) drop(drop span) {
	l.dropScattered(drop)
	l.dropLogged(drop)
	var doomed []string
	l.rows.Ascend(drop.from, func(key, _ string) bool {
		if key < drop.before {
			doomed = append(doomed, key)
		}
		return key < drop.before
	})
	for _, key := range doomed {
		l.rows.Delete(key)
	}
	l.dropped = slices.DeleteFunc(l.dropped, func(s span) bool {
		meets := s.from <= drop.before && drop.from <= s.before
		if meets {
			drop = span{min(s.from, drop.from), max(s.before, drop.before)}
		}
		return meets
	})
	i, _ := slices.BinarySearchFunc(l.dropped, drop.from, func(s span, from string) int { return strings.Compare(s.from, from) })
	l.dropped = slices.Insert(l.dropped, i, drop)
}

// Get returns a key's value, or "" if it was dropped. If known is false, the answer lies below.
func (l *Layer) Get(key string) (value string, known bool) {
	if l == nil {
		return "", false
	}
	if value, known = l.getScattered(key); known {
		return value, true
	}
	value, known = l.rows.Get(key)
	return value, known || l.hides(key)
}

func (l *Layer) hides(key string) bool {
	return slices.ContainsFunc(l.dropped, func(s span) bool { return s.has(key) })
}

// Bytes returns about how much memory the layer holds.
func (l *Layer) Bytes() int {
	if l == nil {
		return 0
	}
	return l.bytes
}

// Clone returns a copy for a cursor, which shares memory until l is written. It counts as a write to l.
func (l *Layer) Clone() *Layer {
	clone := &Layer{rows: l.rows.Copy(), dropped: slices.Clone(l.dropped)}
	if l.scattered.refs != nil || l.logged.refs != nil {
		clone.scattered.unsorted, clone.logged, clone.chunks = l.scattered.clone(), logged{l.logged.clone(), l.logged.runs}, slices.Clone(l.chunks)
	}
	return clone
}
