package budget

import (
	"maps"
	"sync/atomic"
	"time"
)

const (
	adjustEvery = 10 * time.Millisecond
	// lateBy is the queueing that counts as pressure. An idle process's timers may slip by a millisecond.
	lateBy = 2 * time.Millisecond
	// quickestLife round trips after it, the quickest one is forgotten, in case the route has changed.
	quickestLife = 5000
)

// allowance is a steady income of slice time.
type allowance struct {
	cores float64
	// saves is for how long unused income is kept.
	saves time.Duration
	// paidTo is the time by which it will have paid for all past slices.
	paidTo time.Time
}

func (a *allowance) debt(now time.Time) time.Duration { return a.paidTo.Sub(now) }

func (a *allowance) charge(now time.Time, used time.Duration) {
	if oldest := now.Add(-a.saves); a.paidTo.Before(oldest) {
		a.paidTo = oldest
	}
	a.paidTo = a.paidTo.Add(time.Duration(float64(used) / a.cores))
}

// spare is the allowance that all classes share. It follows the pressure.
type spare struct {
	allowance
	total     float64 // the node's cores
	adjusting bool
	// pressed says that somebody has queued for too long since the last adjustment.
	pressed atomic.Bool
}

// leastSpare and mostSpare are parts of the node's cores.
const leastSpare, mostSpare = 0.005, 0.5

// adjust settles where about one period in twenty is pressed.
func (s *spare) adjust(pressed bool) {
	if pressed {
		s.cores = max(leastSpare*s.total, s.cores*0.8)
	} else {
		s.cores = min(mostSpare*s.total, s.cores*1.01)
	}
}

// Relax says that the node has had next to no requests. Delays then come from the network or the
// host, and holding background work back would spare nobody.
func (b *Budget) Relax() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.spare.cores = mostSpare * b.spare.total
}

// Trips is the round trips to one peer.
type Trips struct{ quickest, since atomic.Int64 }

// NoteTrip takes a round trip to a peer. What it took beyond the quickest was queueing.
func (b *Budget) NoteTrip(t *Trips, length time.Duration) {
	quickest := time.Duration(t.quickest.Load())
	if quickest == 0 || length < quickest || t.since.Add(1) > quickestLife {
		t.quickest.Store(int64(length))
		t.since.Store(0)
	} else if length > quickest+lateBy {
		b.spare.pressed.Store(true)
	}
}

// keepAdjusting adjusts the spare time for as long as there is background work. How late its own timer
// fires is one more sign of pressure.
func (b *Budget) keepAdjusting() {
	if b.spare.adjusting {
		return
	}
	b.spare.adjusting = true
	due := time.Now().Add(adjustEvery)
	time.AfterFunc(adjustEvery, func() {
		late := time.Since(due) > lateBy
		b.mu.Lock()
		defer b.mu.Unlock()
		maps.DeleteFunc(b.accounts, func(_ accountKey, a *account) bool { return time.Since(a.lastUsed) > accountLife })
		b.spare.adjust(b.spare.pressed.Swap(false) || late)
		if b.spare.adjusting = false; len(b.accounts) > 0 {
			b.keepAdjusting()
		}
	})
}

// SpareCores returns the present spare time.
func (b *Budget) SpareCores() float64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.spare.cores
}
