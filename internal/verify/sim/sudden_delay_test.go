package sim

import (
	"strings"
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

func TestAStallOfUnderHalfASecondDeposesNoLeader(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		time.Sleep(time.Minute) // the links become as impatient as they get
		leader, _ := s.roles()
		before, heal := s.elections(), s.network.Stall(leader.host)
		time.Sleep(490 * time.Millisecond)
		heal()
		if time.Sleep(time.Second); s.elections() > before {
			t.Error("there was an election")
		}
	})
}

func TestALostLeaderIsReplacedInTimeAndItsFollowersSayWhy(t *testing.T) {
	for why, c := range map[string]struct {
		fault  func(*machine) (heal func())
		within time.Duration
	}{
		"disconnected": {func(m *machine) func() { m.kill(); return m.start }, 50 * time.Millisecond},
		"unreachable":  {func(m *machine) func() { return m.world.isolate(m) }, 350 * time.Millisecond},
		"stalled":      {func(m *machine) func() { return m.world.network.Stall(m.host) }, 700 * time.Millisecond},
	} {
		t.Run(why, func(t *testing.T) {
			runScenario(t, oneGroup(3), func(s *scenario) {
				time.Sleep(5 * time.Second)
				leader, _ := s.roles()
				before := s.elections()
				defer c.fault(leader)()
				if time.Sleep(c.within); s.elections() == before {
					t.Errorf("after %v, there has been no election", c.within)
				}
				if want := "peer=" + leader.name + " why=" + why; !strings.Contains(s.diary.String(), want) {
					t.Errorf("no log says %s", want)
				}
			})
		})
	}
}
