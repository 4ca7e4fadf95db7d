package check

import (
	"maps"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	pb "github.com/harbor-mutual/recant/recantpb"
)

const (
	edited  = pb.ConflictKind_CONFLICT_KIND_EDITED
	derived = pb.ConflictKind_CONFLICT_KIND_DERIVED
)

func (u *undo) findEdited() {
	u.edited = map[string]bool{}
	for _, list := range u.Outcomes {
		for _, k := range list.Keys {
			if list.State == complete && k.Outcome == conflict {
				u.edited[k.Key] = true
			}
		}
	}
}

// findTainted needs no moment, since a change's taint depends only on earlier changes.
func (u *undo) findTainted() {
	u.tainted = maps.Clone(u.isTarget)
	for queue := slices.Collect(maps.Keys(u.tainted)); len(queue) > 0; queue = queue[1:] {
		for _, heir := range queue[0].heirs {
			if !u.tainted[heir] && !u.isOwnResolve(heir) {
				u.tainted[heir], queue = true, append(queue, heir)
			}
		}
	}
}

func (u *undo) isOwnResolve(e *entry) bool { return e.Op == pb.Op_OP_RESOLVE && e.Rollback == u.id }

// standing is what the conflict list should say of a key with a given newest change.
type standing struct {
	// kind is zero if the key is not listed.
	kind pb.ConflictKind
	// firstTainted is the first tainted flagged change, and onset the first target or flagged change since the last resolve.
	firstTainted, onset *entry
	// mustBeOpen and mayBeOpen differ only for an edited key with no target and no resolve on its line.
	// That is open or not by how it became a conflict, which leaves no trace in the ledger.
	mustBeOpen, mayBeOpen bool
}

func (u *undo) standing(head *entry) (s standing) {
	if head == nil {
		return s
	}
	isEdited, hasTarget, resolved := u.edited[head.Key], false, false
	for _, e := range slices.Backward(u.line(head)) {
		switch {
		case u.isOwnResolve(e):
			s.onset, resolved = nil, true
		case u.tainted[e] && s.onset == nil:
			s.onset = e
		}
		if hasTarget = hasTarget || u.isTarget[e]; u.tainted[e] && !u.isTarget[e] && s.firstTainted == nil {
			s.firstTainted = e
		}
	}
	switch {
	case isEdited:
		s.kind = edited
	case s.firstTainted != nil:
		s.kind = derived
	default:
		return standing{}
	}
	s.mustBeOpen = s.onset != nil
	if s.mayBeOpen = s.mustBeOpen; isEdited && !hasTarget && !resolved && len(u.targets[head.Key]) > 0 {
		s.mayBeOpen = true
		// Here every change after the key's oldest target is flagged, tainted or not.
		for _, e := range u.line(head) {
			if e.Version > u.targets[head.Key][0].Version && (s.onset == nil || e.Version < s.onset.Version) {
				s.onset, s.mustBeOpen = e, true
			}
		}
	}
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
		rightCause := want.kind != derived ||
			got.Because != nil && hasRef(want.firstTainted.read, got.Because) && u.tainted[c.find(got.Because.Key, got.Because.Version)]
		if !c.holds(expected && got.Kind == want.kind && rightState && rightCause) {
			c.failf("rollback %s as of %v (%v) lists {%v}; it should be %v, open: %t, with the first tainted flagged change %v",
				u.id, version(asOf), list.Call, got, want.kind, want.mayBeOpen, want.firstTainted)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(unlisted)) {
		c.failf("rollback %s as of %v (%v) does not list %s, which is %v, with the first tainted flagged change %v",
			u.id, version(asOf), list.Call, key, unlisted[key].kind, unlisted[key].firstTainted)
	}
}
