package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/knownbug"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
	"github.com/harbor-mutual/recant/recantpb"
)

// In each of these tests, a majority is up and has sound disks.

// withinAMinute returns nil once an attempt succeeds, or else the last one's error.
func withinAMinute(attempt func() error) (err error) {
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(time.Second) {
		if err = attempt(); err == nil {
			break
		}
	}
	return err
}

func (s *scenario) writeWithinAMinute(via *machine) error {
	return withinAMinute(func() error { _, err := s.tryWrite(via); return err })
}

func rebootTogether(machines ...*machine) {
	for _, m := range machines {
		m.losePower(0)
	}
	startAll(machines...)
}

func TestAClusterOnSlowLinksServesAfterAReboot(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		s.awaitRest()
		s.slowLinks(600*time.Millisecond, s.machines...)
		rebootTogether(s.machines...)
		s.must(s.writeWithinAMinute(s.machines[0]))
	})
}

func TestARebootBesideALongHungDiskNeedsNoOperator(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		leader, others := s.roles()
		hung, rebooted := others[0], others[1]
		hung.disk.HangWrites(logDir)
		s.write(leader, 3)
		time.Sleep(70 * time.Second)
		rebootTogether(rebooted)
		s.must(s.writeWithinAMinute(leader))
		if changes := strings.Count(s.diary.String(), "changed members"); changes > 4 { // two for each group
			t.Errorf("the members have changed %d times", changes)
		}
		hung.kill()
		hung.start()
	})
}

func TestARebootJustAfterADiskHangsAsksForAVouch(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		leader, others := s.roles()
		hung, rebooted := others[0], others[1]
		hung.disk.HangWrites(logDir)
		s.write(leader, 3)
		rebootTogether(rebooted)
		time.Sleep(15 * time.Second)
		if status, err := leader.status(); err != nil || status.ShardsAvailable > 0 {
			t.Errorf("the status is %v, %v", status, err)
		}
		s.vouchForAll(leader, rebooted)
		hung.kill()
		hung.start()
	})
}

func TestARebootBesideALongDeadNodeNeedsNoOperatorDuringAMove(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(3), 4, 1), func(s *scenario) {
		s.awaitRest()
		var voters []*machine
		for _, id := range s.layout.Wanted(0) {
			voters = append(voters, s.machines[id-1])
		}
		leaving, newcomer := voters[2], s.except(voters...)[0]
		copying := newcomer.disk.HangWrites(historyDir)
		mustCall(voters[0], api.ChangeNode, &recantpb.ChangeNodeRequest{Node: leaving.name, Action: drain})
		<-copying
		leaving.kill()
		newcomer.kill()
		time.Sleep(70 * time.Second)
		s.write(voters[0], 1)
		rebootTogether(voters[1])
		s.must(s.writeWithinAMinute(voters[0]))
		startAll(leaving, newcomer)
	})
}

func TestRebootsBesideALongDeadControlSeatNeedNoOperator(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(3), 7, 1), func(s *scenario) {
		dead := s.machines[s.layout.Control[0]-1]
		s.issue("ann", time.Hour)
		rest := s.leaveDown(dead)
		rebootTogether(rest...)
		s.must(withinAMinute(func() error {
			status, err := rest[0].status()
			if err == nil && status.Control.Leader == "" {
				err = errors.New("the control group has no leader")
			}
			return err
		}))
		s.mustRevoke(rest[0], "ann")
		s.requireServiceWithin(10*time.Second, rest[0])

		// With a second seat dead, the rest can still reboot in turn.
		second, third := s.machines[s.layout.Control[3]-1], s.machines[s.layout.Control[4]-1]
		second.losePower(0)
		rebootTogether(third)
		s.requireServiceWithin(10*time.Second, third)

		// The first gets its vote back without the second, or the third would be missed.
		dead.start()
		s.awaitHealth()
		time.Sleep(10 * time.Second)
		third.kill()
		s.requireServiceWithin(10*time.Second, dead)
		startAll(second, third)
	})
}

func TestTheMarkOfAReplacedDiskSaysNothingOfItsSuccessor(t *testing.T) {
	slow.Test(t)
	simulate(t, oneGroup(3), func(w *world) {
		s, moved := &scenario{world: w}, w.machines[1:]
		s.write(s.machines[0], 200) // so that the first logs get further than the next
		var first []simdisk.Machine
		for _, m := range moved {
			first = append(first, m.move())
			m.disk.Remove(dataDir)
			m.start()
			s.awaitRest()
		}
		for i, m := range moved {
			m.stop()
			m.wait()
			current := m.disk.Snapshot()
			m.disk.Return(first[i])
			m.disk.Restore(current)
		}
		startAll(moved...)
		s.must(s.writeWithinAMinute(s.machines[0]))
	})
}

func TestANodeThatWasAwayMakesAMajorityWithEitherOther(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		s.awaitHealth()
		heal := s.isolate(s.machines[2])
		time.Sleep(time.Minute)
		s.machines[1].kill()
		heal()
		knownbug.Shows(s.t, "two-of-three-up-serve-nothing", s.writeWithinAMinute(s.machines[0]))
		s.machines[1].start()
	})
}
