package check

import "github.com/harbor-mutual/recant/internal/tools/drill/policy"

// folding lets the log take a history of any length in memory that depends on the keys, the sample and
// the damage. Of most keys it keeps only the newest change, and what is needed to build that change's value.
//
// Invariant: the log has every change of a sampled key, and every tainted change with the one before it
// and all after it. So a rollback is judged exactly as it would be from the whole history.
type folding struct {
	bad         Actor
	sampleEvery int
	// By key: the newest change unless the log has it, and the first tainted version, if any.
	newest      []Change
	taintedFrom []Version
}

// Fold has the log keep, until Unfold, only the changes of one key in sampleEvery and those that a rollback of
// bad could concern. Call it on an empty log. Until Unfold there must be no reads, audits or rollbacks, and a
// write must be logged before any that is built on it is sent.
func (l *Log) Fold(bad Actor, sampleEvery int) {
	l.folding = &folding{bad: bad, sampleEvery: sampleEvery, newest: make([]Change, l.keys), taintedFrom: make([]Version, l.keys)}
	l.origins = make([]policy.Latest, l.keys)
}

// Unfold logs each key's newest change, and has the log keep everything from now on.
func (l *Log) Unfold() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for k := range Key(l.keys) {
		l.logNewest(k)
	}
	l.folding = nil
}

func (l *Log) logNewest(k Key) {
	if newest := &l.folding.newest[k]; newest.Version != 0 {
		l.changes.add(*newest)
		*newest = Change{}
	}
}

// fold takes w in place of its key's newest change, or reports false if w must be logged.
func (l *Log) fold(w *Write) bool {
	f := l.folding
	if f.taintedFrom[w.Key] == 0 && f.taints(w) {
		f.taintedFrom[w.Key] = w.Version
		l.logNewest(w.Key)
	}
	if f.taintedFrom[w.Key] != 0 || int(w.Key)%f.sampleEvery == 0 {
		return false
	}
	newest := &f.newest[w.Key]
	l.objections.checkLink(&w.Change, newest.Version)
	for _, r := range w.Reads {
		l.objections.checkUse(w.ref(), r.Version)
	}
	if newest.Version != 0 {
		l.folded++
	}
	if *newest = w.Change; w.Op == Patch {
		l.origins[w.Key].Add(l.data, uint32(w.Key), w.Edit)
	}
	return true
}

func (f *folding) taints(w *Write) bool {
	for _, r := range w.Reads {
		if from := f.taintedFrom[r.Key]; from != 0 && r.Version >= from {
			return true
		}
	}
	return w.Actor == f.bad
}

// origin stands for k's edits up to and including its first change in the log. It is empty if the log has them all.
func (h *history) origin(k Key) *policy.Latest {
	if h.origins == nil {
		return &policy.Latest{}
	}
	return &h.origins[k]
}

// isFolded reports whether r is from the part of its key's history that the log did not keep.
func (h *history) isFolded(r Ref) bool {
	return !h.origin(r.Key).Empty() && r.Version <= h.changes.of(r.Key)[0].Prev
}
