package sim

import (
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/base/slow"
)

func TestASuddenDelayDeposesNoLeaderAndFailsNoWrite(t *testing.T) {
	slow.Test(t)
	for round := range time.Duration(4) {
		runScenario(t, withGroups(oneGroup(3), 3, 3), func(s *scenario) {
			time.Sleep(5*time.Second + round*230*time.Millisecond) // the phase of Raft's timer shifts
			before := s.elections()
			var writers errgroup.Group
			writeFor := func(length time.Duration) {
				for i, began := 0, time.Now(); time.Since(began) < length; i++ {
					writers.Go(func() error { _, err := s.tryWrite(s.machines[i%3]); return err })
					time.Sleep(70 * time.Millisecond)
				}
			}
			writeFor(3 * time.Second)
			for _, from := range s.machines {
				for _, to := range s.except(from) {
					defer s.network.Lengthen(from.host, to.host, time.Second)()
				}
			}
			writeFor(10 * time.Second)
			succeed(s.t, writers.Wait())
			if time.Sleep(50 * time.Second); s.elections() > before {
				s.t.Errorf("there were %d elections", s.elections()-before)
			}
		})
	}
}
