package tracer

import (
	"cmp"
	"context"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/rollback/decide"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// revertedKey is a row of a page of outcomes. Its decision is stamped at since, or just after.
type revertedKey struct {
	*recantpb.KeyOutcome
	since hlc.Timestamp
}

// markDeleted goes by the stored decisions, which are what a rollback's counts add up. It reads none of them twice.
func markDeleted(ctx context.Context, job *budget.Job, g *store.Group, p *pb.Pass, keys []revertedKey) error {
	slices.SortFunc(keys, func(a, b revertedKey) int { return cmp.Compare(a.since, b.since) })
	unmet := map[string]revertedKey{}
	for _, k := range keys {
		unmet[k.Key] = k
	}
	var through hlc.Timestamp
	for _, k := range keys {
		isMet := func() bool { return unmet[k.Key].KeyOutcome == nil }
		if isMet() {
			continue
		}
		for d, err := range decide.DecisionsAfter(g, p, max(through, k.since-1)) {
			if err := cmp.Or(err, job.Step(ctx)); err != nil {
				return err
			}
			for _, key := range d.Keys.GetDeleted() {
				if row, listed := unmet[key]; listed {
					row.Deleted = true
				}
			}
			for _, key := range d.Keys.GetReverted() {
				delete(unmet, key)
			}
			if through = d.Stamp; isMet() {
				break
			}
		}
	}
	return nil
}
