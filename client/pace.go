package client

import (
	"sync/atomic"
	"time"
)

// paceMemory is how long a slow answer lengthens the waits, if no other comes.
const paceMemory = 10 * time.Second

// pace is how long the last probe took to be answered. Where all answers are slow, the client must not take every node for lost.
type pace struct{ last atomic.Pointer[answered] }

type answered struct {
	at   time.Time
	took time.Duration
}

func (p *pace) note(asked time.Time) { p.last.Store(&answered{time.Now(), time.Since(asked)}) }

// stretch leaves time for as many round trips as a timeout has probeTimeouts, twice over.
func (p *pace) stretch(timeout time.Duration) time.Duration {
	if last := p.last.Load(); last != nil && time.Since(last.at) < paceMemory {
		return timeout + 2*min(timeout/probeTimeout, 2)*last.took
	}
	return timeout
}
