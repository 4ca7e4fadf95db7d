package budget

import (
	"math"
	"sync/atomic"
	"time"
)

// A reserve counts the CPU time of turns, and most of what a reverted key or an exported row costs lies outside them: in the
// log, on the followers, and in encoding. So on a node that is short of time, those two classes also keep a pace, in
// items for each change that callers write there. Such work then takes the same part of a slow node as of a quick one.
// Where items are costly, the reserve is used up first and the pace never holds anything back. See journal/yielding.md.
type pace struct {
	perChange float64
	// leastPerCore items a second are for a node that is busy with reads, or with large writes.
	leastPerCore float64
	// saves makes up for the gaps between a job's calls to one node. An export's pages go to any.
	saves time.Duration
}

// paces leave a margin over what is promised at the peak: an undo at a third of the rate of changes, with its trace and
// its list, and an export at a tenth.
var paces = [classCount]pace{Rollback: {0.45, 2000, time.Second / 2}, Export: {0.125, 1000, 5 * time.Second}}

const (
	// These are the half-lives of the averages in load.
	loadPeriod, longLoadPeriod = 250 * time.Millisecond, 4 * time.Second
	// Jobs are behind once some batch has been waiting for behindPart of the time.
	behindPart = 0.5
	// longestPaceDebt keeps what a class did with spare time from counting against it later.
	longestPaceDebt = 100 * time.Millisecond
)

// load is what callers have asked of a node lately. All but fresh is under the budget's lock.
type load struct {
	// fresh changes have been written, and batches have waited for queued, since began.
	fresh  atomic.Int64
	queued time.Duration
	began  time.Time

	changesPerSecond, queuedPart float64
	// usualPerSecond outlasts the dip that an undo's own trace makes in the writes, which would slow it further.
	usualPerSecond float64
}

// NoteWrites says that a leader on this node has been given so many of callers' writes.
func (b *Budget) NoteWrites(count int) { b.load.fresh.Add(int64(count)) }

func (l *load) update(now time.Time) {
	took := now.Sub(l.began)
	if took < loadPeriod {
		return
	}
	move := func(average *float64, sample float64, halfLife time.Duration) {
		*average += (1 - math.Exp2(-float64(took)/float64(halfLife))) * (sample - *average)
	}
	perSecond := float64(l.fresh.Swap(0)) / took.Seconds()
	move(&l.changesPerSecond, perSecond, loadPeriod)
	move(&l.usualPerSecond, perSecond, longLoadPeriod)
	move(&l.queuedPart, min(float64(l.queued)/float64(took), 1), loadPeriod)
	l.queued, l.began = 0, now
}

func (l *load) jobsAreBehind() bool { return l.queuedPart > behindPart }

// keepPace charges a class for the items of a turn. It needs the lock.
func (b *Budget) keepPace(class Class, items int, now time.Time) {
	p, kept := paces[class], &b.classes[class].pace
	if b.load.update(now); items == 0 || p.perChange == 0 {
		return
	}
	perSecond := max(p.perChange*max(b.load.changesPerSecond, b.load.usualPerSecond), p.leastPerCore*float64(b.cores))
	kept.charge(now, time.Duration(float64(items)/perSecond*float64(time.Second)))
	kept.forgive(now, longestPaceDebt)
}

// paceWait returns how long a class must yield for being ahead of its pace. It needs the lock.
func (b *Budget) paceWait(class Class, now time.Time) time.Duration {
	ahead := b.classes[class].pace.debt(now)
	switch {
	case ahead <= 0 || b.load.jobsAreBehind():
		return ahead
	case class == Export: // it yields to people's calls too
		return min(ahead, b.quotaWait(&b.classes[class], now))
	}
	return 0
}
