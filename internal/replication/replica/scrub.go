package replica

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/store"
)

const (
	firstScrubAfter, scrubEvery = time.Minute, 24 * time.Hour
	// A pass that spare time has not ended within scrubDueAfter takes time from jobs, for the rest of its day.
	scrubDueAfter = 2 * time.Hour
)

// scrub reads everything, so that damage is found while the other replicas can still mend it.
func (h *Host) scrub(ctx context.Context) error {
	for next := time.Now().Add(firstScrubAfter); wait.Sleep(ctx, time.Until(next)); {
		next = time.Now().Add(scrubEvery)
		h.scrubAll(ctx)
	}
	return nil
}

func (h *Host) scrubAll(ctx context.Context) {
	job := h.Budget.StartDue(time.Now().Add(scrubDueAfter), "scrub")
	// The one that has waited longest goes first, so that restarts starve none.
	for _, r := range slices.SortedStableFunc(slices.Values(h.Replicas()), func(a, b *Replica) int { return a.store.Scrubbed().Compare(b.store.Scrubbed()) }) {
		err := r.store.ScrubOn(func() error { return job.Step(ctx) })
		job.Pause()
		if r.Dropped() {
			continue
		}
		if errors.Is(err, store.ErrDamaged) {
			h.Log.Warn("the scrub found damage", "shards", r, "error", err)
		} else if err != nil && ctx.Err() == nil {
			h.Log.Warn("the scrub did not finish", "shards", r, "error", err)
		}
	}
}
