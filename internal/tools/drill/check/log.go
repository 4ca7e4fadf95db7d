// Package check judges a drill from what its clients sent and got back.
//
// It shares no logic with the server. Clients log every acknowledged write, every read, every
// audit row and every rollback's report; from the writes it builds the history that must exist,
// and holds each answer against that. Reverts and resolves are the only versions that clients do
// not write: it takes them from an audit, and then checks each against the rules of a rollback.
//
// The log holds no pointers and no values, only numbers and hashes, so tens of millions of
// entries cost the collector nothing.
package check

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/harbor-mutual/recant/internal/tools/drill/policy"
)

type (
	// Key numbers a record. Numbers are in the order of the keys' text.
	Key uint32
	// Actor numbers an actor, from 1.
	Actor uint32
	// Version is a version as the server gave it; 0 is none.
	Version uint64
	// RollbackID numbers a rollback, from 1, in the order of the calls to Log.AddRollback.
	RollbackID uint16
	// Tick orders events in the clients: what ended at a lower tick ended before a higher one began.
	Tick uint32
	// Hash stands for a value.
	Hash uint32
)

// HashOf returns a value's hash.
func HashOf(value []byte) Hash { return Hash(xxhash.Sum64(value)) }

// AsTwoFields marks the hash of an answer that should have only policy.TwoFields, so that a whole value cannot pass for it.
func (h Hash) AsTwoFields() Hash { return ^h }

// Call is when a request left and when its answer came.
type Call struct{ Sent, Done Tick }

// Ref names one version of one key.
type Ref struct {
	Key     Key
	Version Version
}

// Op is the kind of a change.
type Op uint8

// The drill's clients create each record with Put and edit it with Patch.
const (
	Put Op = iota + 1
	Patch
	Revert
	Resolve
)

// Change is one entry of history.
type Change struct {
	Version  Version
	Prev     Version
	Restores Version // of a revert
	Key      Key
	Actor    Actor
	Edit     policy.Edit // of a patch
	Call
	Rollback RollbackID // of a revert or a resolve
	Op       Op

	reads Hash
	value Hash // filled in by Judge
}

// recordHash covers what an audit row says of a change, apart from its value.
func (c *Change) recordHash() Hash {
	var b [27]byte
	binary.LittleEndian.PutUint64(b[0:], uint64(c.Prev))
	binary.LittleEndian.PutUint64(b[8:], uint64(c.Restores))
	binary.LittleEndian.PutUint32(b[16:], uint32(c.Actor))
	binary.LittleEndian.PutUint32(b[20:], uint32(c.reads))
	binary.LittleEndian.PutUint16(b[24:], uint16(c.Rollback))
	b[26] = byte(c.Op)
	return HashOf(b[:])
}

func (r Ref) hash() Hash {
	var b [12]byte
	binary.LittleEndian.PutUint64(b[0:], uint64(r.Version))
	binary.LittleEndian.PutUint32(b[8:], uint32(r.Key))
	return HashOf(b[:])
}

// readsHash does not depend on the order of the reads.
func readsHash(reads []Ref) (sum Hash) {
	for _, r := range reads {
		sum += r.hash()
	}
	return sum
}

// Write is an acknowledged write.
type Write struct {
	Change
	// Reads are the versions that it declared: all different, and without Prev.
	Reads []Ref
	// After is the highest version that its client had been given when it sent the write.
	After Version
}

// Read is the answer to a linearizable read of one key.
type Read struct {
	Version Version
	Key     Key
	Value   Hash
	Call
}

// use says that one version was built on another, other than by following it on its key.
type use struct {
	source, user       Version
	sourceKey, userKey Key
}

// Log is what the clients saw. Its methods may be called from any goroutine.
type Log struct {
	data      policy.Data
	keys      int
	twoFields bool

	clock        atomic.Uint32
	acknowledged atomic.Uint64
	objections   objections

	mu        sync.Mutex
	changes   blocks[Change]
	uses      blocks[use]
	reads     blocks[Read]
	listings  []*Listing
	rollbacks []*Rollback

	folding *folding        // from Fold to Unfold
	origins []policy.Latest // by key, if anything was ever folded
	folded  int             // the changes not kept
}

// NewLog returns an empty log for the keys from 0 up to keys, whose values come from data.
func NewLog(data policy.Data, keys int) *Log { return &Log{data: data, keys: keys} }

// ExpectTwoFields says that some reads' hashes are AsTwoFields. Call it on an empty log.
func (l *Log) ExpectTwoFields() { l.twoFields = true }

// Now returns a tick above all earlier ones.
func (l *Log) Now() Tick { return Tick(l.clock.Add(1)) }

// Acknowledged returns the highest version of any write in the log.
func (l *Log) Acknowledged() Version { return Version(l.acknowledged.Load()) }

// AddWrites logs acknowledged writes.
func (l *Log) AddWrites(writes ...Write) {
	l.mu.Lock()
	defer l.mu.Unlock()
	highest := l.Acknowledged()
	for _, w := range writes {
		if w.Version <= w.After {
			l.objections.add(EffectBeforeCause, Ref{w.Key, w.Version}, "its client had already seen version %016x", w.After)
		}
		w.reads = readsHash(w.Reads)
		if w.Prev != 0 {
			w.reads += Ref{w.Key, w.Prev}.hash()
		}
		highest = max(highest, w.Version)
		if l.folding != nil && l.fold(&w) {
			continue
		}
		l.changes.add(w.Change)
		for _, r := range w.Reads {
			l.uses.add(use{source: r.Version, sourceKey: r.Key, user: w.Version, userKey: w.Key})
		}
	}
	l.acknowledged.Store(uint64(highest))
}

// AddRevert logs a revert that an audit showed. Each is to be logged once, after its rollback.
func (l *Log) AddRevert(c Change) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.Rollback == 0 || int(c.Rollback) > len(l.rollbacks) {
		l.objections.add(WrongRevert, Ref{c.Key, c.Version}, "it names a rollback that nobody started")
		return
	}
	c.Call = l.rollbacks[c.Rollback-1].Call
	l.changes.add(c)
	l.uses.add(use{source: c.Restores, sourceKey: c.Key, user: c.Version, userKey: c.Key})
}

// AddReads logs the answers to reads.
func (l *Log) AddReads(reads ...Read) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, r := range reads {
		l.reads.add(r)
	}
}

// AddListing logs the answer to an audit.
func (l *Log) AddListing(listing *Listing) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.listings = append(l.listings, listing)
}

// AddRollback logs a complete rollback. The caller may add to its report until Judge.
func (l *Log) AddRollback(r *Rollback) RollbackID {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.rollbacks = append(l.rollbacks, r)
	return RollbackID(len(l.rollbacks))
}

// blocks is a list that grows without copying, so that logging never stalls a client.
type blocks[T any] [][]T

const blockLen = 4096

func (b *blocks[T]) add(item T) {
	if n := len(*b); n == 0 || len((*b)[n-1]) == blockLen {
		*b = append(*b, make([]T, 0, blockLen))
	}
	last := &(*b)[len(*b)-1]
	*last = append(*last, item)
}
