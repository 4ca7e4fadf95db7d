package hlc

import (
	"sync/atomic"
	"time"
)

// Odometer counts how long a cluster has run, by monotonic clocks. So no setting of the time moves it. The spells in which
// every node was off are for its owner to add. Nodes share it by taking the highest reading. The zero value stands at zero until it is raised.
type Odometer struct {
	// began is when it would have read zero.
	began atomic.Pointer[time.Time]
}

// Read returns the reading, which is zero only if it has not started.
func (o *Odometer) Read() time.Duration {
	if began := o.began.Load(); began != nil {
		return time.Since(*began)
	}
	return 0
}

// Raise moves it up to a reading that was saved or heard.
func (o *Odometer) Raise(reading time.Duration) {
	for next := time.Now().Add(-reading); reading > 0; {
		if began := o.began.Load(); began != nil && !next.Before(*began) || o.began.CompareAndSwap(began, &next) {
			return
		}
	}
}
