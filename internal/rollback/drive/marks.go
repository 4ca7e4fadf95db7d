package drive

import (
	"context"
	"time"

	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	"github.com/harbor-mutual/recant/internal/system/term"
)

// Marker has the groups show a plan's damage on reads.
type Marker interface {
	MarkPlan(ctx context.Context, id string) error
	UnmarkPlan(ctx context.Context, id string) error
}

// setMarks does nothing unless the rollback began as a plan that marks.
func setMarks(ctx context.Context, rec *record.Record, set func(ctx context.Context, id string) error) error {
	if !rec.Mark {
		return nil
	}
	return set(ctx, rec.ID)
}

// keepMarking saves the trace of such a rollback as new writes come, for as long as it waits to be started or resumed.
func (s *driver) keepMarking(ctx context.Context, lead *term.Term, rec *record.Record) error {
	if !rec.Mark {
		return nil
	}
	t, err := s.trace.TraceOf(lead, s.rollbacks.Traced(rec))
	for rest := time.Duration(0); err == nil && wait.Sleep(ctx, traceEvery+rest); {
		now, nowErr := s.system.Now(ctx, rec.Version)
		if err = nowErr; err == nil {
			rest, err = followTo(ctx, t, now)
		}
	}
	if err != nil {
		return err
	}
	return ctx.Err()
}
