package sim

import (
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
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
