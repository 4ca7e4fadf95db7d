package suspension

import (
	"context"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/system"
	"github.com/harbor-mutual/recant/recantpb"
)

// Impose suspends an actor in the cluster's own name, unless its record has changed since a version. So it is safe to
// repeat, and never overrules an operator. It returns once every group obeys the record.
func (s *Suspensions) Impose(ctx context.Context, actor, reason string, since hlc.Timestamp) error {
	stored, err := s.system.Amend(ctx, records.Author{Subject: cluster.Actor}, suspensionPrefix+actor, records.Request{}, func(stored *recantpb.Record) (system.Amendment, error) {
		if stored.GetVersion() > uint64(since) {
			return system.Amendment{}, nil
		} else if stored.GetVersion() != 0 {
			if old, err := parseSuspension(stored); err != nil || old.Suspended {
				return system.Amendment{}, err
			}
		}
		return system.Amendment{Doc: suspension{actor, true, reason}, Reason: reason}, nil
	})
	if err != nil {
		return err
	}
	recorded, err := parseSuspension(stored)
	if err != nil {
		return err
	}
	return s.suspend.Spread(ctx, recorded)
}
