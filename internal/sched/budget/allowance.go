package budget

import "time"

// allowance is a steady income of CPU time.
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

// forgive leaves a debt of at most that long.
func (a *allowance) forgive(now time.Time, longest time.Duration) {
	if a.debt(now) > longest {
		a.paidTo = now.Add(longest)
	}
}
