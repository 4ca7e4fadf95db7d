package drive

import (
	"context"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/system/term"
)

// Marker has the groups show a plan's damage on reads.
type Marker interface {
	SetMarks(context.Context, *pb.MarkOrder) error
}

// setMarks does nothing unless the rollback began as a plan that marks.
func (s *driver) setMarks(ctx context.Context, rec *record.Record, ended bool) error {
	if !rec.Mark {
		return nil
	}
	return s.marker.SetMarks(ctx, rec.MarkOrder(ended))
}

// markAlongside gives the order to mark, until its result is called. So a group that is away holds up no other's reverts.
func (s *driver) markAlongside(ctx context.Context, rec *record.Record) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var ordering sync.WaitGroup
	ordering.Go(func() { s.terms.Persist(ctx, rec.Key(), func() error { return s.setMarks(ctx, rec, false) }) })
	return func() { cancel(); ordering.Wait() }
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
