package budget

import (
	"math"
	"time"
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
	total    float64 // the node's cores
	adjusted time.Time
}

const (
	// leastSpare and mostSpare are parts of the node's cores.
	leastSpare, mostSpare = 0.005, 0.5
	adjustEvery           = 10 * time.Millisecond
)

// adjust settles where about one period in twenty is pressed. Periods without a call count as calm,
// unless this one is pressed.
func (s *spare) adjust(now time.Time, pressed bool) {
	if pressed {
		s.cores = max(leastSpare*s.total, s.cores*0.8)
	} else {
		s.cores = min(mostSpare*s.total, s.cores*math.Pow(1.01, float64(now.Sub(s.adjusted))/float64(adjustEvery)))
	}
	s.adjusted = now
}

// SpareCores returns the present spare time.
func (b *Budget) SpareCores() float64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.spare.cores
}
