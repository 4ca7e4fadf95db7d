// Package marks tells a read, without touching a row, which rollbacks have an open conflict on its key.
// Of a rollback for which it has no room, it says only that the read must look in its conflict index.
package marks

import (
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// Marks is which of a group's keys have an open conflict, in its leader's memory. It follows the
// conflict indexes, and runs ahead of them for resolves. It is safe for concurrent use.
type Marks struct {
	room *Room

	mu sync.RWMutex
	// byRollback has no empty set.
	byRollback map[string]*set
	// open has the marks in byRollback that are FiledOpen.
	open openKeys
	// spilled are the rollbacks that found no room. None is in byRollback, and none leaves. Readers share the list.
	spilled []string
	closed  bool
}

// set is one rollback's marks.
type set struct {
	// Keys are hashed to 64 bits: with a million marks, one key in 10^13 would be marked wrongly.
	marks map[uint64]mark
	// taken is the room that it holds: the most marks that it has had, since a map does not shrink.
	taken int
}

// New returns empty Marks, which hold room until they are closed.
func New(room *Room) *Marks { return &Marks{room: room, byRollback: map[string]*set{}} }

type mark struct {
	asOf hlc.Timestamp
	kind Kind
}

// Kind is a piece of news about a key.
type Kind uint8

// The kinds.
const (
	FiledClosed Kind = iota // never kept
	FiledOpen
	// SettledHere is a resolve that the conflict index does not show yet. It keeps an older delivery from marking the key again.
	SettledHere
)

// Set records what was true of some keys at a moment, unless something later is known.
func (m *Marks) Set(id string, asOf hlc.Timestamp, kind Kind, keys ...string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if slices.Contains(m.spilled, id) {
		return
	}
	held := m.byRollback[id]
	if held == nil {
		held = &set{marks: map[uint64]mark{}}
		m.byRollback[id] = held
	}
	for _, key := range keys {
		hash := xxhash.Sum64String(key)
		was, known := held.marks[hash]
		switch {
		case was.asOf > asOf:
			continue
		case kind == FiledClosed:
			delete(held.marks, hash)
		case known || m.makeRoom(held):
			held.marks[hash] = mark{asOf, kind}
		default:
			m.spilled = append(m.spilled, id)
			m.forget(id)
			return
		}
		if (was.kind == FiledOpen) != (kind == FiledOpen) {
			m.open.toggle(hash, id)
		}
	}
	if len(held.marks) == 0 {
		m.forget(id)
	}
}

// makeRoom reports whether a set may have one more mark.
func (m *Marks) makeRoom(s *set) bool {
	if len(s.marks) == s.taken && !m.closed && m.room.take() {
		s.taken++
	}
	return len(s.marks) < s.taken
}

// forget frees a rollback's marks. If they were most of open, that is built again, so that it shrinks too.
func (m *Marks) forget(id string) {
	gone := m.byRollback[id]
	delete(m.byRollback, id)
	m.room.giveBack(gone.taken)
	if gone.taken <= len(m.open.listOf)/2 {
		m.toggleOpen(id, gone)
		return
	}
	m.open = openKeys{}
	for id, s := range m.byRollback {
		m.toggleOpen(id, s)
	}
}

func (m *Marks) toggleOpen(id string, s *set) {
	for hash, mark := range s.marks {
		if mark.kind == FiledOpen {
			m.open.toggle(hash, id)
		}
	}
}

// Close gives back all room. Every rollback is then spilled, so a read that is under way misses no mark.
func (m *Marks) Close() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for id, s := range m.byRollback {
		m.spilled = append(m.spilled, id)
		m.room.giveBack(s.taken)
	}
	clear(m.byRollback)
	m.open, m.closed = openKeys{}, true
}

// Any reports whether Annotate could mark a record, or have it looked up.
func (m *Marks) Any() bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return len(m.open.listOf)+len(m.spilled) > 0
}

// Annotate fills in OpenConflicts, but for the rollbacks that it returns. The caller must look those up.
func (m *Marks) Annotate(records []*recantpb.Record) (spilled []string) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if len(m.open.listOf) > 0 {
		for _, r := range records {
			r.OpenConflicts = m.open.rollbacksOf(xxhash.Sum64String(r.GetKey()))
		}
	}
	return slices.Clip(m.spilled)
}
