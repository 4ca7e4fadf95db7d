package standby

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/recovery"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/store"
)

// entryOverheadBytes is about what an entry takes in memory besides its data.
const entryOverheadBytes = 160

// line is the end of one group's log: the entries that wait for a cut, and before them some that nearby mirrors may want.
// All are committed, and on the tape.
type line struct {
	group cluster.GroupID
	// stranded says that no source's log goes on from it. It ends when the line grows.
	stranded atomic.Bool
	// These are as in mirror, and only the applier's work changes them.
	away     atomic.Uint64
	failures atomic.Uint32
	// writing is held from choosing what goes to the tape until the line has it, and while the line is fitted to a copy.
	writing chan struct{}

	mu sync.Mutex
	// base is before the first entry. Its index is zero while the group has no data.
	base    store.Position
	entries []entry
	rose    time.Time
	grown   chan struct{}
}

type entry struct {
	*wire.LogEntry
	// stamp is the group's after it, and bytes the line's up to its end.
	stamp hlc.Timestamp
	bytes int
	// straddled is as in recovery.Holding.
	straddled [][2]hlc.Timestamp
}

func (e entry) position() store.Position {
	return store.Position{Index: e.Index, Term: e.Term, Stamp: e.stamp}
}

// newLine takes those of the tape's entries that go on from a position.
func newLine(g cluster.GroupID, from store.Position, taped []*wire.LogEntry) *line {
	l := &line{group: g, base: from, writing: make(chan struct{}, 1), grown: make(chan struct{})}
	if i := slices.IndexFunc(taped, func(e *wire.LogEntry) bool { return e.Index == from.Index+1 }); from.Index > 0 && i >= 0 && taped[i].Term >= from.Term {
		l.append(taped[i:])
	}
	l.rose = time.Time{}
	return l
}

// end returns the last entry's position, and a channel that is closed when that changes.
func (l *line) end() (store.Position, <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.last(), l.grown
}

func (l *line) last() store.Position {
	if n := len(l.entries); n > 0 {
		return l.entries[n-1].position()
	}
	return l.base
}

func (l *line) append(entries []*wire.LogEntry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, logged := range entries {
		e := entry{LogEntry: logged, stamp: l.last().Stamp, bytes: l.bytesUpTo(len(l.entries)) + entryOverheadBytes + len(logged.Data)}
		for stamp, fragment := range fragmentsOf(logged) {
			if cut := recovery.CutAtOrBelow(stamp - 1); cut > e.stamp {
				if first := store.FirstVersion(fragment); first <= cut {
					e.straddled = append(e.straddled, [2]hlc.Timestamp{first, stamp - 1})
				}
			}
			e.stamp = stamp
		}
		l.entries = append(l.entries, e)
	}
	l.rose = time.Now()
	l.wake()
}

func fragmentsOf(e *wire.LogEntry) func(func(hlc.Timestamp, []byte) bool) {
	if e.ChangesMembers {
		return store.Fragments(nil)
	}
	return store.Fragments(e.Data)
}

// strand takes the end that no source goes on from. It reports whether that is news.
func (l *line) strand(end store.Position) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.last() == end && !l.stranded.Swap(true)
}

func (l *line) wake() {
	l.stranded.Store(false)
	close(l.grown)
	l.grown = make(chan struct{})
}

// bytesUpTo rises with the size of the first n entries.
func (l *line) bytesUpTo(n int) int {
	if len(l.entries) == 0 {
		return 0
	} else if n == 0 {
		return l.entries[0].bytes - entryOverheadBytes - len(l.entries[0].Data)
	}
	return l.entries[n-1].bytes
}

// countUpTo returns how many of the entries have an index up to the given one.
func (l *line) countUpTo(index uint64) int {
	return int(min(max(index, l.base.Index)-l.base.Index, uint64(len(l.entries))))
}

// after returns the entries after one, and false if the line begins later or has another in its place.
func (l *line) after(term, index uint64) ([]entry, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	n, at := l.countUpTo(index), l.base
	if n > 0 {
		at = l.entries[n-1].position()
	}
	return slices.Clip(l.entries[n:]), l.base.Index > 0 && (index > at.Index || index == at.Index && term == at.Term)
}

// pending returns the first stamp, or hlc.Max, and the size of the entries after one.
func (l *line) pending(index uint64) (due hlc.Timestamp, bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	n := l.countUpTo(index)
	if n == len(l.entries) {
		return hlc.Max, 0
	}
	return l.entries[n].stamp, l.bytesUpTo(len(l.entries)) - l.bytesUpTo(n)
}

// fit has the line go on from a copy.
func (l *line) fit(copied store.Position) {
	l.writing <- struct{}{}
	defer func() { <-l.writing }()
	rest, ok := l.after(copied.Term, copied.Index)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.base, l.entries = copied, nil; ok {
		l.entries = rest
	}
	l.wake()
}

// trim forgets the oldest entries up to an applied one, until keptBytes of those are left.
func (l *line) trim(applied uint64, keptBytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	n := l.countUpTo(applied)
	old, _ := slices.BinarySearchFunc(l.entries[:n], l.bytesUpTo(n)-keptBytes, func(e entry, bytes int) int { return cmp.Compare(e.bytes, bytes+1) })
	if old > 0 {
		l.base, l.entries = l.entries[old-1].position(), l.entries[old:]
	}
}

func (l *line) keptAfter() hlc.Timestamp {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.base.Stamp
}

// seal returns the end of a log that a split has ended. The replica may be nil.
func (l *line) seal(r *replica.Replica) (store.Position, bool) {
	if r != nil && r.Sealed() {
		m := r.Members()
		return store.Position{Index: m.Index, Term: m.Term, Stamp: r.Store().Applied().Stamp}, true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, e := range slices.Backward(l.entries) { // only a new leader's empty entry can follow it
		if len(e.Data) > 0 {
			return e.position(), replica.MembersIn(e.LogEntry).GetSeal() != nil
		}
	}
	return store.Position{}, false
}

// holding takes the position of the store, which is zero for a group that its parent has yet to make.
// Given the store's locks, it has the ends too.
func (l *line) holding(applied store.Position, locks *store.LocksAhead) recovery.Holding {
	l.mu.Lock()
	defer l.mu.Unlock()
	if applied.Index < l.base.Index {
		applied = l.base
	}
	h := recovery.Holding{Group: l.group, Applied: applied.Stamp, Received: max(applied.Stamp, l.last().Stamp)}
	pending := l.entries[l.countUpTo(applied.Index):]
	for _, e := range pending {
		h.Straddled = append(h.Straddled, e.straddled...)
	}
	if locks != nil {
		h.Ends, h.Idle = endsOf(applied, pending, locks), time.Since(l.rose)
		for _, e := range pending {
			h.Layout = max(h.Layout, replica.MembersIn(e.LogEntry).GetPlan())
		}
	}
	return h
}

// endsOf says where applyUpTo would stop, at each cut.
func endsOf(applied store.Position, pending []entry, locks *store.LocksAhead) (ends []recovery.End) {
	add := func(at store.Position, partial bool) {
		end := recovery.End{From: recovery.CutAtOrBelow(at.Stamp + recovery.CutEvery - 1), Entry: recovery.Entry{Term: at.Term, Index: at.Index}, Partial: partial}
		end.Locked = locks.Oldest()
		if n := len(ends); n > 0 && ends[n-1].From == end.From {
			ends = ends[:n-1]
		}
		ends = append(ends, end)
	}
	add(applied, false)
	for _, e := range pending {
		for stamp, fragment := range fragmentsOf(e.LogEntry) {
			locks.Pass(fragment)
			add(store.Position{Index: e.Index, Term: e.Term, Stamp: stamp}, true)
		}
		add(e.position(), false)
	}
	return ends
}
