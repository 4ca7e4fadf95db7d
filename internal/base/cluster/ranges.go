package cluster

import (
	"cmp"
	"fmt"
	"slices"
)

// Range is the shards that one group holds. A group's range never changes, and its number is never used
// again, so a call that names a group has said which shards it means. To divide a range is to end its
// group and begin others, in a later epoch.
type Range struct {
	Group GroupID `json:"group"`
	First uint32  `json:"first"`
	Last  uint32  `json:"last"`
	// Epoch is the version of the layout that began the group.
	Epoch uint64 `json:"epoch"`
	// Root is set for a group that comes of a split. It has the shards of its first ancestor, with whose history the group's begins.
	Root Span `json:"root,omitzero"`
}

// Span is a run of shards, both ends included.
type Span struct {
	First uint32 `json:"first"`
	Last  uint32 `json:"last"`
}

// Has reports whether a shard is in the span.
func (s Span) Has(shard uint32) bool { return s.First <= shard && shard <= s.Last }

// Covers reports whether all of another span is in this one.
func (s Span) Covers(other Span) bool { return s.Has(other.First) && s.Has(other.Last) }

// Span returns the group's own shards.
func (r Range) Span() Span { return Span{r.First, r.Last} }

// Stored returns the shards whose changes may be in the group's history. Those outside its own are its siblings'.
func (r Range) Stored() Span { return cmp.Or(r.Root, r.Span()) }

func (r Range) String() string {
	if r.First == r.Last {
		return fmt.Sprintf("shard %d", r.First)
	}
	return fmt.Sprintf("shards %d-%d", r.First, r.Last)
}

// Ranges are in the order of their shards.
//
// Invariant: a layout's ranges have every shard exactly once. With each routed call naming its range, that is
// the proof that a fan-out to AllGroups of one layout has covered every shard, or has failed.
type Ranges []Range

// EvenRanges divides shards among a new cluster's groups.
func EvenRanges(shards uint32, groups int) Ranges {
	start := func(g int) uint32 { return (uint32(g)*shards + uint32(groups) - 1) / uint32(groups) }
	ranges := make(Ranges, groups)
	for g := range ranges {
		ranges[g] = Range{Group: GroupID(g), First: start(g), Last: start(g+1) - 1, Epoch: 1}
	}
	return ranges
}

// Holding returns the range that has a shard.
func (rs Ranges) Holding(shard uint32) Range {
	low, high := 0, len(rs)-1
	for low < high { // slices.BinarySearchFunc would copy a range at each step, for each key of a batch
		if middle := (low + high) / 2; rs[middle].Last < shard {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return rs[low]
}

// find returns a group's range, if it is listed.
func (rs Ranges) find(g GroupID) (Range, bool) {
	if int(g) < len(rs) && rs[g].Group == g {
		return rs[g], true
	}
	for i := range rs {
		if rs[i].Group == g {
			return rs[i], true
		}
	}
	return Range{Group: g}, false
}

// Within returns the ranges that begin in a span.
func (rs Ranges) Within(s Span) Ranges {
	at := func(shard uint32) int {
		i, _ := slices.BinarySearchFunc(rs, shard, func(r Range, shard uint32) int { return cmp.Compare(r.First, shard) })
		return i
	}
	return slices.Clip(rs[at(s.First):at(s.Last+1)])
}

// Groups returns the ranges' groups, in order.
func (rs Ranges) Groups() []GroupID {
	ids := make([]GroupID, len(rs))
	for i, r := range rs {
		ids[i] = r.Group
	}
	return ids
}

// Even reports whether they are the ranges of a new cluster with as many groups.
func (rs Ranges) Even() bool { return slices.Equal(rs, EvenRanges(rs[len(rs)-1].Last+1, len(rs))) }

// Check returns an error unless the ranges have each of so many shards once, and each is another of so many groups.
func (rs Ranges) Check(shards uint32, groups int) error {
	next, seen := uint32(0), make([]bool, groups)
	for _, r := range rs {
		if r.First != next || r.Last < r.First || r.Last >= shards || int(r.Group) >= groups || seen[r.Group] || r.Group == ControlGroup || !r.Stored().Covers(r.Span()) {
			return fmt.Errorf("group %d has %s, where shard %d is due", r.Group, r, next)
		}
		next, seen[r.Group] = r.Last+1, true
	}
	if next != shards {
		return fmt.Errorf("no group has shard %d", next)
	}
	return nil
}

// Heirs returns, for each of the former ranges of the same shards, the groups that now hold them. It reports
// false if some group would have shards from two of those. Such a group cannot be made, as a version is
// unique only within the group that gave it.
func (rs Ranges) Heirs(former Ranges) (heirs [][]GroupID, ok bool) {
	if len(former) == 0 {
		return nil, false
	}
	heirs = make([][]GroupID, len(former))
	for i, parent := range former {
		within := rs.Within(parent.Span())
		if len(within) == 0 || within[0].First != parent.First || within[len(within)-1].Last != parent.Last {
			return nil, false
		}
		heirs[i] = within.Groups()
	}
	return heirs, true
}
