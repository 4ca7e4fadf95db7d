package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbor-mutual/recant/internal/replication/wal"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// entryOverheadBytes is about what an entry takes in memory besides its data.
const entryOverheadBytes = 160

// entryID names a log entry.
type entryID struct{ term, index uint64 }

// before is Raft's order of log ends.
func (a entryID) before(b entryID) bool {
	return a.term < b.term || a.term == b.term && a.index < b.index
}

func laterOf(a, b entryID) entryID {
	if a.before(b) {
		return b
	}
	return a
}

// memoryLog is the recent part of a group's log, and Raft's Storage. Raft never reads the
// log on disk. raft.MemoryStorage does not count bytes, and keeps a snapshot where ours is the store.
type memoryLog struct {
	replica *Replica
	// base is the entry before entries[0].
	base    entryID
	entries []*raftpb.Entry
	bytes   int
	// changes are the entries that change the members.
	changes []*raftpb.Entry
	// trimmed has the terms of the entries up to base, from the first base on.
	trimmed termRuns
}

// termRuns has the first entry of each term in a stretch of a log.
type termRuns []entryID

func (t termRuns) at(index uint64) (term uint64, ok bool) {
	for _, first := range slices.Backward(t) {
		if first.index <= index {
			return first.term, true
		}
	}
	return 0, false
}

func (t termRuns) with(next entryID) termRuns {
	if len(t) > 0 && t[len(t)-1].term == next.term {
		return t
	}
	return append(t, next)
}

func raftEntry(e *wire.LogEntry) *raftpb.Entry {
	entry := &raftpb.Entry{Term: &e.Term, Index: &e.Index, Data: e.Data}
	if e.ChangesMembers {
		entry.Type = raftpb.EntryConfChange.Enum()
	}
	return entry
}

func newMemoryLog(r *Replica, logged *wal.Group) memoryLog {
	l := memoryLog{replica: r}
	applied := r.store.Applied()
	// The oldest entry's predecessor is known only if it is the last one applied.
	l.base = entryID{index: logged.State.LastIndex}
	entries := logged.Entries
	switch {
	case len(entries) > 0 && entries[0].Index == applied.Index+1, len(entries) == 0 && l.base.index == applied.Index:
		l.base = entryID{applied.Term, applied.Index}
	case len(entries) > 0:
		l.base, entries = entryID{entries[0].Term, entries[0].Index}, entries[1:]
	}
	for _, e := range entries {
		l.append([]*raftpb.Entry{raftEntry(e)})
	}
	return l
}

func (l *memoryLog) end() entryID {
	if n := len(l.entries); n > 0 {
		return entryID{l.entries[n-1].GetTerm(), l.entries[n-1].GetIndex()}
	}
	return l.base
}

func (l *memoryLog) holds(id entryID) bool {
	term, err := l.Term(id.index)
	return err == nil && term == id.term
}

func (l *memoryLog) reset(base entryID) { *l = memoryLog{replica: l.replica, base: base} }

func (l *memoryLog) append(entries []*raftpb.Entry) {
	if kept := int(entries[0].GetIndex() - l.base.index - 1); kept != len(l.entries) {
		l.bytes -= bytesOf(l.entries[kept:])
		l.entries = slices.Clip(l.entries[:kept]) // messages may still hold the old ones
		l.changes = l.changes[:len(l.changes)-len(l.changesAfter(l.base.index+uint64(kept)))]
	}
	l.entries = append(l.entries, entries...)
	l.bytes += bytesOf(entries)
	for _, e := range entries {
		if changesMembers(e) {
			l.changes = append(l.changes, e)
		}
	}
}

func (l *memoryLog) changesAfter(index uint64) []*raftpb.Entry {
	changes := l.changes
	for len(changes) > 0 && changes[0].GetIndex() <= index {
		changes = changes[1:]
	}
	return changes
}

// trim drops the oldest entries, none above index, until at most maxBytes are left.
func (l *memoryLog) trim(index uint64, maxBytes int) {
	for l.bytes > maxBytes && l.base.index < index {
		first := entryID{l.entries[0].GetTerm(), l.entries[0].GetIndex()}
		l.base, l.trimmed = first, l.trimmed.with(l.base).with(first)
		l.bytes -= bytesOf(l.entries[:1])
		l.entries[0], l.entries = nil, l.entries[1:]
	}
	l.changes = l.changesAfter(l.base.index)
}

func bytesOf(entries []*raftpb.Entry) (n int) {
	for _, e := range entries {
		n += entryOverheadBytes + len(e.Data)
	}
	return n
}

// InitialState leaves the rest of the commit index to be learned again from the leader.
func (l *memoryLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	r := l.replica
	return &raftpb.HardState{Term: new(r.voter.term), Vote: new(r.voter.vote), Commit: new(r.knownCommit())}, r.members().confState(), nil
}

func (l *memoryLog) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	if lo <= l.base.index {
		return nil, raft.ErrCompacted
	}
	if hi > l.end().index+1 {
		return nil, raft.ErrUnavailable
	}
	entries := l.entries[lo-l.base.index-1 : hi-l.base.index-1]
	n, size := 0, uint64(0)
	for ; n < len(entries); n++ {
		if size += uint64(bytesOf(entries[n : n+1])); size > maxSize && n > 0 {
			break
		}
	}
	return slices.Clone(entries[:n]), nil
}

func (l *memoryLog) Term(index uint64) (uint64, error) {
	switch {
	case index < l.base.index:
		return 0, raft.ErrCompacted
	case index == l.base.index:
		return l.base.term, nil
	case index > l.end().index:
		return 0, raft.ErrUnavailable
	}
	return l.entries[index-l.base.index-1].GetTerm(), nil
}

// termEver is Term, for entries that have been trimmed as well.
func (l *memoryLog) termEver(index uint64) (term uint64, ok bool) {
	if index < l.base.index {
		return l.trimmed.at(index)
	}
	term, err := l.Term(index)
	return term, err == nil
}

func (l *memoryLog) LastIndex() (uint64, error) { return l.end().index, nil }

func (l *memoryLog) FirstIndex() (uint64, error) { return l.base.index + 1, nil }

// Snapshot carries no data. It tells a follower to catch up by itself, unless it has reached the start of
// this log. Naming the store's position instead would keep a follower fetching for as long as writes go on.
func (l *memoryLog) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(l.base.index), Term: new(l.base.term), ConfState: l.replica.members().confState()}}, nil
}
