package backupsource

import (
	"slices"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store"
)

// A pin keeps the rows that were in memory, and the tables that were on disk, from being freed.
const (
	holdFor = 10 * time.Minute
	// holdAfterLastPage lets a caller ask again for a reply that was lost.
	holdAfterLastPage = time.Minute
	// maxPins is for each group. One more releases the pin that was used longest ago.
	maxPins = 4
)

// holdings are the pins that backups have yet to read.
type holdings struct {
	mu sync.Mutex
	// byGroup lists each group's pins in order of last use. It is nil once closed.
	byGroup map[cluster.GroupID][]*holding
}

type holding struct {
	cut    hlc.Timestamp
	pin    *store.Pin
	expiry *time.Timer
}

func newHoldings() *holdings { return &holdings{byGroup: map[cluster.GroupID][]*holding{}} }

// release must not be called with the lock held, as it waits for a reader.
func (h *holding) release() {
	h.expiry.Stop()
	h.pin.Close()
}

func (hs *holdings) add(g cluster.GroupID, cut hlc.Timestamp, pin *store.Pin) {
	h := &holding{cut: cut, pin: pin, expiry: time.AfterFunc(holdFor, pin.Close)}
	var surplus *holding
	hs.mu.Lock()
	switch held := hs.byGroup[g]; {
	case hs.byGroup == nil:
		surplus = h
	case len(held) == maxPins:
		surplus, hs.byGroup[g] = held[0], append(held[1:], h)
	default:
		hs.byGroup[g] = append(held, h)
	}
	hs.mu.Unlock()
	if surplus != nil {
		surplus.release()
	}
}

// drop releases the pin at a cut, if there is one.
func (hs *holdings) drop(g cluster.GroupID, cut hlc.Timestamp) {
	var dropped *holding
	hs.mu.Lock()
	if i := slices.IndexFunc(hs.byGroup[g], func(h *holding) bool { return h.cut == cut }); i >= 0 {
		dropped = hs.byGroup[g][i]
		hs.byGroup[g] = slices.Delete(hs.byGroup[g], i, i+1)
	}
	hs.mu.Unlock()
	if dropped != nil {
		dropped.release()
	}
}

// renew returns a pin, which it holds for d from now, or nil if there is none.
func (hs *holdings) renew(g cluster.GroupID, cut hlc.Timestamp, d time.Duration) *store.Pin {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	held := hs.byGroup[g]
	i := slices.IndexFunc(held, func(h *holding) bool { return h.cut == cut })
	if i < 0 || !held[i].expiry.Stop() {
		return nil
	}
	h := held[i]
	h.expiry.Reset(d)
	hs.byGroup[g] = append(slices.Delete(held, i, i+1), h)
	return h.pin
}

func (hs *holdings) close() {
	hs.mu.Lock()
	all := hs.byGroup
	hs.byGroup = nil
	hs.mu.Unlock()
	for _, held := range all {
		for _, h := range held {
			h.release()
		}
	}
}
