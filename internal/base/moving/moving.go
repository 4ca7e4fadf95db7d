// Package moving has the moving average by which nodes and clients follow how long something usually takes.
package moving

import (
	"sync/atomic"
	"time"
)

// Average is an exponential moving average of durations. It starts at zero, and is safe for concurrent use.
type Average struct{ nanos atomic.Int64 }

// Add moves the average towards a sample by one part in samples, so that it reflects about that many.
func (a *Average) Add(sample time.Duration, samples int64) {
	for {
		old := a.nanos.Load()
		if a.nanos.CompareAndSwap(old, old+(int64(sample)-old)/samples) {
			return
		}
	}
}

// Get returns the average.
func (a *Average) Get() time.Duration { return time.Duration(a.nanos.Load()) }
