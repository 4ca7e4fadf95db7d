package hlc

import (
	"sync"
	"sync/atomic"
	"time"
)

// leastSleep is well above the error in comparing two clocks.
const leastSleep = 5 * time.Millisecond

// sleepCount adds up the time for which the machine has been suspended, which Go's monotonic clock leaves out.
// The boot clock has it, but takes a system call. So that is read only when the wall clock has moved
// against the monotonic one, as it does in a suspension and when it is set.
type sleepCount struct {
	// lead returns how far the boot clock is ahead of the monotonic one.
	lead func() time.Duration
	// gap is the wall clock's lead at the last look.
	gap, slept atomic.Int64

	mu        sync.Mutex
	firstLead time.Duration
}

func (s *sleepCount) start(origin time.Time) {
	s.lead = func() time.Duration { return bootLead(origin) }
	s.firstLead = s.lead()
}

// total takes the wall clock's present lead. Its result never falls.
func (s *sleepCount) total(gap time.Duration) time.Duration {
	if (gap - time.Duration(s.gap.Load())).Abs() > leastSleep {
		s.mu.Lock()
		defer s.mu.Unlock()
		if slept := s.lead() - s.firstLead; slept > time.Duration(s.slept.Load())+leastSleep {
			s.slept.Store(int64(slept))
		}
		s.gap.Store(int64(gap))
	}
	return time.Duration(s.slept.Load())
}
