package lookup

import (
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// Unconfirmed reports whether a change that history has lies in one of some gaps, at the end of the log that a recovery went on from.
// The lost replicas may have acknowledged it, or else have replaced it and refused its caller. Nobody can tell, so it is reviewed.
func Unconfirmed(layout *cluster.Layout, gaps []cluster.Gap, kept change.Ref) bool {
	return slices.ContainsFunc(gaps, func(gap cluster.Gap) bool {
		return gap.Spans(kept.Version) && endsSurvivingLog(layout, gap) && gap.HasShard(layout.ShardOf(kept.Key))
	})
}

// endsSurvivingLog is false of a gap that covers a time in which another side served, and was then given up.
func endsSurvivingLog(layout *cluster.Layout, gap cluster.Gap) bool {
	var former uint64
	for _, r := range layout.Recoveries {
		if r.At == gap.UpTo {
			return r.Epoch == layout.EpochAfter(former)
		}
		former = r.Epoch
	}
	return false
}
