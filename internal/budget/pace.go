package budget

import (
	"runtime"
	"sync/atomic"
	"time"
)

// Linux lets a busy thread keep its core until the next tick, as long as 4 ms, and a person's request
// passes through a dozen threads. So work that can wait offers its core to others this often.
const yieldEvery = 200 * time.Microsecond

const (
	// Batches rest when the usual wait for a core is over calmWait: for as long as they worked with
	// each waitPerRest beyond that, up to mostRest times as long.
	calmWait    = 400 * time.Microsecond
	waitPerRest = 150 * time.Microsecond
	mostRest    = 8
	// Background work gives up its spare time before batches rest.
	pressedWait = 300 * time.Microsecond
	// longestSample keeps one pause of the process from counting as a queue.
	longestSample = 3 * time.Millisecond
)

// pace measures the wait for a core, which neither the network nor a late timer lengthens, and
// slows batches when it is long. A batch's turn is a sixth of what it costs: the rest
// is decoding, sending and applying, on threads that compete with people's as equals. So a limit on
// turns alone still fills the run queues, and every step of every request waits in them.
type pace struct {
	// worked is the turns' time since one last gave way, and usualWait a moving average of giveWay.
	worked, usualWait atomic.Int64
}

// giveWay lets waiting goroutines and threads go first, and returns how long they took.
func (p *pace) giveWay() time.Duration {
	began := time.Now()
	runtime.Gosched()
	yieldCore()
	waited := time.Since(began)
	p.note(waited)
	return waited
}

func (p *pace) note(waited time.Duration) {
	p.usualWait.Store(int64((7*p.usual() + min(waited, longestSample)) / 8))
}

func (p *pace) usual() time.Duration { return time.Duration(p.usualWait.Load()) }

func (p *pace) pressed() bool { return p.usual() > pressedWait }

// run does one turn's work.
func (p *pace) run(work func() error) error {
	if p.worked.Load() < int64(yieldEvery) {
		runtime.Gosched() // a turn that is handed over would otherwise run ahead of all that is waiting
	} else {
		worked := time.Duration(p.worked.Swap(0))
		p.giveWay()
		if rest := p.restAfter(worked); rest > yieldEvery/2 {
			time.Sleep(rest)
		}
	}
	began := time.Now()
	defer func() { p.worked.Add(int64(min(time.Since(began), sliceLength))) }()
	return work()
}

func (p *pace) restAfter(worked time.Duration) time.Duration {
	return min(worked*(p.usual()-calmWait)/waitPerRest, worked*mostRest)
}
