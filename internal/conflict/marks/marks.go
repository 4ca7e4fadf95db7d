// Package marks tells a read, without touching a row, which rollbacks have an open conflict on its key.
package marks

import (
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// Marks is which of a group's keys have an open conflict, in its leader's memory. It follows the
// conflict indexes, and runs ahead of them for resolves. The zero Marks is empty, and safe for concurrent use.
type Marks struct {
	mu sync.RWMutex
	// byRollback has no empty map. Keys are hashed to 64 bits: with a million marks, one key in
	// 10^13 would be marked wrongly.
	byRollback map[string]map[uint64]mark
	// open has the marks in byRollback that are FiledOpen.
	open openKeys
}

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
	if m.byRollback == nil {
		m.byRollback = map[string]map[uint64]mark{}
	}
	held := m.byRollback[id]
	if held == nil {
		held = map[uint64]mark{}
		m.byRollback[id] = held
	}
	for _, key := range keys {
		hash := xxhash.Sum64String(key)
		was := held[hash]
		switch {
		case was.asOf > asOf:
			continue
		case kind == FiledClosed:
			delete(held, hash)
		default:
			held[hash] = mark{asOf, kind}
		}
		if (was.kind == FiledOpen) != (kind == FiledOpen) {
			m.open.toggle(hash, id)
		}
	}
	if len(held) == 0 {
		delete(m.byRollback, id)
	}
}

// Annotate fills in OpenConflicts.
func (m *Marks) Annotate(records []*recantpb.Record) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if len(m.open.listOf) == 0 {
		return
	}
	for _, r := range records {
		r.OpenConflicts = m.open.rollbacksOf(xxhash.Sum64String(r.GetKey()))
	}
}
