package budget

import (
	"sync/atomic"
	"time"
)

// Linux lets a busy thread keep its core until the next tick, as long as 4 ms, and a person's request
// passes through a dozen threads. So work that can wait offers its core to others as it goes.
const yieldEvery = 200 * time.Microsecond

// yielder spaces out those offers.
type yielder struct{ nextUnixNanos atomic.Int64 }

// offer yields if it is time to. After a long wait for the core, the next offer is put off for longer
// still, so that the work keeps a fair share beside programs that never yield.
func (y *yielder) offer(now time.Time) (waited time.Duration) {
	if now.UnixNano() < y.nextUnixNanos.Load() {
		return 0
	}
	yieldCore()
	waited = time.Since(now)
	y.nextUnixNanos.Store(now.Add(yieldEvery + 2*waited).UnixNano())
	return waited
}
