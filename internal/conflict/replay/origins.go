package replay

import (
	"cmp"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// Another rollback's trace follows the reads that were really made, up to the version that a resolve replaces. Where a replay has
// made a value flow in some other way, its resolves must declare that. They may name bad versions, as their own rollback's trace
// passes over what they read.

// basis is what some values come from, beside the reads that were really made.
type basis struct {
	sources []change.Ref
	ranges  []change.Scan
	origins []origin
}

// origin is an earlier step that a step has read from. With unseen, no real read leads from that one to the reader.
type origin struct {
	*step
	unseen bool
}

func (b *basis) addsReads() bool { return len(b.sources)+len(b.ranges)+len(b.origins) > 0 }

// size leaves out the keys, which their lines hold.
func (b *basis) size() int { return 32*(cap(b.sources)+cap(b.origins)) + rowBytes*cap(b.ranges) }

func (b *basis) include(other *basis) {
	b.sources, b.ranges, b.origins = append(b.sources, other.sources...), append(b.ranges, other.ranges...), append(b.origins, other.origins...)
}

// noteOrigin notes the step that computed an input, if the trace cannot find all that this comes from.
func (e *evaluation) noteOrigin(v value, unseen bool) {
	if v.by != nil && (unseen || v.by.addsReads()) {
		e.origins = append(e.origins, origin{v.by, unseen})
	}
}

// mostGathered bounds the work for one set. It is far more than its resolves can declare, as many reads may become one scan.
const mostGathered = 200 * recantpb.MaxReads

// complete puts the bases of a set's origins in their place, however far back, and then shortens the whole. It reports false if that is too long.
func (g *graph) complete(b *basis) bool {
	visited := map[origin]bool{}
	for len(b.origins) > 0 {
		o := b.origins[len(b.origins)-1]
		if b.origins = b.origins[:len(b.origins)-1]; visited[o] {
			continue
		}
		if visited[o] = true; o.unseen {
			b.sources, b.origins = append(b.sources, o.realChange()), append(b.origins, origin{o.step, false})
		} else {
			b.include(&o.basis)
		}
		if len(b.sources)+len(b.ranges) > mostGathered { // most may be repeats
			if b.sources = change.SortRefs(b.sources); len(b.sources)+len(b.ranges) > mostGathered/2 {
				return false
			}
		}
	}
	seen := map[change.Scan]bool{}
	b.ranges = slices.DeleteFunc(b.ranges, func(scan change.Scan) (repeat bool) {
		repeat, seen[scan] = seen[scan], true
		return repeat
	})
	b.sources = g.withoutImplied(change.SortRefs(b.sources))
	return true
}

// realChange returns one of the versions that a step wrote, which stands for all that it read. That of its busiest key implies the most.
func (s *step) realChange() change.Ref {
	l := slices.MaxFunc(s.keys, func(a, b *line) int { return cmp.Compare(len(a.changes), len(b.changes)) })
	return change.Ref{Key: l.key, Version: hlc.Timestamp(l.actual(s.commit).GetVersion())}
}

// withoutImplied drops each of some sorted versions on which the next was built, as a trace hands its taint on to that one.
func (g *graph) withoutImplied(refs []change.Ref) []change.Ref {
	kept := refs[:0]
	for i, ref := range refs {
		if i+1 == len(refs) || refs[i+1].Key != ref.Key || !g.keys[ref.Key].handsOn(uint64(ref.Version), uint64(refs[i+1].Version)) {
			kept = append(kept, ref)
		}
	}
	return kept
}

// handsOn reports whether every change after one version, up to another, was built on the one before it.
func (l *line) handsOn(from, to uint64) bool {
	if l.base == nil || from < l.base.Version || from == recantpb.NeverExisted {
		return false
	}
	for _, e := range l.changes[l.after(from):l.after(to)] {
		if e.Overwrite || e.Op >= recantpb.Op_OP_REVERT {
			return false
		}
	}
	return true
}
