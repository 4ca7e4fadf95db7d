package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/harbor-mutual/recant/internal/replication/restart"
	"github.com/harbor-mutual/recant/internal/replication/wal"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// entryOverheadBytes is about what an entry takes in memory besides its data.
const entryOverheadBytes = 160

// memoryLog is the recent part of a group's log, and Raft's Storage. Raft never reads the
// log on disk. raft.MemoryStorage does not count bytes, and keeps a snapshot where ours is the store.
type memoryLog struct {
	replica *Replica
	// base is the entry before entries[0].
	base    restart.EntryID
	entries []*raftpb.Entry
	bytes   int
	// changes are the entries that change the members.
	changes []*raftpb.Entry
	// trimmed has the terms of the entries up to base, from the first base on.
	trimmed termRuns
}

// termRuns has the first entry of each term in a stretch of a log.
type termRuns []restart.EntryID

func (t termRuns) at(index uint64) (term uint64, ok bool) {
	for _, first := range slices.Backward(t) {
		if first.Index <= index {
			return first.Term, true
		}
	}
	return 0, false
}

func (t termRuns) with(next restart.EntryID) termRuns {
	if len(t) > 0 && t[len(t)-1].Term == next.Term {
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
	l.base = restart.At(0, logged.State.LastIndex)
	entries := logged.Entries
	switch {
	case len(entries) > 0 && entries[0].Index == applied.Index+1, len(entries) == 0 && l.base.Index == applied.Index:
		l.base = restart.At(applied.Term, applied.Index)
	case len(entries) > 0:
		l.base, entries = restart.At(entries[0].Term, entries[0].Index), entries[1:]
	}
	for _, e := range entries {
		l.append([]*raftpb.Entry{raftEntry(e)})
	}
	return l
}

func (l *memoryLog) end() restart.EntryID {
	if n := len(l.entries); n > 0 {
		return restart.At(l.entries[n-1].GetTerm(), l.entries[n-1].GetIndex())
	}
	return l.base
}

func (l *memoryLog) holds(id restart.EntryID) bool {
	term, err := l.Term(id.Index)
	return err == nil && term == id.Term
}

func (l *memoryLog) reset(base restart.EntryID) { *l = memoryLog{replica: l.replica, base: base} }

func (l *memoryLog) append(entries []*raftpb.Entry) {
	if kept := int(entries[0].GetIndex() - l.base.Index - 1); kept != len(l.entries) {
		l.bytes -= bytesOf(l.entries[kept:])
		l.entries = slices.Clip(l.entries[:kept]) // messages may still hold the old ones
		l.changes = l.changes[:len(l.changes)-len(l.changesAfter(l.base.Index+uint64(kept)))]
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
	for l.bytes > maxBytes && l.base.Index < index {
		first := restart.At(l.entries[0].GetTerm(), l.entries[0].GetIndex())
		l.base, l.trimmed = first, l.trimmed.with(l.base).with(first)
		l.bytes -= bytesOf(l.entries[:1])
		l.entries[0], l.entries = nil, l.entries[1:]
	}
	l.changes = l.changesAfter(l.base.Index)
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
	return &raftpb.HardState{Term: new(r.voter.Term), Vote: new(r.voter.Vote), Commit: new(r.voter.KnownCommit(r.store.Applied().Index))}, r.members().confState(), nil
}

func (l *memoryLog) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	if lo <= l.base.Index {
		return nil, raft.ErrCompacted
	}
	if hi > l.end().Index+1 {
		return nil, raft.ErrUnavailable
	}
	entries := l.entries[lo-l.base.Index-1 : hi-l.base.Index-1]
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
	case index < l.base.Index:
		return 0, raft.ErrCompacted
	case index == l.base.Index:
		return l.base.Term, nil
	case index > l.end().Index:
		return 0, raft.ErrUnavailable
	}
	return l.entries[index-l.base.Index-1].GetTerm(), nil
}

// termEver is Term, for entries that have been trimmed as well.
func (l *memoryLog) termEver(index uint64) (term uint64, ok bool) {
	if index < l.base.Index {
		return l.trimmed.at(index)
	}
	term, err := l.Term(index)
	return term, err == nil
}

func (l *memoryLog) LastIndex() (uint64, error) { return l.end().Index, nil }

func (l *memoryLog) FirstIndex() (uint64, error) { return l.base.Index + 1, nil }

// Snapshot carries no data. It tells a follower to catch up by itself, unless it has reached the start of
// this log. Naming the store's position instead would keep a follower fetching for as long as writes go on.
func (l *memoryLog) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(l.base.Index), Term: new(l.base.Term), ConfState: l.replica.members().confState()}}, nil
}
