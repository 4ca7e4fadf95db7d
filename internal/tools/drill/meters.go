package drill

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// meters count the work and time the waits.
type meters struct {
	staffSaves, staffReads, chunks, audits, largeAudits waits
	// ownSaves count from when a save was sent, which late reads can put after it was due.
	ownSaves waits
	// lag is how late a person wakes to save. The cluster has no part in it, so it shows what the
	// drill's own timers, collector and busy cores add to a wait.
	lag waits
	// In changes, warm-up included.
	offered, saved, dropped atomic.Int64
	exported                atomic.Int64 // rows
}

// newMeters returns meters that ignore the waits that were due before start.
func newMeters(start time.Time) *meters {
	m := &meters{}
	for _, w := range m.allWaits() {
		w.start = start
	}
	return m
}

func (m *meters) allWaits() []*waits {
	return []*waits{&m.staffSaves, &m.staffReads, &m.chunks, &m.audits, &m.lag, &m.ownSaves, &m.largeAudits}
}

// phase is what the operator is doing.
type phase int

const (
	idle phase = iota
	rollingBack
	merging
	phaseCount
)

// enter counts the work that is due from now until leave is called as p's.
func (m *meters) enter(p phase) (leave func()) {
	begin := func(p phase) {
		for _, w := range m.allWaits() {
			w.mu.Lock()
			w.turns = append(w.turns, turn{time.Now(), p})
			w.mu.Unlock()
		}
	}
	begin(p)
	return func() { begin(idle) }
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

func (h *histogram) add(other *histogram) {
	for bucket, n := range other {
		h[bucket] += n
	}
}

func bucketOf(wait time.Duration) int {
	ratio := max(float64(wait)/float64(firstBucket), 1)
	return min(int(math.Ceil(math.Log(ratio)/math.Log(bucketGrowth))), bucketCount-1)
}

// over counts the waits that may have been longer than limit, which for zero is all of them.
func (h *histogram) over(limit time.Duration) (total int) {
	for _, n := range h[bucketOf(limit):] {
		total += int(n)
	}
	return total
}

// quantileMS rounds up to the end of a bucket, so it never flatters. With no waits it returns 0.
func (h *histogram) quantileMS(q float64) float64 {
	rank := int(math.Ceil(q * float64(h.over(0))))
	for bucket, n := range h {
		if rank -= int(n); n > 0 && rank <= 0 {
			return math.Ceil(firstBucket.Seconds()*1e5*math.Pow(bucketGrowth, float64(bucket))) / 100
		}
	}
	return 0
}

// waits holds a histogram for each second and for each phase, of the work that was due in it.
type waits struct {
	Seconds []*histogram
	Phases  [phaseCount]histogram

	start time.Time
	mu    sync.Mutex
	turns []turn // in order
}

// turn is the start of a phase.
type turn struct {
	at    time.Time
	phase phase
}

// add notes that work due at the given time has just ended, and returns the time.
func (w *waits) add(due time.Time) time.Time {
	now := time.Now()
	if due.Before(w.start) {
		return now
	}
	bucket := bucketOf(now.Sub(due))
	w.mu.Lock()
	defer w.mu.Unlock()
	w.second(int(due.Sub(w.start) / time.Second))[bucket]++
	w.Phases[w.phaseAt(due)][bucket]++
	return now
}

func (w *waits) second(n int) *histogram {
	for len(w.Seconds) <= n {
		w.Seconds = append(w.Seconds, &histogram{})
	}
	return w.Seconds[n]
}

func (w *waits) phaseAt(at time.Time) phase {
	for _, turn := range slices.Backward(w.turns) {
		if !at.Before(turn.at) {
			return turn.phase
		}
	}
	return idle
}

// merge takes in another part's waits. It is for after the last add.
func (w *waits) merge(other *waits) {
	for n, h := range other.Seconds {
		w.second(n).add(h)
	}
	for p := range other.Phases {
		w.Phases[p].add(&other.Phases[p])
	}
}

// between merges the seconds from one up to another.
func (w *waits) between(from, to int) *histogram {
	w.mu.Lock()
	defer w.mu.Unlock()
	var sum histogram
	for second := from; second < min(to, len(w.Seconds)); second++ {
		sum.add(w.Seconds[second])
	}
	return &sum
}

func (w *waits) all() *histogram { return w.between(0, math.MaxInt) }

// gateSeconds is the stretch over which the gates take the staff's p99.
const gateSeconds = 10

// worstP99MS returns the highest p99 of any ten seconds in a row. It is for after the last add.
func (w *waits) worstP99MS() (worst float64) {
	for from := range max(1, len(w.Seconds)-gateSeconds+1) {
		worst = max(worst, w.between(from, from+gateSeconds).quantileMS(0.99))
	}
	return worst
}
