package tracer

import (
	"context"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/rollback/lookup"
	"github.com/harbor-mutual/recant/internal/rollback/target"
)

// learnLosses must succeed before the source's first LostRead.
func (s *source) learnLosses(ctx context.Context, history *lookup.Lookup) (err error) {
	if gaps := s.targets.GetSelect().GetGaps(); len(gaps) > 0 && s.losses == nil {
		s.losses, err = history.LossesIn(ctx, gaps)
	}
	return err
}

// LostRead implements trace.Source. For no pass it only notes that there may be one, as such a window serves all rollbacks.
func (s *source) LostRead(c *change.Change) change.Ref {
	if s.losses == nil {
		return change.Ref{}
	}
	read := s.losses.ReadBy(c, s.Partitions())
	if s.pass == nil && read.Version != 0 {
		s.labels[target.LostRead] = true
		return change.Ref{}
	}
	return read
}
