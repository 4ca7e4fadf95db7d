package replica

// Settled is closed once Wait would not wait.
func (p *Proposal) Settled() <-chan struct{} { return p.done }

// Hurry has the proposal leave without waiting for a beat.
func (p *Proposal) Hurry() { p.replica.host.inbox.put(p.replica.proposeQueued) }

// Hurry has the probe leave without waiting for a beat.
func (c Confirmation) Hurry() {
	h := c.leadership.replica.host
	unsent := func() bool { return h.probes.sent.Load() < c.probe }
	if unsent() {
		h.inbox.put(func() {
			if unsent() {
				h.sendProbes()
			}
		})
	}
}
