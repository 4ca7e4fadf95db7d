package sim

import (
	"syscall"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// The old machine's mark matches the old machine's disk. Only the third replica knows that the node has run elsewhere.
func TestANodeGoesBackToItsOldMachine(t *testing.T) {
	slow.Test(t)
	for _, replicas := range []int{3, 5} {
		runScenario(t, oneGroup(replicas), func(s *scenario) {
			leader, others := s.roles()
			moved, absent := others[0], others[len(others)-replicas/2:]
			left := moved.move()
			moved.start()
			s.roles()
			for _, m := range absent {
				m.kill()
			}
			s.write(leader, 40)
			holders := s.except(append(set(moved), absent...)...)
			for _, m := range holders {
				m.kill()
			}
			moved.goBack(left)
			moved.start()
			for _, m := range absent {
				m.start()
			}
			s.requireNoService(append(set(moved), absent...)...)
			moved.awaitState("doubtful", holders...)
			for _, m := range holders {
				m.start()
			}
		})
	}
}

// The frame whose sync failed is still in the system's cache after the restart. If it never reached the
// disk, the next loss of power would cut the log there, and take every later write with it.
func TestAFailedSyncIsNotDurableAfterARestart(t *testing.T) {
	sh := oneGroup(1)
	sh.logFileBytes = 1 << 20
	runScenario(t, sh, func(s *scenario) {
		m := s.machines[0]
		m.failOnce(syscall.EIO, isLogSync)
		_, _ = s.tryWrite(m) // its outcome is unknown
		m.requireExit(syscall.EIO)
		m.start()
		s.awaitHealth()
		s.write(m, 5)
		m.losePower(0)
		m.start()
	})
}

func TestFiveReplicasServeWithOneDeadAndOthersRebootedInTurn(t *testing.T) {
	runScenario(t, oneGroup(5), func(s *scenario) {
		dead, others := s.roles()
		dead.kill()
		for _, m := range others {
			m.losePower(0)
			m.start()
			s.await(func() error { _, err := s.tryWrite(m); return err })
			s.awaitPart(m)
			s.requireAcked(m)
		}
		dead.start()
	})
}

// awaitPart waits until a machine's replica leads or follows.
func (s *scenario) awaitPart(m *machine) {
	s.t.Helper()
	s.await(func() error {
		if r := m.replicaOf(m); r.State != "leader" && r.State != "follower" {
			return recantpb.Invalidf("it is %v", r)
		}
		return nil
	})
}

// Two of the four are doubtful at once, so either might be the only other holder of a write that the dead one has.
func TestFiveReplicasWaitWithOneDeadAndTwoRebootedTogether(t *testing.T) {
	runScenario(t, oneGroup(5), func(s *scenario) {
		dead, others := s.roles()
		dead.kill()
		for _, m := range others[:2] {
			m.losePower(0)
		}
		for _, m := range others[:2] {
			m.start()
		}
		s.requireNoService(others...)
		others[0].awaitState("doubtful", dead)
		dead.start()
	})
}
