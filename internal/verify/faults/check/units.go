package check

import (
	"maps"
	"slices"

	pb "github.com/harbor-mutual/recant/recantpb"
)

// keySet is some keys that transactions join.
type keySet struct {
	// keys is sorted. around also has the other keys of those transactions.
	keys, around []string
	// torn says that one of those transactions has a change which is left out.
	torn bool
	// vague says that the checker does not know the set: it passes a unit's limit, or has an onset that is off its line.
	vague bool
}

// join returns the keys to which a key leads, by the transactions of some of each key's changes.
func join(key string, changesOf func(key string) []*entry) *keySet {
	set, met := &keySet{keys: []string{key}}, map[string]bool{"": true}
	own, joined := map[string][]*entry{key: changesOf(key)}, map[string]bool{key: true}
	for i := 0; i < len(set.keys); i++ {
		for _, e := range own[set.keys[i]] {
			if met[e.Txn] {
				continue
			}
			met[e.Txn] = true
			for _, member := range e.members {
				if _, known := own[member.Key]; !known {
					own[member.Key] = changesOf(member.Key)
				}
				if !slices.Contains(own[member.Key], member) {
					set.torn = true
				} else if !joined[member.Key] {
					joined[member.Key], set.keys = true, append(set.keys, member.Key)
				}
			}
		}
	}
	slices.Sort(set.keys)
	set.around, set.vague = slices.Collect(maps.Keys(own)), len(own) > pb.MaxUnitKeys
	return set
}

func (u *undo) findUnits() {
	u.units = map[string]*keySet{}
	for key := range u.targets {
		if u.units[key] == nil {
			unit := join(key, func(key string) []*entry { return u.targets[key] })
			for _, key := range unit.keys {
				u.units[key] = unit
			}
		}
	}
}

// couldBe reports whether a key's own line called for an outcome at some time while it could be decided.
func (u *undo) couldBe(key string, outcome pb.Outcome, state pb.RollbackState) bool {
	return len(u.targets[key]) > 0 && len(u.decidedOn(key, outcome, state)) > 0
}

// couldBeLinked reports whether a key can have been left for its unit's sake.
func (u *undo) couldBeLinked(key string, state pb.RollbackState) bool {
	return u.couldBe(key, reverted, state) && (u.units[key].vague ||
		slices.ContainsFunc(u.units[key].keys, func(other string) bool { return other != key && u.couldBe(other, conflict, state) }))
}

// wholeUnits: a rollback reverts a unit in one transaction of its own, or reverts none of it. Only a key that is
// already undone is left out, whether the rollback is complete or cancelled.
func (c *checker) wholeUnits() {
	for _, u := range c.undos {
		reverts := map[*keySet][]*entry{}
		for _, e := range c.byRollback[u.id] {
			reverts[u.units[e.Key]] = append(reverts[u.units[e.Key]], e)
		}
		for key, unit := range u.units {
			made := reverts[unit]
			if len(unit.keys) == 1 || key != unit.keys[0] || len(made) == 0 {
				continue
			}
			left := slices.DeleteFunc(slices.Clone(unit.keys), func(key string) bool {
				return slices.Contains(keysOf(made), key) || !u.edited[key] && u.couldBe(key, alreadyUndone, cancelled)
			})
			if !c.holds(len(left) == 0 && slices.Equal(made, made[0].members)) {
				c.failf("of the unit %v, rollback %s left %v, and made the reverts %v", unit.keys, u.id, left, made)
			}
		}
	}
}

func keysOf(entries []*entry) (keys []string) {
	for _, e := range entries {
		keys = append(keys, e.Key)
	}
	slices.Sort(keys)
	return keys
}

// since returns an open conflict's line from its onset on. It is not sure if the onset is off the line.
func (u *undo) since(head *entry) (changes []*entry, sure bool) {
	s := u.standing(head)
	if s.onset == nil {
		return nil, !s.mayBeOpen
	}
	changes = slices.DeleteFunc(u.line(head), func(e *entry) bool { return e.Version < s.onset.Version })
	return changes, s.overtaken == nil && slices.Contains(changes, s.onset)
}

// untouched reports whether only targets have changed an open conflict's key since its onset.
func (u *undo) untouched(head *entry) bool {
	changes, sure := u.since(head)
	return sure && len(changes) > 0 && !slices.ContainsFunc(changes, func(e *entry) bool { return !u.isTarget[e] })
}

// revertsWhole reports whether a merge on top of head is a restore.
func (u *undo) revertsWhole(head *entry) bool {
	return u.untouched(head) && u.linked[head.Key]
}

func (u *undo) mergeable(head *entry) bool { return u.revertsWhole(head) || u.merged(head) != nil }

// linkedTo returns the conflicts that an action settles with a key's, as of a moment.
func (u *undo) linkedTo(key string, action pb.ResolveAction, asOf uint64) *keySet {
	vague := false
	set := join(key, func(key string) []*entry {
		changes, sure := u.since(u.at(key, asOf))
		vague = vague || !sure
		return slices.DeleteFunc(changes, func(e *entry) bool { return action == merge && !u.isTarget[e] })
	})
	set.vague, set.torn = set.vague || vague && len(set.around) > 1 || vague && u.inTransactions(key), set.torn && action != keep
	return set
}

func (l *ledger) inTransactions(key string) bool {
	return slices.ContainsFunc(l.byKey[key], func(e *entry) bool { return len(e.members) > 1 })
}

// changedAfter reports whether any of some keys has a change above a moment.
func (l *ledger) changedAfter(keys []string, asOf uint64) bool {
	return slices.ContainsFunc(keys, func(key string) bool { return len(above(l.byKey[key], asOf)) > 0 })
}

// settledTogether: unless it is asked to settle one key alone, a resolve is one transaction of all the conflicts that
// are linked, and takes back no part of a transaction. They were found between the review and the commit.
func (c *checker) settledTogether() {
	for _, u := range c.undos {
		for _, r := range u.resolves() {
			if !r.leads || !u.inTransactions(r.Key) {
				continue
			}
			written, vague := keysOf(r.members), false
			fits := func(asOf uint64) bool {
				set := u.linkedTo(r.Key, r.others, asOf)
				vague = set.vague
				return vague || !set.torn && slices.Equal(set.keys, written)
			}
			right := r.alone && len(written) == 1 || !r.alone && (fits(r.commit-1) || fits(r.reviewed))
			if !c.passes(right, vague) {
				c.failf("%v of rollback %s (%s, alone: %t) settled %v at %v, and the set is %+v",
					r.others, u.id, r.Reason, r.alone, written, version(r.commit), u.linkedTo(r.Key, r.others, r.commit-1))
			}
		}
	}
}
