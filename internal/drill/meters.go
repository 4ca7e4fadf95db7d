package drill

import (
	"math"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// meters count the work and time the waits.
type meters struct {
	staffSaves, staffReads, chunks, audits waits
	// In changes, warm-up included.
	offered, saved, dropped atomic.Int64
	exported                atomic.Int64 // rows
}

// newMeters returns meters that ignore the waits that were due before start.
func newMeters(start time.Time) *meters {
	m := &meters{}
	for _, w := range []*waits{&m.staffSaves, &m.staffReads, &m.chunks, &m.audits} {
		w.start = start
	}
	return m
}

func (m *meters) dropIfLate(due time.Time, changes int64) bool {
	late := time.Since(due) > maxLateness
	if late {
		m.dropped.Add(changes)
	}
	return late
}

// backlog returns the changes that are due and neither saved nor dropped.
func (m *meters) backlog() int64 { return m.offered.Load() - m.saved.Load() - m.dropped.Load() }

// processCPU returns the processor time that the drill has used.
func processCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// A histogram's buckets each end 1% above the last, from 10 µs to over five minutes.
const (
	firstBucket  = 10 * time.Microsecond
	bucketGrowth = 1.01
	bucketCount  = 1750
)

type histogram [bucketCount]uint32

// quantileMS rounds up to the end of a bucket, so it never flatters. With no waits it returns 0.
func (h *histogram) quantileMS(q float64) float64 {
	total := 0
	for _, n := range h {
		total += int(n)
	}
	rank := int(math.Ceil(q * float64(total)))
	for bucket, n := range h {
		if rank -= int(n); n > 0 && rank <= 0 {
			return math.Ceil(firstBucket.Seconds()*1e5*math.Pow(bucketGrowth, float64(bucket))) / 100
		}
	}
	return 0
}

// waits holds a histogram for each second, of the work that was due in it.
type waits struct {
	start   time.Time
	mu      sync.Mutex
	seconds []*histogram
}

// add notes that work due at the given time has just ended, and returns the time.
func (w *waits) add(due time.Time) time.Time {
	now := time.Now()
	if due.Before(w.start) {
		return now
	}
	ratio := max(float64(now.Sub(due))/float64(firstBucket), 1)
	bucket := min(int(math.Ceil(math.Log(ratio)/math.Log(bucketGrowth))), bucketCount-1)
	second := int(due.Sub(w.start) / time.Second)

	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.seconds) <= second {
		w.seconds = append(w.seconds, &histogram{})
	}
	w.seconds[second][bucket]++
	return now
}

// between merges the seconds from one up to another.
func (w *waits) between(from, to int) *histogram {
	w.mu.Lock()
	defer w.mu.Unlock()
	var sum histogram
	for second := from; second < min(to, len(w.seconds)); second++ {
		for bucket, n := range w.seconds[second] {
			sum[bucket] += n
		}
	}
	return &sum
}

func (w *waits) all() *histogram { return w.between(0, math.MaxInt) }

// worstP99MS returns the highest p99 of any ten seconds in a row. It is for after the last add.
func (w *waits) worstP99MS() (worst float64) {
	const window = 10
	for from := range max(1, len(w.seconds)-window+1) {
		worst = max(worst, w.between(from, from+window).quantileMS(0.99))
	}
	return worst
}
