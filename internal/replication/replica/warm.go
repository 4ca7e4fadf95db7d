package replica

import (
	"context"
	"maps"
	"time"

	"github.com/harbor-mutual/recant/internal/sched/budget"
)

// longestWarming is for one group. What has not been read by then is left to the callers.
const longestWarming = 5 * time.Second

// warmed reports whether a replica has read its current values, as it does once before it first asks to lead.
// Followers read nothing, so after a reboot or a copy every caller would otherwise wait for the disk. The
// replicas take turns, and so their handovers do too. Only the loop may call it.
func (r *Replica) warmed() bool {
	h := r.host
	if h.Store.StoredBytes() < leastPrepared {
		return true
	}
	if h.warm[r] || h.warming {
		return h.warm[r]
	}
	maps.DeleteFunc(h.warm, func(other *Replica, _ bool) bool { return other.Dropped() })
	h.warming = true
	groups := 0
	for _, other := range h.Replicas() {
		if other == r || h.Layout().Prefers(other.id, h.Self) {
			groups++
		}
	}
	h.tasks.Go(func() error {
		ctx, cancel := context.WithTimeout(h.ctx, longestWarming)
		defer cancel()
		job := h.Budget.Start(budget.Copy, "warming")
		defer job.Pause()
		_ = r.store.Warm(groups, func() error { return job.Step(ctx) }) // the store acts on any damage
		h.inbox.put(func() { h.warm[r], h.warming = true, false })
		return nil
	})
	return false
}
