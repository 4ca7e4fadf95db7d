// Package hedge says when a person's read has waited so long for its leader that another replica should be asked too.
package hedge

import (
	"sync/atomic"
	"time"
)

const (
	// A read is late after twice the median, and at least leastWait more than it. The median is that of all leaders,
	// so one slow leader is hedged, and a cluster that is slow everywhere is not.
	leastWait = 3 * time.Millisecond
	// firstMedian keeps a new caller, whose connections are still opening, from hedging.
	firstMedian = 5 * time.Millisecond
	// A read moves the median by a part in medianSteps at most, and it takes about medianPace to double or halve.
	// A quicker one would follow the very bursts of late reads that it is to pick out.
	medianSteps, medianPace = 32, 500 * time.Millisecond
	// One read in readsPerHedge may be hedged, and mostSaved at once: a busy caller's reads of a leader that stands still for 50 ms.
	readsPerHedge, mostSaved = 5, 512
)

// Policy is one caller's. Its zero value is ready for use, by any number of goroutines. Two at once may count as one.
type Policy struct {
	// offset is the median less firstMedian. owed is the reads that must yet be made to pay for the hedges so far.
	offset, owed atomic.Int64
	// noted is the Unix nanosecond of the last read.
	noted atomic.Int64
}

func (p *Policy) median() time.Duration { return firstMedian + time.Duration(p.offset.Load()) }

// After returns how long a read may take before it is hedged.
func (p *Policy) After() time.Duration {
	median := p.median()
	return median + max(median, leastWait)
}

// Note takes the time of each read that could have been hedged.
func (p *Policy) Note(took time.Duration) {
	median, now := p.median(), time.Now().UnixNano()
	part := min(float64(max(now-p.noted.Swap(now), 0))/float64(medianPace), 1.0/medianSteps)
	if step := time.Duration(part*float64(median)) + 1; took > median {
		p.offset.Store(int64(median + step - firstMedian))
	} else if median > step {
		p.offset.Store(int64(median - step - firstMedian))
	}
	if p.owed.Load() > 0 {
		p.owed.Add(-1)
	}
}

// Allow reports whether a late read may be hedged, and counts it if so.
func (p *Policy) Allow() bool {
	if p.owed.Load() >= readsPerHedge*mostSaved {
		return false
	}
	p.owed.Add(readsPerHedge)
	return true
}
