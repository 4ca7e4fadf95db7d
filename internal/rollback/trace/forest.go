package trace

import (
	"bytes"
	"slices"
	"sort"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/radix"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// forest has some of a space's periods, in the order of their places. No tree is empty. owners is nil if the places are keys.
type forest struct {
	trees  []*periodTree
	owners []owner
}

// spot is a period in a forest, or the start of the tree after the last.
type spot struct{ tree, period int }

// seek returns the first spot from one on that is not below a place.
func (f *forest) seek(at spot, place []byte) spot {
	for ; at.tree < len(f.trees); at = (spot{at.tree + 1, 0}) {
		t := f.trees[at.tree]
		if at.period = t.seek(at.period, place); at.period < len(t.periods) {
			break
		}
	}
	return at
}

func (f *forest) isBelow(at spot, place []byte) bool {
	return at.tree < len(f.trees) && bytes.Compare(f.trees[at.tree].periods[at.period].key, place) < 0
}

// least returns the period with the least key that a scan read, from a spot on, or nil unless that is below its first.
func (f *forest) least(at spot, scan *sortedScan) *period {
	h := hunt{moment: scan.asOf, below: scan.first}
	for ; f.isBelow(at, scan.high) && (h.found == nil || f.owners != nil); at = (spot{at.tree + 1, 0}) {
		h.periodTree = f.trees[at.tree]
		h.begin, h.end = at.period, h.seek(at.period, scan.high)
		if h.end-h.begin <= periodsPerLeaf {
			h.among(h.begin, h.end)
		} else {
			h.under(1, 0, h.leaves*periodsPerLeaf)
		}
	}
	return h.found
}

// periodTree has some periods in the order of their places. Each node knows over what time any under it lasted, and their least key.
type periodTree struct {
	periods []period
	owners  []owner
	// Node 1 is the root, and n has the children 2n and 2n+1.
	leaves int
	nodes  []periodNode
}

type periodNode struct {
	from, until hlc.Timestamp
	least       []byte
}

const periodsPerLeaf = 16

func newPeriodTree(encoded []byte, count int, owners []owner, pace func()) *periodTree {
	unsorted, order, r := make([]period, count), make([]radix.Item, count), codec.NewReader(encoded)
	for i := range order {
		if unsorted[i], order[i].Place = readPeriod(&r), uint32(i); i%visitsPerPace == 0 {
			pace()
		}
	}
	radix.ByKeys(order, func(i uint32) []byte { return unsorted[i].key }, pace)
	t := &periodTree{periods: make([]period, count), owners: owners, leaves: 1}
	for t.leaves*periodsPerLeaf < count {
		t.leaves *= 2
	}
	t.nodes = slices.Repeat([]periodNode{{from: hlc.Max}}, 2*t.leaves)
	for i, item := range order {
		p := &unsorted[item.Place]
		t.nodes[t.leaves+i/periodsPerLeaf].cover(periodNode{p.from, p.until, t.keyOf(p)})
		if t.periods[i] = *p; i%visitsPerPace == 0 {
			pace()
		}
	}
	for n := 2*t.leaves - 1; n > 1; n-- {
		t.nodes[n/2].cover(t.nodes[n])
	}
	return t
}

func (n *periodNode) cover(other periodNode) {
	if n.from, n.until = min(n.from, other.from), max(n.until, other.until); other.least != nil && precedes(other.least, n.least) {
		n.least = other.least
	}
}

// precedes takes nil as a bound above all keys.
func precedes(key, bound []byte) bool { return bound == nil || bytes.Compare(key, bound) < 0 }

func (t *periodTree) keyOf(p *period) []byte {
	if t.owners == nil {
		return p.key
	}
	return t.owners[p.version].key
}

// seek returns the first period from one on that is not below a place, in time that follows the logarithm of the distance.
func (t *periodTree) seek(from int, place []byte) int {
	reached := func(i int) bool { return bytes.Compare(t.periods[i].key, place) >= 0 }
	to := from
	for step := 1; to < len(t.periods) && !reached(to); step *= 2 {
		if from, to = to+1, min(to+step, len(t.periods)); step == periodsPerLeaf && !reached(len(t.periods)-1) {
			return len(t.periods)
		}
	}
	return from + sort.Search(to-from, func(i int) bool { return reached(from + i) })
}

// hunt looks among a run of a tree's periods for the one with the least key that has a moment. It passes over any that is not below the best so far.
type hunt struct {
	*periodTree
	begin, end int
	moment     hlc.Timestamp
	below      []byte
	found      *period
}

func (h *hunt) among(from, to int) {
	for i := from; i < to; i++ {
		if p := &h.periods[i]; p.from <= h.moment && h.moment < p.until && precedes(h.keyOf(p), h.below) {
			h.found, h.below = p, h.keyOf(p)
		}
	}
}

// under looks under one node, which has the periods from low to high.
func (h *hunt) under(node, low, high int) {
	n, middle := &h.nodes[node], (low+high)/2
	switch {
	case max(low, h.begin) >= min(high, h.end) || h.moment < n.from || n.until <= h.moment || !precedes(n.least, h.below):
	case node >= h.leaves:
		h.among(max(low, h.begin), min(high, h.end))
	case bytes.Equal(h.nodes[2*node].least, n.least):
		h.under(2*node, low, middle)
		h.under(2*node+1, middle, high)
	default:
		h.under(2*node+1, middle, high)
		h.under(2*node, low, middle)
	}
}
