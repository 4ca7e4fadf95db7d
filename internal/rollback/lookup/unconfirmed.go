package lookup

import (
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// Unconfirmed reports whether a change that history has lies in one of some gaps, at the end of the log that a recovery went on from.
// The lost replicas may have acknowledged it, or else have replaced it and refused its caller. Nobody can tell, so it is reviewed.
// All of a transaction's changes go by its decision.
func Unconfirmed(layout *cluster.Layout, gaps []cluster.Gap, c *change.Change) bool {
	return slices.ContainsFunc(gaps, func(gap cluster.Gap) bool {
		return gap.Spans(c.Commit()) && layout.LogEndIn(gap).Spans(c.Commit()) && gap.HasShard(decidingShard(layout, c))
	})
}

func decidingShard(layout *cluster.Layout, c *change.Change) uint32 {
	if c.Txn.Commit != 0 {
		return c.Txn.Shard
	}
	return layout.ShardOf(c.Key)
}
