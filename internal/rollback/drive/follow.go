package drive

import (
	"context"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	"github.com/harbor-mutual/recant/internal/rollback/tracer"
	"github.com/harbor-mutual/recant/internal/system/term"
)

const (
	// restAfterCancel leaves the cluster to whatever a rollback was cancelled for, before its unfinished search is taken up again.
	restAfterCancel = 40 * time.Second
	// followRest times a step's length is how long a rollback then rests.
	followRest = 3
	// A rollback with largeDamage keys costs about as much to follow as the node's shared reading. Those, and
	// the ones whose damage is not yet known, wait until no rollback has been deciding here for quietFor, or for longestYield in all.
	largeDamage  = 100_000
	quietFor     = 2 * time.Second
	longestYield = 8 * time.Second
	// A catching up that takes over longestTurn joins a queue of its own, so that it holds back no short ones.
	longestTurn = 5 * time.Second
	longAtOnce  = 2
	// A small rollback that is under nearBehind from the present spends its turn on round trips, so nearAtOnce of those share one.
	// A new driver has one for each rollback that ended lately.
	nearBehind = time.Minute
	nearAtOnce = 16
)

// followCancelled is follow for a rollback that was started and cancelled. Every group has stopped deciding.
func (s *driver) followCancelled(ctx context.Context, lead *term.Term, rec *record.Record) error {
	decided, err := s.decider.LastDecision(ctx, rec.Pass(), rec.Targets())
	if err != nil {
		return err
	}
	t, err := s.trace.TraceOf(lead, s.rollbacks.Traced(rec))
	if err != nil {
		return err
	}
	ended := max(rec.Version, decided)
	if rec.Mark { // the open conflicts must have marks of their own before the plan's go
		if err := t.Await(ctx, ended, true); err != nil {
			return err
		} else if err := s.setMarks(ctx, rec, true); err != nil {
			return err
		}
	}
	for began := time.Now(); t.Progress().Through < rec.Cut && time.Since(began) < restAfterCancel; {
		if !wait.Sleep(ctx, quietFor) {
			return ctx.Err()
		}
	}
	return s.follow(ctx, lead, rec, ended)
}

// follow keeps the trace moving for a rollback that had ended by a time. It never finishes, since a write may declare a
// read of any old version. It may fall behind, because whoever reads a conflict list brings its trace up to date.
func (s *driver) follow(ctx context.Context, lead *term.Term, rec *record.Record, ended hlc.Timestamp) error {
	t, err := s.trace.TraceOf(lead, s.rollbacks.Traced(rec))
	if err != nil {
		return err
	}
	f := t.Follow(ended)
	defer f.Stop()
	var yielded time.Duration
	// A cancelled rollback's trace may not have begun, or have been saved. Nor has one whose rules an upgrade has changed.
	for rest, saved := time.Duration(0), rec.State == record.Complete && t.Progress().Through >= rec.Cut; wait.Sleep(ctx, rest); {
		upTo, shared := ended, false
		if saved {
			if upTo, shared, err = f.Sleep(ctx); err != nil {
				return err
			}
		}
		seen := t.Progress()
		switch {
		case yielded < longestYield && s.decider.IdleFor() < quietFor && (seen.Through < rec.Cut || seen.Targets+seen.Derived >= largeDamage):
			rest, yielded = quietFor, yielded+quietFor
			continue
		case shared:
			rest, err = followTo(ctx, t, upTo)
		default:
			rest, err = s.catchUp(ctx, t, upTo)
		}
		if saved, yielded = true, 0; err != nil {
			return err
		}
	}
	return ctx.Err()
}

func followTo(ctx context.Context, t *tracer.Trace, upTo hlc.Timestamp) (rest time.Duration, err error) {
	began := time.Now()
	err = t.Glance(ctx, upTo)
	return min(followRest*time.Since(began), longestTurn), err
}

// catchUp is followTo for a rollback that has to read history by itself. Those take turns.
func (s *driver) catchUp(ctx context.Context, t *tracer.Trace, upTo hlc.Timestamp) (rest time.Duration, err error) {
	share := int64(nearAtOnce)
	if seen := t.Progress(); seen.Targets+seen.Derived < largeDamage && seen.Through.Add(nearBehind) > upTo {
		share = 1
	}
	if err := s.shortTurn.Acquire(ctx, share); err != nil {
		return 0, err
	}
	brief, cancel := context.WithTimeout(ctx, longestTurn)
	defer cancel()
	// The present has moved on during the wait. To stop short of it would be to queue again.
	rest, err = followTo(brief, t, max(upTo, t.LastWindowEnd()))
	if s.shortTurn.Release(share); err == nil || brief.Err() == nil {
		return rest, err
	}
	if err := s.longTurns.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer s.longTurns.Release(1)
	return followTo(ctx, t, max(upTo, t.LastWindowEnd()))
}
