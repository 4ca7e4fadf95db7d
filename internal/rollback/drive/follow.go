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
	followFor = 24 * time.Hour
	// followPast the end, the trace has stored its checkpoint, so that no later leader follows it again.
	followPast = 2 * time.Minute
	// followRest times a step's length is how long a rollback then rests.
	followRest = 3
	// A rollback with largeDamage keys costs about as much to follow as the node's shared reading. Those, and
	// the ones that are catching up, wait until no rollback has been deciding here for quietFor.
	largeDamage = 100_000
	quietFor    = 2 * time.Second
	// longestTurn keeps a long catching up from holding back the short ones.
	longestTurn = 5 * time.Second
)

// follow keeps a complete rollback's trace moving until a day passes with no new flag. It may fall
// behind, because whoever reads a conflict list brings its trace up to date.
func (s *driver) follow(ctx context.Context, lead *term.Term, rec *record.Record) error {
	t, err := s.trace.TraceOf(lead, rec.Pass())
	if err != nil {
		return err
	}
	defer t.Follow(rec.Version)()
	for rest := time.Duration(0); wait.Sleep(ctx, rest); {
		seen := t.Progress()
		end := max(seen.LastFlag, rec.Version).Add(followFor)
		if seen.Through > end {
			return nil
		}
		busy := s.decider.IdleFor() < quietFor
		if rest = quietFor; busy && seen.Targets+seen.Derived >= largeDamage {
			continue
		}
		upTo, shared, err := t.NextWindow(ctx)
		if err != nil {
			return err
		}
		switch upTo = min(upTo, end.Add(followPast)); {
		case upTo <= seen.Through && s.rt.Clock().Now() > end:
			return nil
		case upTo <= seen.Through:
			rest = 0
		case shared:
			rest, err = followTo(ctx, t, upTo)
		case !busy:
			rest, err = s.catchUp(ctx, t, upTo)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

func followTo(ctx context.Context, t *tracer.Trace, upTo hlc.Timestamp) (rest time.Duration, err error) {
	began := time.Now()
	err = t.Await(ctx, upTo, true)
	return min(followRest*time.Since(began), longestTurn), err
}

// catchUp is followTo for a rollback that has to read history by itself. Those take turns.
func (s *driver) catchUp(ctx context.Context, t *tracer.Trace, upTo hlc.Timestamp) (rest time.Duration, err error) {
	select {
	case s.followTurn <- struct{}{}:
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	giveBack := func() { <-s.followTurn }
	timer := time.AfterFunc(longestTurn, giveBack)
	rest, err = followTo(ctx, t, upTo)
	if timer.Stop() {
		giveBack()
	}
	return rest, err
}
