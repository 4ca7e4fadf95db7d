package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
)

// groupsLed returns how many each of some machines leads.
func (s *scenario) groupsLed(machines []*machine) ([]int, error) {
	status, err := machines[0].status()
	led := make([]int, len(machines))
	for _, g := range status.GetGroups() {
		if i := slices.IndexFunc(machines, func(m *machine) bool { return m.name == g.Leader }); i >= 0 {
			led[i]++
		}
	}
	return led, err
}

// awaitEvenLeaders returns how long it took until each machine led that many groups.
func (s *scenario) awaitEvenLeaders(machines []*machine, each int) time.Duration {
	began := time.Now()
	s.await(func() error {
		led, err := s.groupsLed(machines)
		if err == nil && (slices.Min(led) != each || slices.Max(led) != each) {
			err = fmt.Errorf("the machines lead %v groups, not %d each", led, each)
		}
		return err
	})
	return time.Since(began)
}

// Only two of the four that are left share a group with the lost node's, so the others get theirs by a second handover.
func TestALostNodesLeadersAreSpreadOverAllTheOthersAndGivenBack(t *testing.T) {
	runScenario(t, withGroups(oneGroup(3), 5, 20), func(s *scenario) {
		lost, left := s.machines[3], s.except(s.machines[3])
		s.awaitEvenLeaders(s.machines, 4)
		stop := s.writeThroughout(left[0])
		defer stop()
		elections := func() (sum uint64) {
			for _, term := range s.terms(left[0]) {
				sum += term
			}
			return sum
		}
		before := elections()
		lost.kill()
		s.requireWithin(6*time.Second, s.awaitEvenLeaders(left, 5), "evening out")
		time.Sleep(5 * time.Second)
		spread := elections()
		lost.start()
		s.requireWithin(6*time.Second, s.awaitEvenLeaders(s.machines, 4), "giving back")
		time.Sleep(5 * time.Second)
		// Each way, that is one for each of its groups, and up to two for each of the nodes that are further off.
		if loss, back := spread-before, elections()-spread; loss > 8 || back > 8 {
			t.Errorf("the loss took %d elections, and the return %d", loss, back)
		}
	})
}

func TestASlowNodeLeadsFewerGroupsUntilItIsQuickAgain(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(3), 3, 12), func(s *scenario) {
		s.awaitEvenLeaders(s.machines, 4)
		m, stop := s.machines[1], s.writeThroughout(s.machines[0])
		// Batches always wait at it while it leads over two groups, and else as often as at the others.
		work := func(length time.Duration) {
			const step = 500 * time.Millisecond
			for range length / step {
				for _, other := range s.machines {
					other.waited.Add(int64(step * 2 / 5))
				}
				if m.leads() > 2 {
					m.waited.Add(int64(step * 3 / 5))
				}
				time.Sleep(step)
			}
		}
		if work(12 * time.Second); m.leads() > 2 {
			t.Fatalf("it still leads %d groups", m.leads())
		}
		before := s.elections()
		if work(10 * time.Second); s.elections() > before {
			t.Errorf("there were %d more elections", s.elections()-before)
		}
		stop()
		time.Sleep(2 * time.Minute)
		s.awaitEvenLeaders(s.machines, 4)
	})
}

func TestTheGroupsOfANodeWithASlowDiskAreSpreadOverAllTheOthers(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(3), 5, 20), func(s *scenario) {
		m := s.machines[3]
		s.awaitEvenLeaders(s.machines, 4)
		defer s.writeThroughout(s.machines[0])()
		m.disk.SetSyncTime(30 * time.Millisecond)
		s.requireWithin(10*time.Second, s.awaitEvenLeaders(s.except(m), 5), "evening out")
		m.disk.SetSyncTime(s.syncTime)
		s.awaitEvenLeaders(s.machines, 4)
	})
}
