package replica

import "sync/atomic"

// A node that has handed over for being slow stands aside: it asks for nothing back for reluctantTicks. It looks quicker
// once it leads nothing, so if it must hand over again soon after, it waits twice as long, up to mostRelapses times.
const reluctantTicks, mostRelapses = 400, 3

// aside belongs to the loop, but for wholly.
type aside struct {
	until, relapses int
	wholly          atomic.Bool
}

func (a *aside) begin(tick int) {
	switch {
	case tick < a.until:
	case a.until > 0 && tick < a.until+reluctantTicks:
		a.relapses = min(a.relapses+1, mostRelapses)
	default:
		a.relapses = 0
	}
	a.until = tick + reluctantTicks<<a.relapses
}

// StandsAside reports whether this node leads nothing because it is slow. The planner then spreads its groups evenly.
func (h *Host) StandsAside() bool { return h.aside.wholly.Load() }

// noteAside keeps a node aside for as long as most leaders would refuse it.
func (h *Host) noteAside() {
	a, leads, refusals, replicas := &h.aside, false, 0, h.Replicas()
	for _, r := range replicas {
		leader := r.Leader()
		if leads = leads || leader == h.Self; a.wholly.Load() && leader != 0 && r.raft != nil && r.muchSlower(h.Self, leader) {
			refusals++
		}
	}
	a.wholly.Store(!leads && (h.ticks < a.until || 2*refusals > len(replicas)))
}
