// Package marks tells a read, without touching a row, which rollbacks have an open conflict on its key.
// Of a key for which it has no room, it says only that the read must look in the conflict index.
package marks

import (
	"maps"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/harbor-mutual/recant/internal/base/bloom"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// Marks is which of a group's keys have an open conflict, in each replica's memory. It follows the
// conflict indexes (source.go), and runs ahead of them for resolves. It is safe for concurrent use.
type Marks struct {
	mu               sync.RWMutex
	room, filterRoom share
	// listOf has no empty list. It holds room for mostKeys, since a map does not shrink.
	listOf   map[keyHash]uint32
	mostKeys int
	lists    lists
	// filter has each key in listOf, and some that have left. It is small enough to stay in the processor's
	// cache, and spares the look-up for nearly all other keys.
	filter   bloom.Filter
	filtered int
	// spilled has, for each rollback that has run out of room, the open keys that got no mark. It gets no new marks.
	spilled map[string]bloom.Filter
	// sharers counts those who hold it besides the first.
	sharers int
	closed  bool
}

// keyHash has 64 bits: with a million marks, one key in 10^13 would be marked wrongly. As two halves it takes no padding in a map.
type keyHash [2]uint32

func halves(hash uint64) keyHash { return keyHash{uint32(hash), uint32(hash >> 32)} }

func hashOf(key string) keyHash { return halves(xxhash.Sum64String(key)) }

func (h keyHash) whole() uint64 { return uint64(h[0]) | uint64(h[1])<<32 }

const (
	// A rollback's filter of spilled keys is meant for spillFactor times the keys that the group had room for.
	spillFactor = 3
	// The map is built again once it has been shrinkFactor times as large.
	shrinkFactor = 64
)

// New returns empty Marks, which hold room until they are closed.
func New(room *Room) *Marks {
	m := &Marks{room: share{of: &room.marks}, filterRoom: share{of: &room.filters}, listOf: map[keyHash]uint32{}, spilled: map[string]bloom.Filter{}}
	m.lists = newLists(&m.room)
	return m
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

// Set records what was true of some keys at a moment, unless something later is known. Few moments should be used for many keys.
func (m *Marks) Set(id string, asOf hlc.Timestamp, kind Kind, keys ...string) {
	hashes := make([]keyHash, len(keys))
	for i, key := range keys {
		hashes[i] = hashOf(key)
	}
	m.set(id, asOf, kind, hashes)
}

func (m *Marks) set(id string, asOf hlc.Timestamp, kind Kind, keys []keyHash) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.closed {
		m.spilled[id] = bloom.Full()
		return
	}
	becomes := map[uint32]uint32{}
	for _, hash := range keys {
		from := m.listOf[hash]
		was := m.lists.byNumber[from]
		i, known := was.find(id)
		if known && was.marks[i].asOf > asOf || !known && kind == FiledClosed {
			continue
		}
		if kind != FiledClosed && (!known && m.spilled[id] != nil || !m.room.has(keyBytes+listBytes(len(was.marks)+1))) {
			if m.spill(id, hash); known {
				m.move(hash, from, m.lists.numberOf(was.with(mark{id: id})))
			}
			continue
		}
		to, seen := becomes[from]
		if !seen || m.lists.byNumber[to] == nil {
			to = m.lists.numberOf(was.with(mark{id, asOf, kind}))
		}
		m.move(hash, from, to)
		becomes[from] = to
	}
	if len(m.listOf)*shrinkFactor < m.mostKeys {
		m.room.take(int64(len(m.listOf)-m.mostKeys) * keyBytes)
		m.listOf, m.mostKeys = maps.Collect(maps.All(m.listOf)), len(m.listOf)
		m.buildFilter()
	}
}

func (m *Marks) move(hash keyHash, from, to uint32) {
	if m.lists.move(from, to); to == 0 {
		delete(m.listOf, hash)
		return
	}
	if m.listOf[hash] = to; from != 0 {
		return
	}
	if len(m.listOf) > m.mostKeys {
		m.mostKeys++
		m.room.take(keyBytes)
	}
	if m.filtered++; m.filtered > m.filter.Room() {
		m.buildFilter()
	} else {
		m.filter.Add(hash.whole())
	}
}

// buildFilter leaves it at most half full.
func (m *Marks) buildFilter() {
	m.filter, m.filtered = bloom.New(2*len(m.listOf)), len(m.listOf)
	for hash := range m.listOf {
		m.filter.Add(hash.whole())
	}
}

func (m *Marks) spill(id string, hash keyHash) {
	if m.spilled[id] == nil {
		const mostBytesPerKey, leastKeys = 4, 1 << 10
		keys := min(max(spillFactor*m.mostKeys, leastKeys), int(m.filterRoom.of.Load()/2/mostBytesPerKey))
		m.spilled[id] = bloom.New(keys)
		m.filterRoom.take(int64(8 * len(m.spilled[id])))
	}
	m.spilled[id].Add(hash.whole())
}

// Share adds a holder, for a group that has some of the keys. It reports false if the marks are closed.
func (m *Marks) Share() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.closed {
		m.sharers++
	}
	return !m.closed
}

// Close gives back all room, unless another holds the marks too. Every key is then spilled, so a read that is under way misses no mark.
func (m *Marks) Close() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.sharers > 0 {
		m.sharers--
		return
	}
	for id := range m.spilled {
		m.spilled[id] = bloom.Full()
	}
	for _, l := range m.lists.byNumber {
		for _, mark := range l.marks {
			if mark.kind == FiledOpen {
				m.spilled[mark.id] = bloom.Full()
			}
		}
	}
	m.room.take(-m.room.held)
	m.filterRoom.take(-m.filterRoom.held)
	m.listOf, m.lists, m.filter, m.closed = nil, lists{}, nil, true
}

// Any reports whether Annotate could mark a record, or have it looked up.
func (m *Marks) Any() bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.lists.open+len(m.spilled) > 0
}

// Spilled reports whether some key has found no room.
func (m *Marks) Spilled() bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return len(m.spilled) > 0
}

// Rollbacks returns those that Annotate could name.
func (m *Marks) Rollbacks() map[string]bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	ids := map[string]bool{}
	for id := range m.spilled {
		ids[id] = true
	}
	for _, l := range m.lists.byNumber {
		for _, id := range l.open {
			ids[id] = true
		}
	}
	return ids
}

// Annotate fills in OpenConflicts. It returns, by rollback, the records that the caller must still look up.
func (m *Marks) Annotate(records []*recantpb.Record) (spilled map[string][]*recantpb.Record) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if m.lists.open > 0 {
		for _, r := range records {
			if hash := xxhash.Sum64String(r.GetKey()); m.filter.MayHave(hash) {
				r.OpenConflicts = m.lists.byNumber[m.listOf[halves(hash)]].open
			}
		}
	}
	if len(m.spilled) == 0 {
		return nil
	}
	spilled = map[string][]*recantpb.Record{}
	for id, keys := range m.spilled {
		for _, r := range records {
			if keys.MayHave(xxhash.Sum64String(r.GetKey())) && !slices.Contains(r.GetOpenConflicts(), id) {
				spilled[id] = append(spilled[id], r)
			}
		}
	}
	return spilled
}
