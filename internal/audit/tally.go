package audit

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// tally counts changes by name in bounded memory. It is exact until it has met more than twice its
// capacity in names, and they take more than its room. Then it drops the rarest, and remembers how much
// that can have lost.
//
// Invariant: a name that is held has from Changes to Changes+MaybeMore changes, and any other has at
// most othersAtMost.
type tally struct {
	capacity     int
	roomBytes    int
	counts       map[string]*recantpb.Count
	bytes        int // of counts
	othersAtMost uint64
}

// countOverheadBytes is the memory of a count, apart from its name.
const countOverheadBytes = 144

func newTally(capacity int) *tally {
	return &tally{capacity: capacity, counts: map[string]*recantpb.Count{}}
}

// add counts a change, once however often it is added. Versions must not fall from call to call.
func (t *tally) add(name string, commit, version hlc.Timestamp) {
	if count := t.counts[name]; count == nil || count.Last != uint64(version) {
		t.addMany(name, 1, commit, version)
	}
}

// addMany counts some changes, of which it is given the first version and the last.
func (t *tally) addMany(name string, changes uint64, first, last hlc.Timestamp) {
	if count := t.counts[name]; count != nil {
		count.Changes, count.First, count.Last = count.Changes+changes, min(count.First, uint64(first)), max(count.Last, uint64(last))
		return
	}
	name = strings.Clone(name) // it may be a part of something large
	t.insert(&recantpb.Count{Name: name, Changes: changes, First: uint64(first), Last: uint64(last)})
	t.bound()
}

// insert adds a name that is not held, and so may have been dropped before.
func (t *tally) insert(count *recantpb.Count) {
	count.MaybeMore += t.othersAtMost
	t.counts[count.Name] = count
	t.bytes += countOverheadBytes + len(count.Name)
}

// merge adds the tally of other changes. It takes over that one's counts.
func (t *tally) merge(other *recantpb.Breakdown) {
	if other.OthersAtMost > 0 {
		for _, count := range t.counts {
			count.MaybeMore += other.OthersAtMost // taken back below for the names that other holds
		}
	}
	for _, theirs := range other.Counts {
		count := t.counts[theirs.Name]
		if count == nil {
			t.insert(theirs)
			continue
		}
		count.Changes += theirs.Changes
		count.MaybeMore += theirs.MaybeMore - other.OthersAtMost
		count.First, count.Last = min(count.First, theirs.First), max(count.Last, theirs.Last)
	}
	t.othersAtMost += other.OthersAtMost
	t.bound()
}

func atMost(c *recantpb.Count) uint64 { return c.Changes + c.MaybeMore }

func certain(c *recantpb.Count) uint64 { return c.Changes }

// bound ranks by what a name may have, which lets a newcomer catch up with those that came early.
func (t *tally) bound() {
	if len(t.counts) > 2*t.capacity && t.bytes > t.roomBytes {
		t.keep(t.capacity, atMost)
	}
}

// keep drops all but the n names that rank highest, and returns those in order.
func (t *tally) keep(n int, rank func(*recantpb.Count) uint64) []*recantpb.Count {
	counts := slices.SortedFunc(maps.Values(t.counts), func(a, b *recantpb.Count) int {
		return cmp.Or(cmp.Compare(rank(b), rank(a)), strings.Compare(a.Name, b.Name))
	})
	n = min(n, len(counts))
	for _, dropped := range counts[n:] {
		t.othersAtMost = max(t.othersAtMost, atMost(dropped))
		t.bytes -= countOverheadBytes + len(dropped.Name)
		delete(t.counts, dropped.Name)
	}
	return counts[:n]
}

// largest ends the tally, and returns at most n counts, the largest first.
func (t *tally) largest(by string, n int) *recantpb.Breakdown {
	counts := t.keep(n, certain)
	return &recantpb.Breakdown{By: by, Counts: counts, OthersAtMost: t.othersAtMost}
}

// all ends the tally, and returns its counts in no order.
func (t *tally) all(by string) *recantpb.Breakdown {
	return &recantpb.Breakdown{By: by, Counts: slices.Collect(maps.Values(t.counts)), OthersAtMost: t.othersAtMost}
}
