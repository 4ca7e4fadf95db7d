package sim

import (
	"testing"
	"time"
)

// A candidate that has long had no leader must wait for its votes, though they take several ticks to come.
func TestAGroupElectsALeaderOverSlowLinksAfterAnOutage(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		runScenario(t, oneGroup(replicas), func(s *scenario) {
			first, others := s.roles()
			for _, m := range others {
				m.kill()
			}
			time.Sleep(5 * time.Second)
			for _, from := range s.machines {
				for _, to := range s.except(from) {
					defer s.network.Lengthen(from.host, to.host, 85*time.Millisecond)()
				}
			}
			term := first.replicaOf(first).Term
			for _, m := range others {
				m.start()
			}
			s.await(func() error { _, err := s.tryWrite(first); return err })
			if now := first.replicaOf(first).Term; now > term+5 {
				t.Errorf("the term went from %d to %d", term, now)
			}
		})
	}
}
