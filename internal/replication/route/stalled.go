package route

import (
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/workers"
	"github.com/harbor-mutual/recant/internal/replication/replica"
)

// lookForStallEvery is short beside the second that it takes to find one.
const lookForStallEvery = 100 * time.Millisecond

// UnlessStalled runs, inside a handler, a read that fills caches for some replicas. Nothing can interrupt a read of
// a disk that hangs. So it is left behind, with an error that sends the call elsewhere, once another node leads one of them.
// It must touch nothing that belongs to the call.
func (rt *Router) UnlessStalled(read func(), replicas ...*replica.Replica) error {
	done := make(chan struct{})
	if !rt.apart.Go(func() { defer close(done); workers.GrowStack(); read() }) {
		return errStopped
	}
	look := time.NewTicker(lookForStallEvery)
	defer look.Stop()
	for {
		select {
		case <-done:
			return nil
		case <-look.C:
			if rt.host.Store.Stalled() && slices.ContainsFunc(replicas, func(r *replica.Replica) bool { return replaces(r, rt.host.Self) }) {
				return errStalled
			}
		}
	}
}
