// Package watch tells which rollbacks' traces some new changes may alter, so that all the others need take no step.
//
// A group's leader keeps one Index of the keys that have spans in any rollback. It may name a rollback for
// nothing, which costs a step. It must never leave one out, so it names each rollback whose spans it does not hold.
package watch

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// Ways are things that a change can do with a key.
type Ways uint8

// The ways.
const (
	Read Ways = 1 << iota
	Edit
	Overwrite
	// Blind is added to an edit or an overwrite with no condition.
	Blind
	// Restore is any revert or resolve.
	Restore
)

// Touch is a change to a key, or a declared read of one.
type Touch struct {
	Hash    uint64 // the key's xxhash
	Version hlc.Timestamp
	Ways    Ways
}

// Key is where a key stands in one rollback.
type Key struct {
	Name string
	// Since is the version that gave it its present state. Anything earlier counts as a touch.
	Since hlc.Timestamp
	// Minds are the ways that matter from then on.
	Minds Ways
}

// Pacer is a budget.Job.
type Pacer interface {
	Step(ctx context.Context) error
	Pause()
}

const (
	// A rollback with up to fewKeys in the group is read as soon as it has changed. A larger one must first
	// have been still for restPerKey times its keys, so that one which keeps changing is not read for nothing.
	fewKeys    = 1 << 12
	restPerKey = time.Millisecond
)

// Index is one group's, for one term. It is safe for concurrent use, with one Refresh at a time.
type Index struct {
	keysOf func(id string) iter.Seq2[Key, error]
	room   *atomic.Int64

	// using guards held. It is taken before mu.
	using sync.Mutex
	held  runs

	mu sync.Mutex
	// Invariant: each rollback that has been given to Changed is in stale, or held has all that was saved before that call.
	stale map[string]*staleness
	// sizes has about how many keys the large rollbacks have, at least.
	sizes map[string]int
}

// staleness is new for each change.
type staleness struct{ since time.Time }

// New returns an index that knows of no rollback. keysOf yields one's keys in order. room has the bytes that a node's indexes may still take.
func New(keysOf func(id string) iter.Seq2[Key, error], room *atomic.Int64) *Index {
	return &Index{keysOf: keysOf, room: room, held: newRuns(), stale: map[string]*staleness{}, sizes: map[string]int{}}
}

// Changed must be called for each rollback that has spans, and again after each save of some, which was that long ago.
func (x *Index) Changed(id string, ago time.Duration) {
	x.mu.Lock()
	defer x.mu.Unlock()
	since := time.Now().Add(-ago)
	if known := x.stale[id]; known != nil && known.since.After(since) {
		since = known.since
	}
	x.stale[id] = &staleness{since}
}

// Close gives back the index's room. Nothing may refresh it any more.
func (x *Index) Close() {
	x.using.Lock()
	defer x.using.Unlock()
	x.room.Add(x.held.bytes())
}

// Touched returns the rollbacks to which some of the touches or the scans may matter.
func (x *Index) Touched(ctx context.Context, pacer Pacer, touches iter.Seq[Touch], scans []change.Scan) []string {
	pacer.Pause()
	x.using.Lock()
	defer x.using.Unlock()
	ids := x.held.touched(touches, scans, paceOf(ctx, pacer))
	x.mu.Lock()
	defer x.mu.Unlock()
	return slices.AppendSeq(ids, maps.Keys(x.stale))
}

// paceOf is for work that cannot stop halfway.
func paceOf(ctx context.Context, pacer Pacer) func() { return func() { _ = pacer.Step(ctx) } }

// reading is an attempt to read one rollback's keys.
type reading struct {
	id    string
	cause *staleness
	limit int
}

// due returns all the small rollbacks that are to be read or, with none, one large one.
func (x *Index) due() (small []reading) {
	x.mu.Lock()
	defer x.mu.Unlock()
	var large []reading
	for id, s := range x.stale {
		if size, limit := x.sizes[id], int(time.Since(s.since)/restPerKey); size == 0 {
			small = append(small, reading{id, s, fewKeys})
		} else if size <= limit {
			large = []reading{{id, s, limit}}
		}
	}
	if len(small) == 0 {
		return large
	}
	return small
}

// Refresh reads the rollbacks that have changed, apart from large ones that have done so lately.
func (x *Index) Refresh(ctx context.Context, pacer Pacer) {
	defer pacer.Pause()
	for due := x.due(); len(due) > 0 && ctx.Err() == nil; due = x.due() {
		for _, r := range due {
			keys, count := x.read(ctx, pacer, r)
			pacer.Pause()
			x.take(r, keys, count, paceOf(ctx, pacer))
		}
	}
}

// read returns no run if the keys are too many, or cannot be read. The rollback then goes on taking every step, which reports any error.
func (x *Index) read(ctx context.Context, pacer Pacer, r reading) (keys *run, count int) {
	keys = new(run)
	for k, err := range x.keysOf(r.id) {
		if count++; cmp.Or(err, pacer.Step(ctx)) != nil || count > r.limit || keys.bytes >= x.room.Load() {
			return nil, count
		}
		keys.add(k)
	}
	keys.sort(paceOf(ctx, pacer))
	return keys, count
}

func (x *Index) take(r reading, keys *run, count int, pace func()) {
	x.using.Lock()
	defer x.using.Unlock()
	before := x.held.bytes()
	x.held.replace(r.id, keys, pace)
	x.room.Add(before - x.held.bytes())

	x.mu.Lock()
	defer x.mu.Unlock()
	switch {
	case keys == nil: // each failure doubles the wait
		x.sizes[r.id] = 2 * max(count, x.sizes[r.id], fewKeys)
		if count <= r.limit {
			x.stale[r.id] = &staleness{time.Now()}
		}
		return
	case count > fewKeys:
		x.sizes[r.id] = count + count/4
	}
	if x.stale[r.id] == r.cause {
		delete(x.stale, r.id)
	}
}
