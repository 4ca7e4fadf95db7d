package target

import (
	"context"
	"iter"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
)

// AllCandidates is Candidates for a set that may not have been linked. It ends with the members that
// were committed by End and stored past it, which linking would have added.
func (s *Set) AllCandidates(ctx context.Context, job *budget.Job, g *store.Group, holds func(key string) bool, after hlc.Timestamp) iter.Seq2[*change.Change, error] {
	stored := s.Candidates(ctx, job, g, holds, after)
	if s.listed != nil || len(s.extra) > 0 {
		return stored
	}
	return func(yield func(*change.Change, error) bool) {
		for c, err := range stored {
			if !yield(c, err) || err != nil {
				return
			}
		}
		for c, err := range g.Late(s.End()) {
			if (err != nil || c.Version > after) && !yield(c, err) {
				return
			}
		}
	}
}
