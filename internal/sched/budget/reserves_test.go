package budget

import (
	"context"
	"testing"
)

// People and replication leave 30% of the core, which is about half of what these reserves come to.
func TestNoClassStarvesWhenTheReservesCannotAllBeMet(t *testing.T) {
	bubble(t, func(t *testing.T) {
		b := simulated(1)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		b.machine.awaitIdle = func() {
			b.awaitIdle()
			if ctx.Err() == nil {
				b.compute(itemLength * 7 / 3)
			}
		}
		classes := []Class{Query, Rollback, Trace, Export, batch}
		var jobs []*Job
		for _, class := range classes {
			jobs = append(jobs, b.Start(class, ""))
		}
		for i, worked := range b.work(t, jobs...) {
			if least := reserveOf(b, classes[i]) / 4; worked < least {
				t.Errorf("class %d worked for %v, not %v", classes[i], worked, least)
			}
		}
	})
}
