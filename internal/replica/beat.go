package replica

import (
	"sync/atomic"
	"time"
)

// Waking a thread, a system call and a sync each cost more than the changes that they carry. So a
// busy node starts its proposals and probes in beats, and what they cause elsewhere arrives in
// batches too. Beats fall on the agreed time, so several leaders' entries share a follower's sync.
// A node that is not busy starts everything at once.
const beatEvery = 2 * time.Millisecond

// busyBytes applied in a tick is about 4,000 changes a second.
const busyBytes = 64 << 10

type beats struct {
	// due says that a beat is on its way. probe says that it must include one.
	due, probe atomic.Bool
	busy       atomic.Bool
	timer      *time.Timer

	appliedBytes atomic.Int64 // since the last tick
}

func (b *beats) tick() {
	b.busy.Store(b.appliedBytes.Swap(0) > busyBytes)
}

// wantBeat has the loop propose what is queued, soon.
func (h *Host) wantBeat() {
	b := &h.beats
	switch {
	case b.due.Swap(true):
	case b.busy.Load():
		b.timer.Reset(beatEvery - time.Duration(h.Clock.Now())%beatEvery)
	default:
		h.inbox.put(h.beat)
	}
}

func (h *Host) wantProbe() {
	h.beats.probe.Store(true)
	h.wantBeat()
}

func (h *Host) beat() {
	h.beats.due.Store(false)
	if h.beats.probe.Swap(false) {
		h.sendProbes()
	}
	for _, r := range h.Replicas() {
		r.proposeQueued()
	}
}
