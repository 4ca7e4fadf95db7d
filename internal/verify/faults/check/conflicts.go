package check

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	pb "github.com/harbor-mutual/recant/recantpb"
)

const (
	edited  = pb.ConflictKind_CONFLICT_KIND_EDITED
	linked  = pb.ConflictKind_CONFLICT_KIND_LINKED
	derived = pb.ConflictKind_CONFLICT_KIND_DERIVED
)

func (u *undo) findOutcomes() {
	u.edited, u.undone, u.linked = map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, list := range u.Conflicts {
		for _, listed := range list.List {
			u.linked[listed.Key] = listed.Kind == linked
		}
	}
	for _, list := range u.Outcomes {
		for _, k := range list.Keys {
			if list.State == complete && k.Outcome == conflict {
				u.edited[k.Key] = true
			}
			if list.State == complete && k.Outcome == alreadyUndone {
				u.undone[k.Key] = true
			}
		}
	}
}

// findTainted needs no moment, since a change's taint depends only on earlier changes. It goes in history's order,
// as what a lookup read depends on all the taint before it.
func (u *undo) findTainted(isSource func(*entry) bool) {
	u.tainted, u.taintedKeys = map[*entry]bool{}, map[string]bool{}
	for _, e := range u.entries {
		spoils := func(read *entry) bool { return !u.putsRight(e, read) }
		if !u.tainted[e] && (isSource(e) || len(u.tainted) > 0 && slices.ContainsFunc(u.lookedUp(e.Scans), spoils)) {
			u.taint(e)
		}
	}
}

func (u *undo) taint(e *entry) {
	u.tainted[e] = true
	for queue := []*entry{e}; len(queue) > 0; queue = queue[1:] {
		u.taintedKeys[queue[0].Key] = true
		for _, heir := range queue[0].heirs {
			if !u.tainted[heir] && !u.putsRight(heir, queue[0]) {
				u.tainted[heir], queue = true, append(queue, heir)
			}
		}
	}
}

func (u *undo) isOwnResolve(e *entry) bool { return e.Op == pb.Op_OP_RESOLVE && e.Rollback == u.id }

// settles is false for a resolve that was itself built on a bad value.
func (u *undo) settles(e *entry) bool { return u.isOwnResolve(e) && !u.tainted[e] }

// readTainted reports whether a change read a version, and that is tainted.
func (u *undo) readTainted(e *entry, read *pb.Ref) bool {
	source := u.find(read.Key, read.Version)
	return u.tainted[source] && (hasRef(e.read, read) || slices.Contains(u.lookedUp(e.Scans), source))
}

// drawn returns the versions that a resolve read, apart from the one that it replaced, oldest first.
func (u *undo) drawn(e *entry) (sources []*entry) {
	for _, read := range e.Reads {
		if source := u.find(e.Key, read.Version); e.Op == pb.Op_OP_RESOLVE && source != nil && read.Version < e.Prev {
			sources = append(sources, source)
		}
	}
	slices.SortFunc(sources, inHistoryOrder)
	return sources
}

// scannedPast returns the older versions of its own key that a resolve with scans or lookups read.
func (u *undo) scannedPast(e *entry) []*entry {
	if e.Op != pb.Op_OP_RESOLVE || len(e.Scans) == 0 {
		return nil
	}
	sources := slices.Clone(u.lookedUp(e.Scans))
	for _, read := range e.read {
		sources = append(sources, u.find(read.Key, read.Version))
	}
	return slices.DeleteFunc(sources, func(s *entry) bool { return s == nil || s.Key != e.Key || s.Version >= e.Prev })
}

// trail returns a key's trail from head back, newest first.
func (u *undo) trail(head *entry) (trail []*entry) {
	for _, e := range u.line(head) {
		trail = append(trail, e)
		sources := append(u.drawn(e), u.scannedPast(e)...)
		slices.SortFunc(sources, inHistoryOrder)
		if i := slices.IndexFunc(sources, func(s *entry) bool { return u.tainted[s] }); i >= 0 && !u.isTarget[e] && !u.settles(e) {
			return append(trail, u.trail(sources[i])...)
		}
	}
	return trail
}

// hasReturned reports whether a target on head's line is one that the rollback found undone, and so left alone.
func (u *undo) hasReturned(head, target *entry) bool {
	i := slices.IndexFunc(u.byKey[head.Key], func(e *entry) bool { return e.Op == pb.Op_OP_REVERT && e.Rollback == u.id })
	if i < 0 {
		return u.undone[head.Key]
	}
	own := u.byKey[head.Key][i]
	for e := head; e != nil && e.Version > own.Version; {
		back := e.Prev
		if e.Op == pb.Op_OP_REVERT {
			if back = e.Restores; back < own.Restores && back >= target.Version {
				return true
			}
		}
		e = u.find(e.Key, min(back, e.Version-1))
	}
	return false
}

// standing is what the conflict list should say of a key with a given newest change.
type standing struct {
	// kind is zero if the key is not listed.
	kind pb.ConflictKind
	// firstTainted is the first tainted flagged change, and onset the first target or tainted change since the last resolve.
	firstTainted, onset *entry
	// overtaken is the key's first target, if the key may have become a conflict with no target on its line, and has
	// no target and no resolve on its trail. The moment of a decision leaves no trace in the ledger, so mustBeOpen and
	// mayBeOpen differ if the key was a conflict of both sorts while the rollback ran.
	overtaken             *entry
	mustBeOpen, mayBeOpen bool
}

func (u *undo) standing(head *entry) (s standing) {
	if head == nil {
		return s
	}
	var oldestTarget *entry
	resolved := false
	for _, e := range slices.Backward(u.trail(head)) {
		switch {
		case u.settles(e):
			s.onset, resolved = nil, true
		case u.tainted[e] && s.onset == nil:
			s.onset = e
		}
		if u.isTarget[e] {
			oldestTarget = cmp.Or(oldestTarget, e)
		} else if u.tainted[e] {
			s.firstTainted = cmp.Or(s.firstTainted, e)
		}
	}
	switch {
	case u.edited[head.Key] && u.linked[head.Key]:
		s.kind = linked
	case u.edited[head.Key]:
		s.kind = edited
	case s.firstTainted != nil, oldestTarget != nil && u.hasReturned(head, oldestTarget):
		s.kind = derived
	default:
		return standing{}
	}
	surely := false
	if targets := u.targets[head.Key]; s.kind == edited && oldestTarget == nil && !resolved && len(targets) > 0 && targets[0].Op == pb.Op_OP_REVERT {
		heads := u.decidedOn(head.Key, conflict, complete)
		all := len(heads)
		heads = slices.DeleteFunc(heads, func(e *entry) bool {
			return slices.ContainsFunc(u.line(e), func(e *entry) bool { return u.isTarget[e] })
		})
		if len(heads) > 0 {
			s.overtaken, surely = targets[0], len(heads) == all
		}
	}
	s.mustBeOpen, s.mayBeOpen = s.onset != nil || surely, s.onset != nil || s.overtaken != nil
	return s
}

// conflictsAt returns the keys that should be listed as of a moment.
func (u *undo) conflictsAt(asOf uint64) map[string]standing {
	suspects := maps.Clone(u.edited)
	for e := range u.tainted {
		suspects[e.Key] = true
	}
	conflicts := map[string]standing{}
	for key := range suspects {
		if s := u.standing(u.at(key, asOf)); s.kind != 0 {
			conflicts[key] = s
		}
	}
	return conflicts
}

// exactConflicts: a complete rollback's conflict list has nothing missing and nothing extra, as of its as_of.
func (c *checker) exactConflicts() {
	for _, u := range c.undos {
		for _, list := range u.Conflicts {
			c.compareConflicts(u, list)
		}
	}
}

func (c *checker) compareConflicts(u *undo, list history.Conflicts) {
	asOf := list.AsOf[0]
	byKey := func(a, b *pb.Conflict) int { return strings.Compare(a.Key, b.Key) }
	if !c.holds(strictlySorted(list.List, byKey) && allEqual(list.AsOf, asOf)) {
		c.failf("the conflicts of rollback %s (%v) are out of order, or their pages are as of %x", u.id, list.Call, list.AsOf)
	}
	unlisted := u.conflictsAt(asOf)
	for _, got := range list.List {
		want, expected := unlisted[got.Key]
		delete(unlisted, got.Key)
		rightState := got.State == pb.ConflictState_CONFLICT_STATE_OPEN && want.mayBeOpen ||
			got.State == pb.ConflictState_CONFLICT_STATE_RESOLVED && !want.mustBeOpen
		rightCause := want.kind != derived || want.firstTainted == nil && got.Because == nil ||
			got.Because != nil && want.firstTainted != nil && u.readTainted(want.firstTainted, got.Because)
		rightKind := got.Kind == want.kind && (got.Kind != edited || u.couldBe(got.Key, conflict, complete)) && (got.Kind != linked || u.couldBeLinked(got.Key, complete))
		if !c.holds(expected && rightKind && rightState && rightCause) {
			c.failf("rollback %s as of %v (%v) lists {%v}; it should be %v, open: %t, with the first tainted flagged change %v",
				u.id, version(asOf), list.Call, got, want.kind, want.mayBeOpen, want.firstTainted)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(unlisted)) {
		c.failf("rollback %s as of %v (%v) does not list %s, which is %v, with the first tainted flagged change %v",
			u.id, version(asOf), list.Call, key, unlisted[key].kind, unlisted[key].firstTainted)
	}
}
