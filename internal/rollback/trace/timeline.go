package trace

import (
	"hash/maphash"
	"sort"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// mark says whether a key's current version is tainted, from a moment until its next mark.
type mark struct {
	from    hlc.Timestamp
	tainted bool
}

// timeline is one key's marks, and the root of a tree of other keys' timelines, in key order. The tree
// is a treap. Each node knows over what time anything under it was tainted, so a search passes over all
// the keys that were clean again by its moment, and all those that were not yet tainted, without visiting them.
type timeline struct {
	key   string
	marks []mark // ascending, and alternating

	left, right *timeline
	priority    uint64 // no less than its children's
	// Invariant: no key in the tree is tainted before began, or from ended on.
	began, ended hlc.Timestamp
}

// timelines is such a tree.
type timelines struct {
	root *timeline
	seed maphash.Seed
	keys int
}

// update calls edit with a key's timeline, which it makes if there is none.
func (t *timelines) update(key []byte, edit func(*timeline)) {
	t.root = t.updateUnder(t.root, key, edit)
}

func (t *timelines) updateUnder(n *timeline, key []byte, edit func(*timeline)) *timeline {
	switch {
	case n == nil:
		n = &timeline{key: string(key), priority: maphash.Bytes(t.seed, key)}
		t.keys++
		edit(n)
	case string(key) < n.key:
		if n.left = t.updateUnder(n.left, key, edit); n.left.priority > n.priority {
			up := n.left
			n.left, up.right = up.right, n
			n.summarize()
			n = up
		}
	case string(key) > n.key:
		if n.right = t.updateUnder(n.right, key, edit); n.right.priority > n.priority {
			up := n.right
			n.right, up.left = up.left, n
			n.summarize()
			n = up
		}
	default:
		edit(n)
	}
	n.summarize()
	return n
}

func (n *timeline) summarize() {
	n.began, n.ended = hlc.Max, 0
	for _, m := range n.marks[:min(len(n.marks), 2)] {
		if m.tainted {
			n.began, n.ended = m.from, hlc.Max
		}
	}
	if last := len(n.marks) - 1; n.ended != 0 && !n.marks[last].tainted {
		n.ended = n.marks[last].from
	}
	for _, child := range [...]*timeline{n.left, n.right} {
		if child != nil {
			n.began, n.ended = min(n.began, child.began), max(n.ended, child.ended)
		}
	}
}

// add appends a mark, unless it changes nothing.
func (n *timeline) add(m mark) {
	if last := len(n.marks) - 1; last < 0 || n.marks[last].tainted != m.tainted {
		n.marks = append(n.marks, m)
	}
}

// cutAt drops the marks above a moment.
func (n *timeline) cutAt(moment hlc.Timestamp) {
	n.marks = n.marks[:sort.Search(len(n.marks), func(i int) bool { return n.marks[i].from > moment })]
}

// prepend adds what a key's saved spans say of the time before its first mark.
func (n *timeline) prepend(saved []span) {
	later := n.marks
	n.marks = nil
	for _, s := range saved {
		if len(later) == 0 || s.from < later[0].from {
			n.add(mark{s.from, s.state.has(tainted)})
		}
	}
	for _, m := range later {
		n.add(m)
	}
}

func (n *timeline) taintedAt(moment hlc.Timestamp) bool {
	i := sort.Search(len(n.marks), func(i int) bool { return n.marks[i].from > moment })
	return i > 0 && n.marks[i-1].tainted
}

// first returns the first key in a scan's range that was tainted at its time, or "". It calls visit for each node.
func (n *timeline) first(scan *change.Scan, visit func()) string {
	for ; n != nil && n.began <= scan.AsOf && scan.AsOf < n.ended; n = n.right {
		visit()
		place := scan.Place(n.key)
		if place < 0 {
			continue
		}
		if key := n.left.first(scan, visit); key != "" || place > 0 {
			return key
		}
		if n.taintedAt(scan.AsOf) {
			return n.key
		}
	}
	return ""
}
