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
	// worked is the turns' time since one last gave way.
	worked atomic.Int64
	// Background slices give way often and soon get their core back. So batches go by their own
	// waits, or they would rest least while an undo runs.
	ofAll, ofTurns usualWait
	// turnPressed says that ofTurns has passed pressedWait since pressed was last asked.
	turnPressed atomic.Bool
}

// usualWait is a moving average of waits for a core.
type usualWait struct{ nanos atomic.Int64 }

func (u *usualWait) get() time.Duration { return time.Duration(u.nanos.Load()) }

func (u *usualWait) note(waited time.Duration) {
	u.nanos.Store(int64((7*u.get() + min(waited, longestSample)) / 8))
}

// giveWay lets waiting goroutines and threads go first, and returns how long they took.
func (p *pace) giveWay() time.Duration {
	began := time.Now()
	runtime.Gosched()
	yieldCore()
	waited := time.Since(began)
	p.ofAll.note(waited)
	return waited
}

func (p *pace) noteTurn(waited time.Duration) {
	if p.ofTurns.note(waited); p.ofTurns.get() > pressedWait {
		p.turnPressed.Store(true)
	}
}

func (p *pace) pressed() bool { return p.turnPressed.Swap(false) || p.ofAll.get() > pressedWait }

// run does one turn's work.
func (p *pace) run(work func() error) error {
	if p.worked.Load() < int64(yieldEvery) {
		runtime.Gosched() // a turn that is handed over would otherwise run ahead of all that is waiting
	} else {
		worked := time.Duration(p.worked.Swap(0))
		p.noteTurn(p.giveWay())
		if rest := p.restAfter(worked); rest > yieldEvery/2 {
			time.Sleep(rest)
		}
	}
	began := time.Now()
	defer func() { p.worked.Add(int64(min(time.Since(began), sliceLength))) }()
	return work()
}

func (p *pace) restAfter(worked time.Duration) time.Duration {
	return min(worked*(p.ofTurns.get()-calmWait)/waitPerRest, worked*mostRest)
}
