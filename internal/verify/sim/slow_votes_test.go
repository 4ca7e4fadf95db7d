package sim

import (
	"sync"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
)

// With fixed timers, about one election in three ended in time all the same. So it takes many to call this fixed.
func TestTwoOfThreeElectALeaderThoughOneSyncsSlowly(t *testing.T) {
	slow.Test(t)
	var err error
	for round := 0; round < 40 && err == nil; round++ {
		runScenario(t, oneGroup(3), func(s *scenario) {
			leader, others := s.roles()
			sound, lagging := others[0], others[1]
			lagging.disk.SetSyncTime(2 * time.Second)
			leader.kill()
			for began := time.Now(); time.Since(began) < 20*time.Second; time.Sleep(pollEvery) {
				if _, err = s.tryWrite(sound); err == nil {
					break
				}
			}
			lagging.disk.SetSyncTime(time.Millisecond)
			leader.start()
		})
	}
	succeed(t, err)
}

// The other groups' writes keep a sync under way on each node at all times.
func TestBusyNodesWithSlowSyncsReplaceALeaderInOneTerm(t *testing.T) {
	slow.Test(t)
	for round := range 6 {
		runScenario(t, withGroups(keepingLog(0), 3, 6), func(s *scenario) {
			for _, m := range s.machines {
				m.disk.Trap(func(op simdisk.Op) error {
					if op.Kind == simdisk.Sync {
						time.Sleep(725 * time.Millisecond)
					}
					return nil
				})
				defer m.disk.Trap(nil)
			}
			lost := s.machines[round%3]
			left := s.except(lost)
			var writers sync.WaitGroup
			defer writers.Wait()
			writeFor := func(length time.Duration) {
				for i, began := 0, time.Now(); time.Since(began) < length; i++ {
					writers.Go(func() { _, _ = s.tryWrite(left[i%2]) })
					time.Sleep(150 * time.Millisecond)
				}
			}
			writeFor(15*time.Second + time.Duration(round)*300*time.Millisecond)
			before := s.terms(left[0])
			defer s.isolate(lost)()
			writeFor(15 * time.Second)
			if led := left[0].leads() + left[1].leads(); led < len(before) {
				s.t.Errorf("after 15 s, %d groups of %d have a leader", led, len(before))
			}
			for group, term := range s.terms(left[0]) {
				if term > before[group]+1 {
					s.t.Errorf("the term of group %d went from %d to %d", group, before[group], term)
				}
			}
		})
	}
}
