package sim

import (
	"errors"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/base/knownbug"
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

// A cut link holds its bytes, so to the others this is a stall.
func TestAStallOfUnderHalfASecondDeposesNoLeader(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		time.Sleep(5 * time.Second)
		leader, _ := s.roles()
		before, heal := s.elections(), s.isolate(leader)
		time.Sleep(400 * time.Millisecond)
		heal()
		var deposed error
		if time.Sleep(time.Second); s.elections() > before {
			deposed = errors.New("there was an election")
		}
		knownbug.Shows(s.t, "short-stall-deposes-leader", deposed)
	})
}
