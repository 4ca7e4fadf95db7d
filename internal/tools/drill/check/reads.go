package check

import "sync/atomic"

// checkReads requires reads to be linearizable and to return the right bytes. A key's versions
// already have an order, so it is enough that no read returns a version before it was sent, or after
// a later one was known to any client.
func (h *history) checkReads(reads blocks[Read]) {
	eachRead := func(visit func(r *Read, place int)) {
		inParallel(len(reads), func(b int) {
			for i := range reads[b] {
				r := &reads[b][i]
				visit(r, h.find(r.Key, r.Version))
			}
		})
	}

	// Bring each change's Done forward to when it, or a later one of its key, was first known.
	eachRead(func(r *Read, place int) {
		if place != none {
			lower(&h.at(place).Done, r.Done)
		}
	})
	for place := len(h.changes.items) - 1; place >= 0; place-- {
		if next := h.next(place); next != none {
			lower(&h.at(place).Done, h.at(next).Done)
		}
	}
	eachRead(h.checkRead)
}

func (h *history) checkRead(r *Read, place int) {
	seen := Ref{r.Key, r.Version}
	if place == none {
		if r.Version != 0 {
			h.add(PhantomWrite, seen, "a read returned it, but nobody wrote it")
		} else if chain := h.changes.of(r.Key); len(chain) > 0 && chain[0].Done < r.Sent {
			h.add(LostWrite, chain[0].ref(), "a later read found no record")
		}
		return
	}
	c := h.at(place)
	if r.Value != c.value && (h.twoFields == nil || r.Value != h.twoFields[place]) {
		h.add(WrongValue, seen, "a read returned other bytes than were written")
	}
	if r.Done < c.Sent {
		h.add(EffectBeforeCause, seen, "a read returned it before it was asked for")
	}
	if next := h.next(place); next != none && h.at(next).Done < r.Sent {
		h.add(StaleRead, seen, "version %016x was known before the read began", h.at(next).Version)
	}
}

func lower(tick *Tick, to Tick) {
	for p := (*uint32)(tick); ; {
		old := atomic.LoadUint32(p)
		if old <= uint32(to) || atomic.CompareAndSwapUint32(p, old, uint32(to)) {
			return
		}
	}
}
