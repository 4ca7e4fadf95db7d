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

// floors are the parts of the node's cores that each class keeps under any pressure, while it has work.
var floors = [...]float64{Query: 0.04, Rollback: 0.13, Export: 0.06, Copy: 0.15, Upkeep: 0.005}

// share is the allowance: the floors of the classes that have work, and a spare part that follows the pressure.
type share struct {
	// cores is the allowance, out of the node's total.
	cores, total float64
	spare        float64
	adjusting    bool
	// pressed says that somebody has queued for too long since the last adjustment.
	pressed atomic.Bool
}

const leastSpare, mostSpare = 0.005, 0.5

// adjust settles where about one period in twenty is pressed.
func (s *share) adjust(pressed bool, floor float64) {
	if pressed {
		s.spare = max(leastSpare, s.spare*0.8)
	} else {
		s.spare = min(mostSpare, s.spare*1.01)
	}
	s.cores = s.total * min(floor+s.spare, mostSpare)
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
		b.share.pressed.Store(true)
	}
}

// keepAdjusting adjusts the share for as long as there is background work. How late its own timer
// fires is one more sign of pressure.
func (b *Budget) keepAdjusting() {
	if b.share.adjusting {
		return
	}
	b.share.adjusting = true
	due := time.Now().Add(adjustEvery)
	time.AfterFunc(adjustEvery, func() {
		late := time.Since(due) > lateBy
		b.mu.Lock()
		defer b.mu.Unlock()
		maps.DeleteFunc(b.accounts, func(_ accountKey, a *account) bool { return time.Since(a.lastUsed) > accountLife })
		b.share.adjust(b.share.pressed.Swap(false) || late, b.floor())
		if b.share.adjusting = false; len(b.accounts) > 0 {
			b.keepAdjusting()
		}
	})
}

func (b *Budget) floor() (sum float64) {
	var counted [len(floors)]bool
	for key, a := range b.accounts {
		if !counted[key.class] && time.Since(a.lastUsed) < 10*adjustEvery {
			counted[key.class], sum = true, sum+floors[key.class]
		}
	}
	return sum
}
