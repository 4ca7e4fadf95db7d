package kv

import (
	"slices"
	"strings"

	"github.com/tidwall/btree"
)

// rowOverheadBytes is about what a row costs in a layer beyond its key and value.
const rowOverheadBytes = 56

// Layer holds writes to one space that are newer than the layers and the DB below it. Values are
// never empty. A nil Layer is an empty one that cannot be written.
type Layer struct {
	rows    *btree.Map[string, string]
	dropped []span // in order and disjoint; they hide what lies below, not rows
	bytes   int
}

type span struct{ from, before string }

// NewLayer returns an empty layer.
func NewLayer() *Layer { return &Layer{rows: btree.NewMap[string, string](32)} }

// Set writes a row.
func (l *Layer) Set(key, value string) {
	if _, replaced := l.rows.Set(key, value); !replaced {
		l.bytes += len(key) + len(value) + rowOverheadBytes
	}
}

// Drop deletes the keys that begin with prefix and go on with something below before. Of two
// prefixes that are ever dropped from, neither may begin with the other.
func (l *Layer) Drop(prefix, before string) {
	if before == "" {
		return
	}
	drop := span{prefix, prefix + before}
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
	i, found := slices.BinarySearchFunc(l.dropped, prefix, func(s span, from string) int { return strings.Compare(s.from, from) })
	if found {
		l.dropped[i].before = max(l.dropped[i].before, drop.before)
	} else {
		l.dropped = slices.Insert(l.dropped, i, drop)
	}
}

// Get returns a key's value, or "" if it was dropped. If known is false, the answer lies below.
func (l *Layer) Get(key string) (value string, known bool) {
	if l == nil {
		return "", false
	}
	value, known = l.rows.Get(key)
	return value, known || l.hides(key)
}

func (l *Layer) hides(key string) bool {
	return slices.ContainsFunc(l.dropped, func(s span) bool { return s.from <= key && key < s.before })
}

// Bytes returns about how much memory the layer holds.
func (l *Layer) Bytes() int {
	if l == nil {
		return 0
	}
	return l.bytes
}

// Clone returns a copy that shares memory until either is written. It counts as a write to l.
func (l *Layer) Clone() *Layer {
	return &Layer{rows: l.rows.Copy(), dropped: slices.Clone(l.dropped), bytes: l.bytes}
}
