package sim

import (
	"sync"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

// A group's first rollback takes one more commit than the later ones. Slow disks draw out the leader's handing over, and the request comes during it.
func TestACleanStopDoesNotFailTheFirstRollback(t *testing.T) {
	for delay := time.Duration(0); delay < 200*time.Millisecond; delay += 40 * time.Millisecond {
		runScenario(t, oneGroup(3), func(s *scenario) {
			leader, others := s.roles()
			for _, m := range s.machines {
				m.disk.SetSyncTime(100 * time.Millisecond)
				defer m.disk.SetSyncTime(s.syncTime)
			}
			var callers sync.WaitGroup
			callers.Go(func() { _, _ = s.tryWrite(others[1]) })
			callers.Go(func() {
				time.Sleep(10*time.Millisecond + delay)
				if _, err := call(others[0], recantpb.RecantClient.CreateRollback, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Run: "job"}}); err != nil {
					t.Errorf("%v after the stop: %v", delay, err)
				}
			})
			time.Sleep(10 * time.Millisecond)
			leader.stop()
			callers.Wait()
			leader.start()
		})
	}
}
