package wal

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// Sequences cannot compare two disks' logs, as each counts from zero. Entries can. So the mark also has a slot for each
// group, which says how far the node's replica had got when it last took part. A replica in doubt acknowledges nothing,
// and leaves its slot alone. So a start on an empty disk neither clears an older copy nor condemns the right one.

const (
	// slotBytes hold a group, and its reach.
	slotBytes = 24
	// staleSlot is set above the group's 32 bits if an earlier release has run since the slot was written.
	staleSlot = 1 << 63
)

// reach is an entry at or after every committed one that a replica has acknowledged.
type reach struct{ term, index uint64 }

func (a reach) compare(b reach) int {
	return cmp.Or(cmp.Compare(a.term, b.term), cmp.Compare(a.index, b.index))
}

// lastOf takes end for the log's last entry if there are no entries.
func lastOf(entries []*wire.LogEntry, end reach) reach {
	if n := len(entries); n > 0 {
		return reach{entries[n-1].Term, entries[n-1].Index}
	}
	return end
}

// endsOf returns each group's last entry. One that has left the log is in the store, which alone knows its term.
// If the store is too old to have it, the committed entry's term is no higher, and the replica counts as lost.
func (l *Log) endsOf(groups map[cluster.GroupID]*Group) map[cluster.GroupID]reach {
	ends := map[cluster.GroupID]reach{}
	for id, g := range groups {
		end := reach{g.State.CommittedTerm, g.State.LastIndex}
		if l.Applied != nil {
			if term, index := l.Applied(id); index == end.index {
				end.term = term
			}
		}
		ends[id] = lastOf(g.Entries, end)
	}
	return ends
}

func reachOf(s *wire.VoterState, entries []*wire.LogEntry, end reach) reach {
	return slices.MaxFunc([]reach{lastOf(entries, end), {s.FloorTerm, s.FloorIndex}, {s.CommittedTerm, s.CommittedIndex}}, reach.compare)
}

func (m *bootMark) findSlots() {
	m.slots = map[cluster.GroupID]int{}
	for m.used = markHeaderBytes; m.used+slotBytes <= len(m.buf) && m.reachAt(m.used).index > 0; m.used += slotBytes {
		m.slots[cluster.GroupID(m.word(m.used))] = m.used
	}
}

func (m *bootMark) word(at int) uint64   { return binary.BigEndian.Uint64(m.buf[at:]) }
func (m *bootMark) reachAt(at int) reach { return reach{m.word(at + 8), m.word(at + 16)} }

func (m *bootMark) put(at int, words ...uint64) {
	for i, w := range words {
		binary.BigEndian.PutUint64(m.buf[at+8*i:], w)
	}
}

func (m *bootMark) noteReach(r *wire.LogRecord) {
	id := cluster.GroupID(r.Group)
	if r.Clear {
		delete(m.ends, id)
	}
	m.ends[id] = lastOf(r.Entries, m.ends[id])
	last := m.ends[id]
	at, known := m.slots[id]
	if known && m.reachAt(at).compare(last) > 0 {
		last = m.reachAt(at)
	}
	now := reachOf(r.State, r.Entries, last)
	if r.State.Doubtful || now.index == 0 {
		return
	}
	if !known {
		at, m.slots[id], m.used = m.used, m.used, m.used+slotBytes
		m.buf = append(m.buf[:at], make([]byte, slotBytes)...)
	}
	m.put(at, uint64(id), now.term, now.index)
	m.follows = true
}

// noteEarlierRelease keeps the sequence of a release that wrote no slots. Any that it found may now say too little.
func (m *bootMark) noteEarlierRelease() {
	m.put(unslottedAt, m.sequence())
	for _, at := range m.slots {
		m.put(at, m.word(at)|staleSlot)
	}
}

// outcounts reports whether an earlier release left a higher sequence than a log's, and that is all
// the mark knows of one of the log's groups, as the node has not taken part in it since.
func (m *bootMark) outcounts(sequence uint64, groups []cluster.GroupID) bool {
	return m.word(unslottedAt) > sequence && slices.ContainsFunc(groups, func(id cluster.GroupID) bool {
		at, known := m.slots[id]
		return !known || m.word(at)&staleSlot != 0
	})
}

// isAheadOf reports whether the node has taken part in a group beyond what a log holds.
func (m *bootMark) isAheadOf(id cluster.GroupID, g *Group) bool { return m.compare(id, g) > 0 }

// compare is zero for a group of which either knows nothing.
func (m *bootMark) compare(id cluster.GroupID, g *Group) int {
	at, known := m.slots[id]
	if !known || g == nil || g.State.Dropped {
		return 0
	}
	noted := m.reachAt(at)
	// Entries that have left the log are committed, so their index alone says how far they go.
	return noted.compare(reachOf(g.State, g.Entries, reach{noted.term, g.State.LastIndex}))
}

// outdates reports whether a log is from before the node took part in some group. It may hold that group's parent, and all of it.
// A later disk may also lack a group, which the node has left. But that one has got further in some other, or is the last to have taken part here.
func (m *bootMark) outdates(groups map[cluster.GroupID]*Group) (lacksOne bool) {
	if m.follows {
		return false
	}
	for id := range m.slots {
		if m.compare(id, groups[id]) < 0 {
			return false
		}
		lacksOne = lacksOne || groups[id] == nil
	}
	return lacksOne
}
