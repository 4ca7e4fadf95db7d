package locks

import (
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// Table is a group's locks at one place in its log. The zero Table has none.
type Table struct {
	byAttempt map[uint64]*Lock
	// writers has the lock that is to write each key, and checkers how many only check it.
	writers  map[string]*Lock
	checkers map[string]int
}

// Put makes l its attempt's lock, or ends that if l has no entries. It returns what would undo this.
func (t *Table) Put(l *Lock) (undo *Lock) {
	if t.byAttempt == nil {
		t.byAttempt, t.writers, t.checkers = map[uint64]*Lock{}, map[string]*Lock{}, map[string]int{}
	}
	if undo = t.byAttempt[l.Attempt]; undo == nil {
		undo = &Lock{Attempt: l.Attempt}
	}
	t.hold(undo.Entries, nil, -1)
	t.hold(l.Entries, l, 1)
	if t.byAttempt[l.Attempt] = l; len(l.Entries) == 0 {
		delete(t.byAttempt, l.Attempt)
	}
	return undo
}

func (t *Table) hold(entries []Entry, writer *Lock, moreCheckers int) {
	for _, e := range entries {
		switch {
		case e.Shared:
			if t.checkers[e.Key] += moreCheckers; t.checkers[e.Key] == 0 {
				delete(t.checkers, e.Key)
			}
		case writer == nil:
			delete(t.writers, e.Key)
		default:
			t.writers[e.Key] = writer
		}
	}
}

// Len returns the number of locks.
func (t *Table) Len() int { return len(t.byAttempt) }

// All yields the locks, in no order.
func (t *Table) All() iter.Seq[*Lock] { return maps.Values(t.byAttempt) }

// Clone returns a table that changes on its own.
func (t *Table) Clone() Table {
	return Table{maps.Clone(t.byAttempt), maps.Clone(t.writers), maps.Clone(t.checkers)}
}

func (t *Table) excludes(e Entry) bool {
	return t.writers[e.Key] != nil || !e.Shared && t.checkers[e.Key] > 0
}

// holding yields the locks that have a key.
func (t *Table) holding(key string) iter.Seq[*Lock] {
	return func(yield func(*Lock) bool) {
		if writer := t.writers[key]; writer != nil {
			yield(writer)
		} else if t.checkers[key] > 0 {
			for l := range t.All() {
				if slices.ContainsFunc(l.Entries, func(e Entry) bool { return e.Key == key }) && !yield(l) {
					return
				}
			}
		}
	}
}

// Scope is the keys that a reader needs: Keys or, if there are none, all that have Prefix.
type Scope struct {
	Keys   []string
	Prefix string
}

// Oldest returns the stamp of the oldest lock that is to write a key in a scope, or hlc.Max.
func (t *Table) Oldest(s Scope) hlc.Timestamp {
	oldest := hlc.Max
	switch {
	case len(t.writers) == 0:
	case len(s.Keys) > 0:
		for _, key := range s.Keys {
			if writer := t.writers[key]; writer != nil {
				oldest = min(oldest, writer.Stamp)
			}
		}
	default:
		for key, writer := range t.writers {
			if strings.HasPrefix(key, s.Prefix) {
				oldest = min(oldest, writer.Stamp)
			}
		}
	}
	return oldest
}
