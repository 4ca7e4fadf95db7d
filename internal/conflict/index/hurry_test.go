package index

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/internal/sched/budget"
)

func TestLookUpsLetMarksBeReadBackOnANodeWithNoTurnToSpare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Second) // the dispatcher ends
		b := budget.New(1)
		soon := func(step func(context.Context) error) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return step(ctx)
		}
		for job := b.Start(budget.Trace, ""); soon(job.Step) == nil; job = b.Start(budget.Trace, "") {
			defer job.Pause()
		}

		h, job := newHurry(1), b.Start(budget.Trace, "")
		step := func(ctx context.Context) error { return h.step(ctx, job) }
		h.admit(3, nil)()
		for i := range 3 * keysPerLookUp {
			if err := soon(step); err != nil {
				t.Fatalf("key %d waited for a turn: %v", i, err)
			}
		}
		if err := soon(step); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a key beyond what the reads had cost gave %v", err)
		}
	})
}

func TestReadsBeyondAFewWaitForALookUpOrTheMarks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, loaded := newHurry(2), make(chan struct{})
		admitted := make(chan func(), 5)
		want := func(reads int) {
			t.Helper()
			if synctest.Wait(); len(admitted) != reads {
				t.Errorf("%d reads are under way, not %d", len(admitted), reads)
			}
		}
		for range cap(admitted) {
			go func() { admitted <- h.admit(1, loaded) }()
		}
		want(2)
		(<-admitted)()
		want(2)
		close(loaded)
		want(4)
	})
}

func TestAPersonsLookUpWaitsForNoBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, loaded := newHurry(2), make(chan struct{})
		defer close(loaded)
		for range 3 {
			go h.admit(batchKeys+1, loaded)
		}
		synctest.Wait()
		admitted := make(chan func(), 1)
		go func() { admitted <- h.admit(1, loaded) }()
		if synctest.Wait(); len(admitted) == 0 {
			t.Error("it waits")
		}
	})
}
