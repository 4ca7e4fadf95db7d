package check

import "slices"

// Conflict is one entry of a conflict list.
type Conflict struct {
	Because Ref
	Key     Key
	// Derived is false for the kind "edited".
	Derived, Resolved bool
}

// ConflictList is all the pages of a rollback's conflict list.
type ConflictList struct {
	// Acknowledged is Log.Acknowledged from before the first page was asked for.
	Acknowledged Version
	AsOf         Version
	Conflicts    []Conflict
}

// taint is the tainted changes, and the keys that have one.
type taint struct {
	places []uint64
	keys   []bool
}

func (t *taint) has(place int) bool { return place != none && t.places[place/64]&(1<<(place%64)) != 0 }

// trace follows the targets to everything built on them. No drill client overwrites, so every
// change but a revert is built on the one before it.
func (t *trial) trace() *taint {
	tainted := &taint{places: make([]uint64, len(t.changes.items)/64+1), keys: make([]bool, t.keys)}
	for todo := slices.Clone(t.targets); len(todo) > 0; {
		place := todo[len(todo)-1]
		if todo = todo[:len(todo)-1]; tainted.has(place) {
			continue
		}
		c := t.at(place)
		tainted.places[place/64] |= 1 << (place % 64)
		tainted.keys[c.Key] = true
		if next := t.next(place); next != none && t.at(next).Op != Revert && !t.resolves(t.at(next)) {
			todo = append(todo, next)
		}
		for _, u := range t.usesOf(c.ref()) {
			todo = append(todo, t.find(u.userKey, u.user))
		}
	}
	return tainted
}

// checkList requires the list to be exact at its as_of, and returns the counts that go with it.
func (t *trial) checkList(list *ConflictList, tainted *taint) (derived, open, resolved int) {
	listed := make([]*Conflict, t.keys)
	for i := range list.Conflicts {
		entry := &list.Conflicts[i]
		if i > 0 && entry.Key <= list.Conflicts[i-1].Key {
			t.add(WrongPage, Ref{Key: entry.Key}, "it is repeated or out of order in rollback %d's conflicts", t.id)
		}
		listed[entry.Key] = entry
	}
	asOf := max(list.AsOf, list.Acknowledged)
	for k := range Key(t.keys) {
		want, flagged := Conflict{Key: k}, none
		if tainted.keys[k] {
			want, flagged = t.conflictAt(k, asOf, tainted)
		}
		if flagged == none && t.outcomes[k] != Conflicted {
			if listed[k] != nil {
				t.add(FalseConflict, Ref{Key: k}, "rollback %d lists it as of %016x, but nothing on it is flagged", t.id, asOf)
			}
			continue
		}
		t.checkEntry(listed[k], want, flagged, tainted)
		if want.Derived {
			derived++
		}
		if want.Resolved {
			resolved++
		} else {
			open++
		}
	}
	return derived, open, resolved
}

// conflictAt returns the entry that k would have, without its cause, and its first flagged change.
// With no overwrites, whatever follows a target on a line is tainted.
func (t *trial) conflictAt(k Key, asOf Version, tainted *taint) (_ Conflict, flagged int) {
	head := t.newest(k, asOf)
	flagged = none
	resolved, open := false, false
	for place := range t.line(head) {
		c := t.at(place)
		resolved = resolved || t.resolves(c)
		open = open || !resolved && tainted.has(place)
		if tainted.has(place) && !t.isTarget(c) {
			flagged = place
		}
	}
	return Conflict{
		Key:      k,
		Derived:  t.outcomes[k] != Conflicted,
		Resolved: !open && (resolved || !t.wentFurtherBack(head)),
	}, flagged
}

func (t *trial) checkEntry(got *Conflict, want Conflict, flagged int, tainted *taint) {
	about := Ref{Key: want.Key}
	if flagged != none {
		about = t.at(flagged).ref()
	}
	switch {
	case got == nil:
		t.add(MissedConflict, about, "rollback %d does not list it", t.id)
	case got.Derived != want.Derived || got.Resolved != want.Resolved:
		t.add(WrongConflict, about, "rollback %d has derived=%t resolved=%t; history gives %t and %t",
			t.id, got.Derived, got.Resolved, want.Derived, want.Resolved)
	case flagged == none || !want.Derived && got.Because == Ref{}: // only a derived entry must name a cause
	case !tainted.has(t.find(got.Because.Key, got.Because.Version)) || !t.builtOn(t.at(flagged), got.Because):
		t.add(WrongConflict, about, "rollback %d blames version %016x, which is not a tainted version that it read", t.id, got.Because.Version)
	}
}

func (t *trial) builtOn(c *Change, source Ref) bool {
	return source == Ref{c.Key, c.Prev} ||
		slices.ContainsFunc(t.usesOf(source), func(u use) bool { return Ref{u.userKey, u.user} == c.ref() })
}
