package sim

import (
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/base/wait"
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

// The two have logged the change that gives the vote back, so they poll the third. Either may have made a majority with it since.
func TestRebootsAsAnEmptyDiskGetsItsVoteBackWaitForAVouch(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		away := s.machines[2]
		rest := s.leaveDown(away)
		reseated := make(chan struct{}, 1)
		s.diary.watch(func(line string) {
			if strings.Contains(line, "changed members") {
				wait.Nudge(reseated)
			}
		})
		away.keepOnlyIdentity()
		away.start()
		<-reseated
		rebootTogether(rest...)
		s.vouchBesideALostDisk(rest[0])
	})
}
