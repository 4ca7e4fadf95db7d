package budget

import "time"

// threadUsage is what a thread has used so far.
type threadUsage struct {
	thread     int
	cpu        time.Duration
	blocksRead int64
}

// charge returns the cost of a slice that began at start. One that read from the disk spent most of
// its time waiting, which took no core from anybody, so it costs its processor time alone. That is
// known unless the goroutine has moved to another thread.
func (u threadUsage) charge(start threadUsage, elapsed time.Duration) time.Duration {
	if u.thread != start.thread || u.blocksRead == start.blocksRead {
		return elapsed
	}
	return min(elapsed, u.cpu-start.cpu)
}
