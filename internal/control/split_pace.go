package control

import (
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/control/plan"
	"github.com/harbor-mutual/recant/internal/rollback/lookup"
	"github.com/harbor-mutual/recant/internal/store"
)

// A split stops its group for a moment, and with it all work that needs every group. Splits that follow each other closely
// add up to one long stop. journal/split-pace.md has the figures.
const (
	// restAfterRound lets rollbacks mark late writes, before their drivers move to heirs again. That takes about restRounds round trips more.
	restAfterRound, restRounds = 4 * time.Second, 20
	// restAfterSplit keeps the saves that wait for a split well under one in a hundred.
	restAfterSplit = 10 * time.Second
	// With busyChanges in restAfterSplit, a node is busy.
	busyChanges = 10_000
)

// splitPace is given the time since a group was last being divided.
func (c *Control) splitPace(layout *cluster.Layout, rested time.Duration) plan.SplitPace {
	if !plan.SplitsDue(layout) {
		return plan.SplitPace{}
	}
	changes := c.changesInLast(restAfterSplit)
	gentle := changes >= busyChanges && len(layout.Ranges) >= int(layout.LeastGroups) // otherwise an operator is waiting
	return plan.SplitPace{
		NoRound: changes > 0 && rested < c.host.Peers.Stretch(restAfterRound, restRounds),
		Few:     gentle,
		None:    gentle && rested < restAfterSplit,
	}
}

// changesInLast guesses at this node's. Keys are hashed, so its groups are as busy as any.
func (c *Control) changesInLast(d time.Duration) (total int64) {
	since := c.host.Clock.Now().Add(-d)
	for _, r := range c.host.Replicas() {
		if first, err := lookup.NextChangeIn(r.Store(), since); err == nil && first != hlc.Max {
			changes, _ := r.Store().AboutChanges(store.Range{After: since, UpTo: r.Store().Applied().Stamp}) // it counts whole blocks, or none if it fails
			total += max(changes, 1)
		}
	}
	return total
}
