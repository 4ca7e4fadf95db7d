package admit

import (
	"context"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// longestWait is how long a read may queue for memory before it is refused.
	longestWait      = 10 * time.Second
	waitRetryAfterMs = 1000
	// One reservation gets at most a spareShare'th of the spare memory that is free. So as that runs
	// out, large wants fail first, and small ones go on succeeding.
	spareShare = 8
)

// Pool is memory for the values that reads gather. Its zero value is ready for use.
//
// A value's size is not known until it has been read. So a read starts with what it can have at once,
// from the pool's spare part, and stops before the first value that does not fit. Only then does it
// queue, for the most that it can need, and a small read never queues at all.
//
// No reservations can wait for each other. What the queue hands out is counted apart from the spare
// memory that its waiters hold, and whoever holds some of it never waits for more. Where one piece of
// work waits for another, as a call does for its replicas, each has a pool of its own.
type Pool struct {
	spareHeld atomic.Int64

	mu         sync.Mutex
	queuedHeld int64
	// lanes has those that hold memory or wait for it. rota has those that wait, in the order of their turns.
	lanes map[laneKey]*lane
	rota  []*lane
}

// A caller has a lane for each power of two, so that its own smaller reads pass its larger ones.
type laneKey struct {
	caller    string
	sizeClass int
}

type lane struct {
	key     laneKey
	held    int64
	waiters []*waiter
}

type waiter struct {
	bytes   int64
	granted chan struct{}
}

// InUse returns the bytes that are reserved, and how many reads are waiting.
func (p *Pool) InUse() (bytes int64, waiting int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, l := range p.rota {
		waiting += len(l.waiters)
	}
	return p.spareHeld.Load() + p.queuedHeld, waiting
}

// Reservation is one read's part of a pool. It is for one goroutine at a time.
type Reservation struct {
	pool   *Pool
	caller string
	// At most one of these is not zero. lane is set with queued.
	spare, queued int64
	lane          *lane
}

// Reservation returns one that holds nothing yet. The people behind a delegate share its lanes.
func (p *Pool) Reservation(caller string) Reservation {
	return Reservation{pool: p, caller: budget.HolderOf(caller)}
}

// Bytes returns how much is reserved.
func (r *Reservation) Bytes() int64 { return r.spare + r.queued }

// Try raises the reservation to size bytes if memory is to spare, and never waits.
func (r *Reservation) Try(size int64) bool {
	if size <= r.Bytes() || r.lane != nil {
		return size <= r.Bytes()
	}
	for {
		held := r.pool.spareHeld.Load()
		if size > (limits().spare-held+r.spare)/spareShare {
			return false
		}
		if r.pool.spareHeld.CompareAndSwap(held, held+size-r.spare) {
			r.spare = size
			return true
		}
	}
}

// Wait raises the reservation to size bytes, in its turn, or fails with the code "overloaded". A size
// beyond the pool's gets the whole pool.
func (r *Reservation) Wait(ctx context.Context, size int64) error {
	if size = min(size, limits().queued); r.Try(size) {
		return nil
	}
	if r.lane != nil {
		return r.raise(size)
	}
	return r.Queue(ctx, size)
}

// Queue is Wait for one that has not had a turn, and leaves the spare part alone.
func (r *Reservation) Queue(ctx context.Context, size int64) error {
	size = min(size, limits().queued)
	p, w := r.pool, &waiter{bytes: size, granted: make(chan struct{})}
	l := p.join(laneKey{r.caller, bits.Len64(uint64(size))}, w)
	timeout := time.NewTimer(longestWait)
	defer timeout.Stop()
	select {
	case <-w.granted:
	case <-timeout.C:
	case <-ctx.Done():
	}
	if p.withdraw(l, w) {
		return errNoMemory
	}
	r.Release()
	r.queued, r.lane = size, l
	return nil
}

var errNoMemory = &recantpb.Error{
	Code: recantpb.Code_CODE_OVERLOADED, Message: "too many large reads are waiting for a node's memory; send fewer at once", RetryAfterMs: waitRetryAfterMs,
}

// raise is for one who has had a turn, and must not wait for another.
func (r *Reservation) raise(size int64) error {
	p, more := r.pool, size-r.queued
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.queuedHeld+more > limits().queued {
		return errNoMemory
	}
	p.queuedHeld, r.lane.held, r.queued = p.queuedHeld+more, r.lane.held+more, size
	return nil
}

// Release gives back whatever is reserved.
func (r *Reservation) Release() {
	p := r.pool
	if r.spare > 0 {
		p.spareHeld.Add(-r.spare)
	}
	if r.lane != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.queuedHeld, r.lane.held = p.queuedHeld-r.queued, r.lane.held-r.queued
		p.forgetIfIdle(r.lane)
		p.dispatch()
	}
	r.spare, r.queued, r.lane = 0, 0, nil
}

func (p *Pool) join(key laneKey, w *waiter) *lane {
	p.mu.Lock()
	defer p.mu.Unlock()
	l := p.lanes[key]
	if l == nil {
		if p.lanes == nil {
			p.lanes = map[laneKey]*lane{}
		}
		l = &lane{key: key}
		p.lanes[key] = l
	}
	if l.waiters = append(l.waiters, w); len(l.waiters) == 1 {
		p.rota = append(p.rota, l)
	}
	p.dispatch()
	return l
}

// withdraw gives up a place in the queue, and returns false if it has had its turn.
func (p *Pool) withdraw(l *lane, w *waiter) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.Index(l.waiters, w)
	if i < 0 {
		return false
	}
	if l.waiters = slices.Delete(l.waiters, i, i+1); len(l.waiters) == 0 {
		p.rota = slices.DeleteFunc(p.rota, func(other *lane) bool { return other == l })
	}
	p.forgetIfIdle(l)
	p.dispatch()
	return true
}

func (p *Pool) forgetIfIdle(l *lane) {
	if l.held == 0 && len(l.waiters) == 0 {
		delete(p.lanes, l.key)
	}
}

// dispatch gives the lanes turns until one does not fit. Others do not pass that one, or it could wait
// for ever. A lane that would hold over half of the memory is passed, so one flood leaves room for the rest.
func (p *Pool) dispatch() {
	capacity := limits().queued
	for {
		i := slices.IndexFunc(p.rota, func(l *lane) bool { return l.held == 0 || l.held+l.waiters[0].bytes <= capacity/2 })
		if i < 0 || p.queuedHeld+p.rota[i].waiters[0].bytes > capacity {
			return
		}
		l, w := p.rota[i], p.rota[i].waiters[0]
		p.queuedHeld, l.held, l.waiters = p.queuedHeld+w.bytes, l.held+w.bytes, l.waiters[1:]
		if p.rota = slices.Delete(p.rota, i, i+1); len(l.waiters) > 0 {
			p.rota = append(p.rota, l)
		}
		close(w.granted)
	}
}
