package budget

import (
	"runtime"
	"sync/atomic"
	"time"
)

// Linux lets a busy thread keep its core until the next tick, as long as 4 ms, and a person's request
// passes through a dozen threads. So work that can wait offers its core to others this often.
const yieldEvery = 200 * time.Microsecond

// giveWay lets waiting goroutines and threads go first, and returns how long they took.
func giveWay() time.Duration {
	began := time.Now()
	runtime.Gosched()
	yieldCore()
	return time.Since(began)
}

const (
	// Batches rest when the usual wait for a core is over calmWait: for as long as they worked with
	// each waitPerRest beyond that, up to mostRest times as long.
	calmWait    = 400 * time.Microsecond
	waitPerRest = 150 * time.Microsecond
	mostRest    = 4
	// longestSample keeps one pause of the process from counting as a queue.
	longestSample = 3 * time.Millisecond
)

// pace slows batches when the cores have queues. A batch's turn is a sixth of what it costs: the rest
// is decoding, sending and applying, on threads that compete with people's as equals. So a limit on
// turns alone still fills the run queues, and every step of every request waits in them.
type pace struct {
	// worked is the turns' time since one last gave way, and usualWait a moving average of giveWay.
	worked, usualWait atomic.Int64
}

// run does one turn's work.
func (p *pace) run(work func() error) error {
	if p.worked.Load() < int64(yieldEvery) {
		runtime.Gosched() // a turn that is handed over would otherwise run ahead of all that is waiting
	} else if rest := p.restAfter(time.Duration(p.worked.Swap(0)), giveWay()); rest > yieldEvery/2 {
		time.Sleep(rest)
	}
	began := time.Now()
	defer func() { p.worked.Add(int64(min(time.Since(began), sliceLength))) }()
	return work()
}

func (p *pace) restAfter(worked, waited time.Duration) time.Duration {
	usual := (7*time.Duration(p.usualWait.Load()) + min(waited, longestSample)) / 8
	p.usualWait.Store(int64(usual))
	return min(worked*(usual-calmWait)/waitPerRest, worked*mostRest)
}
