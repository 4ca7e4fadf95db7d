package index

import (
	"context"
	"sync/atomic"

	"github.com/harbor-mutual/recant/internal/sched/budget"
)

// keysPerLookUp can be read back in order for about the cost of looking one up.
const keysPerLookUp = 64

// A read of over batchKeys in one group is taken for a batch.
const batchKeys = 16

// hurry is for the time in which a replica leads before it has its marks, and reads have to look theirs up. People's reads do
// not queue. So on a busy node the look-ups would starve the very work that ends them, and then cost the node its groups.
type hurry struct {
	// Batches take turns among themselves, so that a person's read waits for none.
	lookingUp, batchLookingUp chan struct{}
	// owedKeys may be read back outside the queue, as reads have spent as much for lack of them.
	owedKeys atomic.Int64
}

func newHurry(lookUpsAtOnce int) *hurry {
	return &hurry{lookingUp: make(chan struct{}, lookUpsAtOnce), batchLookingUp: make(chan struct{}, 1)}
}

// admit returns once a read of some keys may look them up, or no longer has to.
func (h *hurry) admit(keys int, loaded <-chan struct{}) (done func()) {
	h.owedKeys.Add(int64(keys) * keysPerLookUp)
	places := h.lookingUp
	if keys > batchKeys {
		places = h.batchLookingUp
	}
	select {
	case places <- struct{}{}:
		return func() { <-places }
	case <-loaded:
		return func() {}
	}
}

// step is job.Step for each key that is read back, by one goroutine.
func (h *hurry) step(ctx context.Context, job *budget.Job) error {
	if h.owedKeys.Load() == 0 {
		return job.Step(ctx)
	}
	h.owedKeys.Add(-1)
	job.Pause()
	return ctx.Err()
}
