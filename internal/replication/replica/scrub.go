package replica

import (
	"context"
	"errors"
	"time"

	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/sched/daily"
	"github.com/harbor-mutual/recant/internal/store"
)

const firstScrubAfter = time.Minute

var errScrubEnded = errors.New("the replica is gone")

// scrub reads everything once a day, so that damage is found while the other replicas can still mend it.
func (h *Host) scrub(ctx context.Context) error {
	if wait.Sleep(ctx, firstScrubAfter) {
		daily.Run(ctx, h.Budget.Start(budget.Scrub, ""), func() (all []scrubbed) {
			for _, r := range h.Replicas() {
				all = append(all, scrubbed{r})
			}
			return all
		})
	}
	return nil
}

// scrubbed is a replica as an item of the daily work.
type scrubbed struct{ replica *Replica }

func (s scrubbed) Progress() daily.Progress { return s.replica.store.Scrubbed() }
func (s scrubbed) Bytes() int64             { return s.replica.store.DiskBytes() }

func (s scrubbed) Pass(step func() error, worked func() time.Duration) error {
	r := s.replica
	err := r.store.ScrubOn(func() error {
		if r.Dropped() { // an open file would keep its room
			return errScrubEnded
		}
		return step()
	}, worked)
	switch {
	case err == nil, r.Dropped():
	case errors.Is(err, store.ErrDamaged):
		r.host.Log.Warn("the scrub found damage", "shards", r, "error", err)
	case !errors.Is(err, context.Canceled):
		r.host.Log.Warn("the scrub did not finish", "shards", r, "error", err)
	}
	return err
}
