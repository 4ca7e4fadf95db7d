package check

import (
	"maps"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/faults/history"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// exactConflicts: a complete rollback's conflict list has nothing missing and nothing extra, as of its as_of.
func (c *checker) exactConflicts() {
	for _, u := range c.undos {
		edited := map[string]bool{}
		for _, list := range u.Outcomes {
			for _, k := range list.Keys {
				if list.State == complete && k.Outcome == conflict {
					edited[k.Key] = true
				}
			}
		}
		for _, list := range u.Conflicts {
			c.compareConflicts(u, list, edited)
		}
	}
}

// tainted returns the targets, and all that was built on them up to asOf.
func (u *undo) tainted(asOf uint64) map[*entry]bool {
	tainted := maps.Clone(u.isTarget)
	for queue := slices.Collect(maps.Keys(tainted)); len(queue) > 0; queue = queue[1:] {
		for _, heir := range queue[0].heirs {
			if heir.Version <= asOf && !tainted[heir] {
				tainted[heir], queue = true, append(queue, heir)
			}
		}
	}
	return tainted
}

func (c *checker) compareConflicts(u *undo, list history.Conflicts, edited map[string]bool) {
	asOf := list.AsOf[0]
	tainted := u.tainted(asOf)
	// firstFlagged has each derived key's first flagged change.
	firstFlagged := map[string]*entry{}
	suspects := map[string]bool{}
	for e := range tainted {
		suspects[e.Key] = true
	}
	for key := range suspects {
		for _, e := range u.line(c.at(key, asOf)) {
			if tainted[e] && !u.isTarget[e] && !edited[key] {
				firstFlagged[key] = e
			}
		}
	}

	byKey := func(a, b *pb.Conflict) int { return strings.Compare(a.Key, b.Key) }
	if !c.holds(strictlySorted(list.List, byKey) && allEqual(list.AsOf, asOf)) {
		c.failf("the conflicts of rollback %s (%v) are out of order, or their pages are as of %x", u.id, list.Call, list.AsOf)
	}
	listed := map[string]bool{}
	for _, got := range list.List {
		listed[got.Key] = true
		open := got.State == pb.ConflictState_CONFLICT_STATE_OPEN
		right := edited[got.Key] && got.Kind == pb.ConflictKind_CONFLICT_KIND_EDITED && (open || !u.lineHasTarget(got.Key, asOf))
		if first := firstFlagged[got.Key]; first != nil && got.Because != nil {
			right = got.Kind == pb.ConflictKind_CONFLICT_KIND_DERIVED && open &&
				hasRef(first.Reads, got.Because) && tainted[c.find(got.Because.Key, got.Because.Version)]
		}
		if !c.holds(right) {
			c.failf("rollback %s as of %v (%v) lists {%v}; edited: %t, first flagged change: %v",
				u.id, version(asOf), list.Call, got, edited[got.Key], firstFlagged[got.Key])
		}
	}
	for _, key := range slices.Concat(slices.Sorted(maps.Keys(edited)), slices.Sorted(maps.Keys(firstFlagged))) {
		if !c.holds(listed[key]) {
			c.failf("rollback %s as of %v (%v) does not list %s; edited: %t, first flagged change: %v",
				u.id, version(asOf), list.Call, key, edited[key], firstFlagged[key])
		}
	}
}

func (u *undo) lineHasTarget(key string, asOf uint64) bool {
	return slices.ContainsFunc(u.line(u.at(key, asOf)), func(e *entry) bool { return u.isTarget[e] })
}
