package replica

// Settled is closed once Wait would not wait.
func (p *Proposal) Settled() <-chan struct{} { return p.done }

// Hurry has the proposal leave without waiting for a beat.
func (p *Proposal) Hurry() { p.replica.host.inbox.put(p.replica.proposeQueued) }

// Hurry has the probe leave without waiting for a beat.
func (c Confirmation) Hurry() {
	l := c.leadership
	if h := l.replica.host; c.probe != 0 && l.probeWanted.Load() {
		h.inbox.put(func() {
			if l.probeWanted.Load() && h.beats.probe.Swap(false) {
				h.sendProbes()
			}
		})
	}
}
