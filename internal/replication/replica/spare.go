package replica

import (
	"sync/atomic"
	"time"
)

// A person's read need not wait for the beat while the cores have time for a probe of its own. Those probes use up some of that
// time, so a node near its limit sends them only now and then, and one at its peak never. See journal/reads-off-the-beat.md.
const (
	// A node has time to spare while it uses under spareCores of its cores, and jobs' batches wait for under spareWaits of the time.
	// Only the second shows that other programs have the cores.
	spareCores, spareWaits = 0.85, 0.35
	// Each tick counts for a part in spareTicks of those averages.
	spareTicks = 8
)

type spareTime struct {
	some atomic.Bool

	// The rest belongs to the loop. cpu and waited are the totals when it was last measured.
	used, waiting float64
	cpu, waited   time.Duration
	measured      time.Time
}

// tick takes the CPU time so far, or zero if that is not known, and how long batches have waited.
func (s *spareTime) tick(now time.Time, cpu, waited time.Duration, cores int) {
	took := float64(max(now.Sub(s.measured), tickEvery/2))
	s.used += (min(float64(cpu-s.cpu)/took/float64(cores), 1) - s.used) / spareTicks
	s.waiting += (min(float64(waited-s.waited)/took, 1) - s.waiting) / spareTicks
	s.cpu, s.waited, s.measured = cpu, waited, now
	s.some.Store(cpu != 0 && s.used < spareCores && s.waiting < spareWaits)
}

// HurryIfSpare is Hurry, if the node has time to spare and no peer is strained. If one is, the probe waits for half a beat at most.
func (c Confirmation) HurryIfSpare() {
	switch h := c.leadership.replica.host; {
	case !h.beats.busy.Load():
	case h.beats.strained.Load() != 0:
		h.wantHalfBeat()
	case h.spare.some.Load():
		c.Hurry()
	}
}
