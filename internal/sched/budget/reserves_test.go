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

func TestTheScrubGetsMoreTimeThanOtherUpkeepBesideJobsThatRunFlatOut(t *testing.T) {
	bubble(t, func(t *testing.T) {
		b := simulated(1)
		b.saturate(t.Context())
		if worked := b.work(t, b.Start(Upkeep, ""))[0]; worked > runLength/100 {
			t.Errorf("upkeep worked for %v of %v", worked, runLength)
		}
		if worked := b.work(t, b.Start(Scrub, ""))[0]; worked < runLength/8 || worked > runLength/5 {
			t.Errorf("the scrub worked for %v of %v", worked, runLength)
		}
	})
}
