package budget

import "time"

// threadUsage is what a thread has used so far.
type threadUsage struct {
	thread     int
	cpu        time.Duration
	blocksRead int64
}

// diskWait returns how much of the time since start was spent waiting for the disk: if the thread
// read from it, all that it did not spend on a core. Of a goroutine that changed threads nothing is known.
func (u threadUsage) diskWait(start threadUsage, elapsed time.Duration) time.Duration {
	if u.thread != start.thread || u.blocksRead == start.blocksRead {
		return 0
	}
	return max(0, elapsed-(u.cpu-start.cpu))
}

// diskMeter adds up a goroutine's waits for the disk. They take no core from anybody, so they cost nothing.
type diskMeter struct {
	since  time.Time
	usage  threadUsage
	waited time.Duration
}

func (m *diskMeter) start() { m.since, m.usage = time.Now(), readThreadUsage() }

func (m *diskMeter) stop() { m.waited += readThreadUsage().diskWait(m.usage, time.Since(m.since)) }
