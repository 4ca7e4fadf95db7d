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
	// mayHaveWaited is the time beyond usualStretch in stretches that ended on another thread. That is what
	// happens when a read blocks for long enough to lose its Go processor.
	mayHaveWaited time.Duration
}

// usualStretch is about the time on a core that a job takes between two looks at the clock, when it reads the disk.
const usualStretch = sliceLength / 2

func (m *diskMeter) start() { m.since, m.usage = time.Now(), readThreadUsage() }

func (m *diskMeter) stop() {
	usage, elapsed := readThreadUsage(), time.Since(m.since)
	if m.waited += usage.diskWait(m.usage, elapsed); usage.thread != m.usage.thread {
		m.mayHaveWaited += max(0, elapsed-usualStretch)
	}
}
