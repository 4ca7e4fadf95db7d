package check

import "github.com/harbor-mutual/recant/internal/tools/drill/policy"

// Merge is a bulk merge of all of a rollback's edited conflicts, and what it reported. The rollback
// must be the last one, and must select an actor that changed each record once.
type Merge struct {
	// Call runs from the request to the first status that said "complete".
	Call
	AsOf   Version
	Counts MergeCounts
	// Skipped has true for a key reported as changed, and false for one that could not be merged.
	Skipped map[Key]bool
}

// MergeCounts is a bulk merge's tally.
type MergeCounts struct{ Resolved, Changed, NotMergeable int }

func (c *MergeCounts) add(o MergeCounts) {
	c.Resolved, c.Changed, c.NotMergeable = c.Resolved+o.Resolved, c.Changed+o.Changed, c.NotMergeable+o.NotMergeable
}

// AddResolve logs a resolve that an audit showed. Each is to be logged once, after its rollback has its Merge.
func (l *Log) AddResolve(c Change) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.Rollback == 0 || int(c.Rollback) > len(l.rollbacks) || l.rollbacks[c.Rollback-1].Merge == nil {
		l.objections.add(WrongResolve, Ref{c.Key, c.Version}, "nobody asked for it")
		return
	}
	c.Call = l.rollbacks[c.Rollback-1].Merge.Call
	l.changes.add(c)
}

// spoiler returns the target on the line that ends at head, or nil, and the sections that later edits on that line rewrote.
func (t *trial) spoiler(head int) (target *Change, later policy.Sections) {
	for place := range t.line(head) {
		c := t.at(place)
		if c.Op != Patch {
			break
		}
		if t.isTarget(c) {
			return c, later
		}
		later |= t.data.Sections(uint32(c.Key), c.Edit)
	}
	return nil, 0
}

// mergeable reports whether the line that ends at head has a target whose sections no flagged change rewrote,
// be it after the target or before.
func (t *trial) mergeable(head int, tainted *taint) bool {
	target, flagged := t.spoiler(head)
	if target == nil {
		return false
	}
	for place := range t.line(t.find(target.Key, target.Prev)) {
		if !tainted.has(place) {
			break
		}
		flagged |= t.data.Sections(uint32(target.Key), t.at(place).Edit)
	}
	return t.data.Sections(uint32(target.Key), target.Edit)&flagged == 0
}

// merged returns what the resolve c must hold, and fills in what it must have read. versions are its
// key's earlier records, and current the one that it replaced.
func (h *history) merged(c *Change, versions []policy.Record, current policy.Record) policy.Record {
	t := trial{history: h, rollback: h.rollbacks[c.Rollback-1]}
	target, _ := t.spoiler(h.find(c.Key, c.Prev))
	if target == nil || h.find(c.Key, target.Prev) == none {
		return current // reported by checkMerge
	}
	c.reads = readsHash([]Ref{{c.Key, c.Prev}, {c.Key, target.Prev}})
	return current.With(h.data.Sections(uint32(c.Key), target.Edit), versions[h.find(c.Key, target.Prev)-h.changes.starts[c.Key]])
}

// checkMerge requires each edited key to be merged once, on top of the version that was reviewed, or
// to be reported as skipped for a true reason. It returns the counts that go with that.
func (t *trial) checkMerge(m *Merge, tainted *taint) (want MergeCounts) {
	for k := range Key(t.keys) {
		resolves := 0
		for _, c := range t.changes.of(k) {
			if c.Op == Resolve {
				resolves++
			}
		}
		changed, skipped := m.Skipped[k]
		if t.outcomes[k] != Conflicted {
			if resolves > 0 || skipped {
				t.add(WrongResolve, Ref{Key: k}, "the merge resolved or skipped it, but it is not an edited conflict")
			}
			continue
		}
		head := t.newest(k, m.AsOf)
		mergeable, next := t.mergeable(head, tainted), t.next(head)
		switch {
		case resolves > 1:
			t.add(DoubleResolve, Ref{Key: k}, "it has %d resolves", resolves)
		case resolves == 1 && !skipped && mergeable && next != none && t.at(next).Op == Resolve && t.at(next).Actor == t.rollback.StartedBy:
			want.Resolved++
		case resolves == 0 && changed && next != none && t.at(next).Sent < m.Done:
			want.Changed++
		case resolves == 0 && skipped && !changed && !mergeable:
			want.NotMergeable++
		default:
			t.add(WrongResolve, Ref{Key: k}, "resolves=%d skipped=%t changed=%t, where history gives mergeable=%t", resolves, skipped, changed, mergeable)
		}
	}
	return want
}
