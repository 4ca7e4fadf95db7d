package control

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/store"
)

// AddGaps puts in the layout the spans in which a fenced disk has shown writes to be lost, unless it has them already.
func (c *Control) AddGaps(ctx context.Context, gaps []cluster.Gap) error {
	text, err := json.Marshal(gaps)
	if err == nil {
		_, err = c.ask(ctx, &wire.Amendment{Change: &wire.Amendment_Gaps{Gaps: text}})
	}
	return err
}

const seamRetry = 20 * time.Millisecond

// closeSeam gives a restored cluster its gap, which ends as soon as the time is known.
func (c *Control) closeSeam(ctx context.Context, r *replica.Replica) {
	withGap := func(_ *store.Writer, l *cluster.Layout) (*cluster.Layout, error) {
		return l.Amend(func(draft *cluster.Layout) error {
			c.host.Clock.Observe(draft.Seam.Cut + 1) // the backup's versions may be ahead of the time
			draft.CloseSeam(c.host.Clock.Now())
			return nil
		})
	}
	for c.host.Layout().CheckSeam() != nil {
		if c.host.Clock.Ready() == nil && c.update(ctx, r, withGap) == nil || !wait.Sleep(ctx, seamRetry) {
			return
		}
	}
}

func addGaps(draft *cluster.Layout, text []byte) error {
	var gaps []cluster.Gap
	if err := strict.JSON(text, &gaps); err != nil {
		return err
	}
	for _, gap := range gaps {
		if !covers(draft.Gaps, gap) {
			draft.Gaps = append(slices.Clip(draft.Gaps), gap)
		}
	}
	return nil
}

func covers(known []cluster.Gap, gap cluster.Gap) bool {
	for shard := gap.FirstShard; shard <= gap.LastShard; shard++ {
		if !slices.ContainsFunc(known, func(k cluster.Gap) bool { return k.HasShard(shard) && k.After <= gap.After && gap.UpTo <= k.UpTo }) {
			return false
		}
	}
	return true
}
