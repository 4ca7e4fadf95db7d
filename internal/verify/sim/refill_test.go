package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
)

// requireWaitForLostMajority requires that nothing is served, and that the status says why.
func (s *scenario) requireWaitForLostMajority() {
	s.t.Helper()
	s.requireNoService(s.machines...)
	for _, m := range s.machines {
		if status, err := m.status(); !strings.Contains(strings.Join(status.GetAdvice(), " "), "empty or old") {
			s.t.Fatalf("%s gives the advice %q, %v", m, status.GetAdvice(), err)
		}
	}
}

// losses are the ways in which a node can know that its disk has lost something.
var losses = map[string]func(m *machine, old simdisk.Image){
	"emptied": func(m *machine, _ simdisk.Image) { m.keepOnlyIdentity(); m.disk.Remove("/signin") },
	"old":     (*machine).swapDisk,
}

func snapshots(machines []*machine) map[*machine]simdisk.Image {
	images := map[*machine]simdisk.Image{}
	for _, m := range machines {
		images[m] = m.disk.Snapshot()
	}
	return images
}

func TestALostMajorityDoesNotRefillFromTheRest(t *testing.T) {
	slow.Test(t)
	for name, lose := range losses {
		for _, replicas := range []int{3, 5} {
			t.Run(fmt.Sprint(name, " of ", replicas), func(t *testing.T) {
				runScenario(t, oneGroup(replicas), func(s *scenario) {
					token := s.issue("leaked", time.Hour)
					leader, others := s.roles()
					behind := others[:replicas/2]
					lost := s.except(behind...)
					old := snapshots(lost)
					for _, m := range behind {
						m.stop()
					}
					s.write(leader, 5)
					s.mustRevoke(leader, "leaked")
					for _, m := range lost {
						m.kill()
					}
					right := snapshots(lost)
					for _, m := range lost {
						lose(m, old[m])
					}
					for _, m := range s.machines {
						m.start()
					}
					s.requireWaitForLostMajority()
					s.requireShutOut(token, s.machines...)

					for _, m := range s.machines { // the marks go, and the logs remember
						m.losePower(0)
						m.start()
					}
					s.requireWaitForLostMajority()

					lost[0].restoreAndReboot(right[lost[0]])
					s.vouchBesideALostDisk(lost[0])
					s.awaitHealth()
					s.requireShutOut(token, s.machines...)
				})
			})
		}
	}
}

// The first has ended its doubt, and has not caught up, when the only holder of the writes loses them too.
func TestADiskCountsAsLostUntilItHasCaughtUp(t *testing.T) {
	slow.Test(t)
	for name, lose := range losses {
		t.Run(name, func(t *testing.T) {
			runScenario(t, oneGroup(3), func(s *scenario) {
				s.roles()
				before := snapshots(s.machines)
				holder, old, third := s.forget(false)
				third.kill()
				holder.start()
				old.awaitState("doubtful", third)
				holder.kill()
				third.start()
				old.awaitState("catching_up")

				right := holder.disk.Snapshot()
				lose(holder, before[holder])
				holder.start()
				s.requireWaitForLostMajority()
				holder.restoreAndReboot(right)
			})
		})
	}
}
