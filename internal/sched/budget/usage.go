package budget

import "time"

// threadUsage is what a thread has used so far.
type threadUsage struct {
	thread int
	cpu    time.Duration
	// diskReads is the whole process's count.
	diskReads int64
}

// cost returns the CPU time of a turn that lasted that long.
func cost(from, to threadUsage, elapsed time.Duration) time.Duration {
	// A turn that waited goes on in another thread, or in one that has run others meanwhile. Its clocks then say nothing.
	if from.thread != to.thread || from.diskReads != to.diskReads {
		return min(elapsed, 2*turnLength)
	}
	return min(to.cpu-from.cpu, elapsed, longestCharge) // with elapsed, the real clock decides nothing in simulated time
}
