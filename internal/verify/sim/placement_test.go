package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
)

// awaitNoGroupsOn waits until some machines hold no shards.
func (s *scenario) awaitNoGroupsOn(machines ...*machine) {
	s.t.Helper()
	s.await(func() error {
		status, err := machines[0].status()
		for _, g := range status.GetGroups() {
			if left := holders(g, machines); len(left) > 0 {
				return fmt.Errorf("a group is still on %v", left)
			}
		}
		return err
	})
}

func TestGroupsLeaveADiskBeforeItsReserveAndReturnOnceItHasRoom(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(3), 4, 4), func(s *scenario) {
		via, small := s.machines[0], s.machines[3]
		s.write(via, 40)
		small.disk.SetFree(1<<30 + 100<<20)
		s.write(via, 40)
		s.awaitNoGroupsOn(small)
		small.disk.SetFree(roomy)
		s.await(func() error {
			for _, g := range s.awaitRest().Groups {
				if len(holders(g, set(small))) > 0 {
					return nil
				}
			}
			return fmt.Errorf("%s has no group", small)
		})
	})
}

func TestARepairPassesOverADiskThatCannotHoldTheGroup(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(3), 5, 1), func(s *scenario) {
		holding := holders(s.awaitRest().Groups[0], s.machines)
		small := s.except(holding...)[0]
		s.write(holding[0], 100)
		small.disk.SetFree(justAboveReserve)
		small.disk.Trap(func(op simdisk.Op) error {
			if strings.Contains(op.Path, "/history/0") {
				t.Errorf("%s has begun %s", small, op.Path)
			}
			return nil
		})
		s.replaceAfter(5)
		holding[2].kill()
		s.await(func() error {
			if left := holders(s.awaitRest().Groups[0], holding[2:]); len(left) > 0 {
				return fmt.Errorf("the group is still on %v", left)
			}
			return nil
		})
		small.disk.Trap(nil)
		holding[2].start()
	})
}

func TestAFollowerThatCannotCatchUpIsReplacedWhileItsGroupHasAMajority(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(keepingLog(16<<10), 4, 1), func(s *scenario) {
		holding := holders(s.awaitRest().Groups[0], s.machines)
		via, lost, spent := holding[0], holding[1], holding[2]
		spent.disk.SetFree(quiteFull)
		s.await(func() error { _, err := s.tryWrite(via); return err })
		s.write(via, 200)
		s.awaitNoGroupsOn(spent)
		lost.kill()
		s.await(func() error { _, err := s.tryWrite(via); return err })
		s.requireAcked(via)
		lost.start()
	})
}

func TestDisksThatFillAndEmptyTogetherMoveNothing(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(3), 5, 3), func(s *scenario) {
		s.write(s.machines[0], 40)
		before := s.awaitRest().LayoutVersion
		for _, free := range []uint64{justAboveReserve, roomy, quiteFull, roomy} {
			s.leaveFree(free)
			time.Sleep(7300 * time.Millisecond) // longer than a measure is kept, and out of step with the pulses
		}
		if after := s.awaitRest().LayoutVersion; after != before {
			t.Errorf("the layout has changed %d times", after-before)
		}
	})
}
