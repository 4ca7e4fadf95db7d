package check

import "slices"

// Loss is what a log held of the changes that a takeover gave up.
type Loss struct {
	// Writes were acknowledged. Answers counts the reads and audit rows that showed any lost change.
	Writes, Answers int
	// BuiltOn has the keys of the later writes that declared a lost version.
	BuiltOn []Key
}

// Lose takes out all that is about the versions above a cut, up to a last one. None of them may then be shown by a later answer,
// which is any that was asked for after a tick. Call it once, before Judge.
//
// What the lost region said of its lost changes cannot be judged, as some were reverts that no audit shows any more.
func (l *Log) Lose(cut, last Version, after Tick) (loss Loss) {
	l.mu.Lock()
	defer l.mu.Unlock()
	lost := func(v Version) bool { return cut < v && v <= last }
	loss.Writes = l.changes.remove(func(c Change) bool { return lost(c.Version) && c.Op != Revert && c.Op != Resolve && c.Sent < after })
	l.uses.remove(func(u use) bool {
		if lost(u.source) && u.user > last {
			loss.BuiltOn = append(loss.BuiltOn, u.userKey)
		}
		return lost(u.user)
	})
	loss.Answers = l.reads.remove(func(r Read) bool { return lost(r.Version) && r.Sent < after })
	for _, listing := range l.listings {
		if rows := len(listing.Rows); listing.Sent < after {
			listing.Rows = slices.DeleteFunc(listing.Rows, func(r Row) bool { return lost(r.Version) })
			loss.Answers += rows - len(listing.Rows)
		}
	}
	slices.Sort(loss.BuiltOn)
	loss.BuiltOn = slices.Compact(loss.BuiltOn)
	return loss
}

// RequireFlagged objects to each key that is built on a lost write, and is not among those that the cluster lists for that.
func (l *Log) RequireFlagged(loss Loss, listed []Key) {
	for _, k := range loss.BuiltOn {
		if !slices.Contains(listed, k) {
			l.objections.add(MissedConflict, Ref{Key: k}, "it is built on a write that the takeover lost, and is not listed")
		}
	}
}

func (b *blocks[T]) remove(doomed func(T) bool) (removed int) {
	for i, block := range *b {
		(*b)[i] = slices.DeleteFunc(block, doomed)
		removed += len(block) - len((*b)[i])
	}
	return removed
}
