package locks

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// A wait returns after waitFor, as its leader may have been replaced. Its place is kept for keepPlaceFor, from its start.
	waitFor, keepPlaceFor = 200 * time.Millisecond, 500 * time.Millisecond
	// A lock that is stuckAfter old has outlasted any election, so nobody waits for it, unless it has been prolonged.
	stuckAfter = 4 * time.Second
)

// Ticket orders those who want a key. The oldest goes first, so each is first in the end, at all its keys.
type Ticket struct {
	// Since is when a transaction first tried. It is zero for a plain write, which waits only for locks.
	Since hlc.Timestamp
	ID    uint64
}

func (t Ticket) compare(other Ticket) int {
	return cmp.Or(cmp.Compare(t.Since, other.Since), cmp.Compare(t.ID, other.ID))
}

// Keeper has a leader's locks, with those still in flight, and a queue for each key that somebody wants. Nobody
// waits while holding a lock, so nothing deadlocks. The queues only make for progress: no promise rests on them.
type Keeper struct {
	mu    sync.Mutex
	table Table
	// since says when this leader first had each lock.
	since     map[uint64]time.Time
	prolonged map[uint64]time.Duration
	// held is table.Len(), for the plain writes.
	held    atomic.Int64
	taken   chan struct{}
	waiters map[Ticket]*waiter
	queues  map[string][]place // oldest first
}

type waiter struct {
	ticket Ticket
	wants  []Entry
	woken  chan struct{}
	expiry *time.Timer
}

type place struct {
	*waiter
	shared bool
}

// NewKeeper returns the keeper of a leader that begins with the locks in t.
func NewKeeper(t *Table) *Keeper {
	k := &Keeper{since: map[uint64]time.Time{}, prolonged: map[uint64]time.Duration{}, taken: make(chan struct{}, 1), waiters: map[Ticket]*waiter{}, queues: map[string][]place{}}
	for l := range t.All() {
		k.Put(l)
	}
	return k
}

// Put is Table.Put.
func (k *Keeper) Put(l *Lock) (undo func()) {
	old, since := k.put(l, time.Now())
	return func() { k.put(old, since) }
}

func (k *Keeper) put(l *Lock, since time.Time) (*Lock, time.Time) {
	k.mu.Lock()
	defer k.mu.Unlock()
	old, oldSince := k.table.Put(l), k.since[l.Attempt]
	if len(l.Entries) == 0 {
		delete(k.since, l.Attempt)
		delete(k.prolonged, l.Attempt)
	} else {
		k.since[l.Attempt] = since
		wait.Nudge(k.taken)
	}
	k.held.Store(int64(k.table.Len()))
	k.wake(old.Entries)
	return old, oldSince
}

// Of returns an attempt's lock, or nil.
func (k *Keeper) Of(attempt uint64) *Lock {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.table.byAttempt[attempt]
}

// Oldest is Table.Oldest.
func (k *Keeper) Oldest(s Scope) hlc.Timestamp {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.table.Oldest(s)
}

// Holds reports whether a plain write of a key must wait.
func (k *Keeper) Holds(key string) bool {
	return k.held.Load() != 0 && k.Busy(Ticket{}, []Entry{{Key: key}}) != nil
}

// Busy returns those of some keys that are locked, or that somebody older waits for.
func (k *Keeper) Busy(t Ticket, wants []Entry) (keys []string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, e := range wants {
		if k.table.excludes(e) || t.Since != 0 && k.isPromised(t, e) {
			keys = append(keys, e.Key)
		}
	}
	return keys
}

func (k *Keeper) isPromised(t Ticket, e Entry) bool {
	for _, p := range k.queues[e.Key] {
		if !p.shared || !e.Shared {
			return p.ticket.compare(t) < 0
		}
	}
	return false
}

// Await queues for some keys, and reports whether none is busy any more. It fails if one is stuck.
// slack is how much longer than in a quick cluster the caller may take to come back for them.
func (k *Keeper) Await(ctx context.Context, t Ticket, wants []Entry, slack time.Duration) (free bool, _ error) {
	woken := k.join(t, wants, keepPlaceFor+slack)
	for giveUp := time.After(waitFor); ; {
		busy := k.Busy(t, wants)
		if busy == nil {
			return true, nil
		}
		select {
		case <-woken:
		case <-ctx.Done():
			return false, recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "the call ended before the transactions that were ahead of it at %.100q", busy[0])
		case <-giveUp:
			for _, key := range busy {
				if stuck := k.Stuck(key); stuck != nil {
					return false, stuck
				}
			}
			return false, nil
		}
	}
}

// Prolong lets an attempt's lock last so much longer than usual before it counts as stuck.
func (k *Keeper) Prolong(attempt uint64, by time.Duration) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if _, held := k.since[attempt]; held {
		k.prolonged[attempt] = by
	}
}

// Stuck returns the error for a key whose lock is too old to wait for, or nil.
func (k *Keeper) Stuck(key string) *recantpb.Error {
	k.mu.Lock()
	defer k.mu.Unlock()
	for l := range k.table.holding(key) {
		if time.Since(k.since[l.Attempt]) >= stuckAfter+k.prolonged[l.Attempt] {
			return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "%.100q is in a transaction, and the shard that knows its outcome does not answer", key)
		}
	}
	return nil
}

func (k *Keeper) join(t Ticket, wants []Entry, keepFor time.Duration) (woken <-chan struct{}) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.leave(k.waiters[t])
	w := &waiter{ticket: t, wants: wants, woken: make(chan struct{}, 1)}
	w.expiry = time.AfterFunc(keepFor, func() {
		k.mu.Lock()
		defer k.mu.Unlock()
		k.leave(w)
	})
	k.waiters[t] = w
	for _, e := range wants {
		at, _ := slices.BinarySearchFunc(k.queues[e.Key], t, func(p place, t Ticket) int { return p.ticket.compare(t) })
		k.queues[e.Key] = slices.Insert(k.queues[e.Key], at, place{w, e.Shared})
	}
	return w.woken
}

// Leave gives up a ticket's places, if it has any.
func (k *Keeper) Leave(t Ticket) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.leave(k.waiters[t])
}

func (k *Keeper) leave(w *waiter) {
	if w == nil || k.waiters[w.ticket] != w {
		return
	}
	w.expiry.Stop()
	delete(k.waiters, w.ticket)
	for _, e := range w.wants {
		if k.queues[e.Key] = slices.DeleteFunc(k.queues[e.Key], func(p place) bool { return p.waiter == w }); len(k.queues[e.Key]) == 0 {
			delete(k.queues, e.Key)
		}
	}
	k.wake(w.wants)
}

// wake tells those at the front of some keys' queues to look again.
func (k *Keeper) wake(entries []Entry) {
	for _, e := range entries {
		for _, p := range k.queues[e.Key] {
			if wait.Nudge(p.woken); !p.shared && p.ticket.Since != 0 {
				break
			}
		}
	}
}

// AwaitAny reports false if ctx ends before there is a lock.
func (k *Keeper) AwaitAny(ctx context.Context) bool {
	for k.held.Load() == 0 {
		select {
		case <-k.taken:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// OlderThan returns the locks that this leader has had for some time, and their ages.
func (k *Keeper) OlderThan(least time.Duration) map[*Lock]time.Duration {
	k.mu.Lock()
	defer k.mu.Unlock()
	old, now := map[*Lock]time.Duration{}, time.Now()
	for attempt, since := range k.since {
		if age := now.Sub(since); age >= least {
			old[k.table.byAttempt[attempt]] = age
		}
	}
	return old
}
