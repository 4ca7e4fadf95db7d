package check

import (
	"slices"

	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	pb "github.com/harbor-mutual/recant/recantpb"
)

// putsRight reports whether a resolve is spared the taint of a version that it read: one of a key that its own call
// writes, unless it is a transaction that reads other keys, and a revert or a resolve had already followed that version.
func (u *undo) putsRight(e, read *entry) bool {
	if !u.isOwnResolve(e) || !slices.Contains(keysOf(e.members), read.Key) {
		return false
	}
	if len(e.members) == 1 || len(e.Scans) == 0 && !slices.ContainsFunc(e.Reads, func(r *pb.Ref) bool { return r.Key != e.Key }) {
		return true
	}
	return !slices.ContainsFunc(above(u.upTo(read.Key, e.commit-1), read.Version), func(later *entry) bool {
		return later.Op == pb.Op_OP_REVERT || u.isOwnResolve(later)
	})
}

// repair is what a write with `resolves`, with the rest of its transaction, meets at one moment.
type repair struct {
	// mustSettle and maySettle say that one of its keys has an open conflict.
	mustSettle, maySettle bool
	// badSource is a key whose tainted version it read, and does not settle. leftOut is a linked conflict that it lacks.
	badSource, leftOut string
	// around has the keys on which all this depends.
	around []string
	vague  bool
}

func (u *undo) repairAt(w *history.Write, asOf uint64) (r repair) {
	written := map[string]standing{}
	for _, w := range w.Together() {
		s := u.standing(u.at(w.Request.Key, asOf))
		written[w.Request.Key], r.mustSettle, r.maySettle = s, r.mustSettle || s.mustBeOpen, r.maySettle || s.mayBeOpen
	}
	for key, s := range written {
		set := u.linkedTo(key, keep, asOf)
		r.around, r.vague = append(r.around, set.around...), r.vague || set.vague || s.mustBeOpen != s.mayBeOpen
		for _, other := range set.keys {
			if _, ok := written[other]; !ok {
				r.leftOut = other
			}
		}
	}
	reads, scans := u.declared(w, asOf+1)
	sources := u.lookedUp(scans)
	for _, ref := range slices.Concat(reads, u.scanned(scans)) {
		sources = append(sources, u.find(ref.Key, ref.Version))
	}
	for _, source := range sources {
		if r.maySettle && u.tainted[source] && !written[source.Key].mayBeOpen {
			r.badSource = source.Key
		}
	}
	return r
}

// honestRepairs: a write with `resolves` is a resolve exactly if its call met an open conflict. It is refused as invalid
// exactly if it would hide something: a linked conflict that it leaves out, or a bad value that it read.
func (c *checker) honestRepairs() {
	for _, u := range c.undos {
		for _, w := range c.Writes {
			if w.Request.Resolves == u.id && w == w.Together()[0] {
				c.checkRepair(u, w)
			}
		}
	}
}

func (c *checker) checkRepair(u *undo, w *history.Write) {
	reviewed := u.repairAt(w, w.Reviewed)
	if made := c.made(w.Together()); len(made) > 0 {
		r := u.repairAt(w, made[0].commit-1)
		rightOp := !slices.ContainsFunc(made, func(e *entry) bool {
			return u.isOwnResolve(e) && !r.maySettle || !u.isOwnResolve(e) && r.mustSettle
		})
		if !c.passes(rightOp && (r.vague || r.badSource == "" && (r.leftOut == "" || reviewed.leftOut == "")), r.vague) {
			c.failf("the repair %s of rollback %s met %+v, and made %v", w.Request.Reason, u.id, r, made)
		}
	}
	for _, a := range w.Attempts {
		if a.Err.GetCode() != pb.Code_CODE_INVALID {
			continue
		}
		if !reviewed.vague && !c.holds(reviewed.badSource+reviewed.leftOut != "" || c.changedAfter(reviewed.around, w.Reviewed)) {
			c.failf("the repair %s of rollback %s met %+v, and got %v (%v)", w.Request.Reason, u.id, reviewed, a.Err, a.Call)
		}
	}
}
