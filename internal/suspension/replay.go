package suspension

import (
	"context"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/system"
	"github.com/harbor-mutual/recant/recantpb"
)

// OrderIn returns the suspension or the lifting that a change made, or nil if it is to another record.
func OrderIn(c *recantpb.Change) (*recantpb.Suspension, error) {
	if !strings.HasPrefix(c.Key, suspensionPrefix) {
		return nil, nil
	}
	return parseSuspension(&recantpb.Record{Value: c.Value, Version: c.Version})
}

// Replay suspends an actor as a lost order did, if that is allowed and the record has not changed since. It lifts nothing.
// It reports whether the order is settled: the record agrees with it, or has an operator's later word.
func (s *Suspensions) Replay(ctx context.Context, by records.Author, lost *recantpb.Suspension, why string, allowed bool) (settled bool, _ error) {
	stored, err := s.system.Amend(ctx, by, suspensionPrefix+lost.Actor, records.Request{}, func(stored *recantpb.Record) (system.Amendment, error) {
		if !allowed || !lost.Suspended || stored.GetVersion() >= lost.Version {
			return system.Amendment{}, nil
		}
		return system.Amendment{Doc: suspension{lost.Actor, true, lost.Reason}, Reason: why}, nil
	})
	if err != nil || stored.GetVersion() == 0 {
		return !lost.Suspended, err
	}
	recorded, err := parseSuspension(stored)
	if err != nil {
		return false, err
	}
	liftedSince := lost.Suspended && recorded.Version > lost.Version && recorded.By != cluster.Actor // a repair may write an older order again
	return recorded.Suspended == lost.Suspended || liftedSince, s.suspend.Spread(ctx, recorded)
}
