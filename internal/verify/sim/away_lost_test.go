package sim

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/base/slow"
)

func TestBesideANodeThatIsAwayAnEmptyDiskClearsNoRebootedOne(t *testing.T) {
	slow.Test(t)
	for name, old := range map[string]bool{"an old one": true, "a current one": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, oneGroup(3), func(s *scenario) {
				rebooted, emptied, away := s.machines[0], s.machines[1], s.machines[2]
				s.leaveDown(away)
				image := rebooted.disk.Snapshot()
				s.write(rebooted, 10)
				emptied.kill()
				if rebooted.kill(); !old {
					image = rebooted.disk.Snapshot()
				}
				whole := emptied.disk.Snapshot()
				emptied.keepOnlyIdentity()
				rebooted.restoreAndReboot(image)
				emptied.start()
				away.start()
				s.requireNoService(s.machines...)
				s.requireAdviceToRecover(rebooted)
				if old {
					emptied.restoreAndReboot(whole)
				} else {
					s.recover(rebooted)
				}
			})
		})
	}
}
