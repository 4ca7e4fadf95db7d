package replica

import (
	"context"
	"time"

	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/sched/budget"
)

// A busy group fills a part of its index in some seconds. After an error, such as a full disk, the rest is longer.
const indexEvery, indexAfterError = time.Second, 30 * time.Second

// maintainIndexes takes the groups in turn, a piece of work at a time. It runs in the trace's class, as
// a trace would otherwise have to do the same work when somebody is waiting for it.
func (h *Host) maintainIndexes(ctx context.Context) error {
	job := h.Budget.Start(budget.Trace, "index")
	for pause := indexEvery; wait.Sleep(ctx, pause); {
		pause = indexEvery
		var anyWorked bool
		for _, r := range h.Replicas() {
			if r.store.Damaged() {
				continue
			}
			worked, err := r.store.MaintainIndex(func() error { return job.Step(ctx) })
			job.Pause()
			if err != nil && ctx.Err() == nil && !r.Dropped() {
				h.Log.Warn("could not extend the index of reads", "shards", r, "error", err)
				pause = indexAfterError
			}
			anyWorked = anyWorked || worked && err == nil
		}
		if anyWorked {
			pause = 0
		}
	}
	return nil
}
