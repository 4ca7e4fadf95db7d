package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/internal/budget"
)

func TestJitterHoldsBackgroundWorkBackOnlyOnANodeWithRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := rebooted(t)
		h := r.host
		spareAfterJitter := func(reads uint64) float64 {
			job, trips := h.Budget.Start(budget.Export, ""), new(budget.Trips)
			h.Budget.NoteTrip(trips, time.Millisecond)
			for i := range 100 {
				if err := job.Step(t.Context()); err != nil {
					t.Fatal(err)
				}
				job.Pause()
				h.Budget.NoteTrip(trips, 5*time.Millisecond)
				if time.Sleep(tickEvery / 5); i%5 == 0 {
					r.work.Add(reads * readWork)
					h.tick()
				}
			}
			return h.Budget.SpareCores()
		}
		if busy, idle := spareAfterJitter(100), spareAfterJitter(1); idle < 30*busy {
			t.Errorf("the spare time is %v cores with requests, and %v with next to none", busy, idle)
		}
		time.Sleep(time.Minute) // the budget stops adjusting
	})
}
