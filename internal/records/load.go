package records

import (
	"sync/atomic"
	"time"
)

// A client's witness costs a request for each read, and one probe or call serves all the reads of a beat. So a node that has
// many reads, and whose cores are mostly in use, is busy: it holds reads for up to a beat, and asks clients for no witnesses.
// If its cores stay in use, it holds them for two beats.
//
// Holding frees the cores, which is no reason to stop. But it slows callers who wait for each reply before they ask
// again. So a hold that has at once made the reads fewer is taken back, and is not tried again for a while.
const (
	busyPeriod, tryAgainAfter = 250 * time.Millisecond, 2 * time.Second
	busyReadsPerS             = 1000
	fewerReads                = 0.85
	// busyCores is above the part that exports and scrubs may fill.
	busyCores = 0.65
)

// keptAbove has, for a hold of so many beats, the use of the cores below which it is shortened.
var keptAbove = [...]float64{0, 0.4, 0.5}

// readLoad says how busy a node is.
type readLoad struct {
	cores   int
	cpuTime func() time.Duration
	reads   atomic.Int64
	period  atomic.Pointer[loadPeriod]
}

type loadPeriod struct {
	began time.Time
	cpu   time.Duration
	// beats is the hold. It may not grow before mayGrow.
	beats   int
	mayGrow time.Time
	// rateBefore is the last period's reads a second if the hold has just grown, and otherwise zero.
	rateBefore float64
}

// next judges a period that has just ended.
func (p *loadPeriod) next(now time.Time, cpu time.Duration, cores int, reads int64) *loadPeriod {
	took, next := now.Sub(p.began).Seconds(), &loadPeriod{began: now, cpu: cpu, beats: p.beats, mayGrow: p.mayGrow}
	switch rate, used := float64(reads)/took, (cpu-p.cpu).Seconds()/took/float64(cores); {
	case rate < fewerReads*p.rateBefore:
		next.beats, next.mayGrow = p.beats-1, now.Add(tryAgainAfter)
	case rate <= busyReadsPerS:
		next.beats = 0
	case used < keptAbove[p.beats]:
		next.beats = max(p.beats-1, 0)
	case used > busyCores && p.beats+1 < len(keptAbove) && !now.Before(p.mayGrow):
		next.beats, next.rateBefore = p.beats+1, rate
	}
	return next
}

// JudgeLoadBy gives the node's cores, and the CPU time that it has used so far. It must be called before the node runs.
func (s *Records) JudgeLoadBy(cores int, cpuTime func() time.Duration) {
	s.readLoad.cores, s.readLoad.cpuTime = cores, cpuTime
}

// note counts people's reads, and reports whether the node is busy.
func (l *readLoad) note(reads int) bool {
	l.reads.Add(int64(reads))
	if p := l.period.Load(); p == nil {
		l.period.CompareAndSwap(nil, &loadPeriod{began: time.Now(), cpu: l.cpuTime()})
	} else if time.Since(p.began) >= busyPeriod && l.period.CompareAndSwap(p, p.next(time.Now(), l.cpuTime(), l.cores, l.reads.Load())) {
		l.reads.Store(0)
	}
	return l.busy()
}

func (l *readLoad) beats() int {
	if p := l.period.Load(); p != nil {
		return p.beats
	}
	return 0
}

func (l *readLoad) busy() bool { return l.beats() > 0 }
