package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestARebootBesideAnEmptyDiskAndALaggardWaitsForAVouch(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		leader, others := s.roles()
		others[1].stop()
		s.write(leader, 3)
		others[0].losePower(0)
		leader.keepOnlyIdentity()
		startAll(s.machines...)
		s.requireWaitForLostMajority()
		mustCall(others[1], api.Vouch, &recantpb.VouchRequest{All: true, Reason: "it is the same disk"})
	})
}

// vouchBesideALostDisk requires a wait, and ends it as the status says, in the time that is promised. A vouch is refused if it would leave a gap.
func (s *scenario) vouchBesideALostDisk(via *machine) {
	s.t.Helper()
	s.await(func() error {
		if advice := s.adviceOf(via); !strings.Contains(advice, "recant cluster vouch --all") {
			return fmt.Errorf("the advice is %q", advice)
		}
		return nil
	})
	time.Sleep(10 * time.Second) // in which the wait must not end by itself
	deadline := time.Now().Add(10 * time.Second)
	if reply := mustCall(via, api.Vouch, &recantpb.VouchRequest{All: true, Reason: "the same disks"}); len(reply.Nodes) == 0 {
		s.t.Error("no node was waiting")
	}
	s.requireServiceWithin(time.Until(deadline), via)
}

func TestAPowerCutThatEmptiesOneDiskWaitsForAVouch(t *testing.T) {
	runScenario(t, withGroups(oneGroup(3), 3, 3), func(s *scenario) {
		s.awaitRest()
		for _, m := range s.machines {
			m.losePower(0)
		}
		s.machines[0].keepOnlyIdentity()
		startAll(s.machines...)
		s.requireWaitForLostMajority()
		s.vouchBesideALostDisk(s.machines[1])
	})
}

// A store whose rows are damaged is given up with its log, so it is as lost as an empty disk.
func TestAPowerCutBesideDamagedRowsWaitsForAVouch(t *testing.T) {
	runScenario(t, withGroups(oneGroup(3), 3, 3), func(s *scenario) {
		s.awaitRest()
		damaged := s.machines[0]
		damaged.stop()
		for _, m := range s.machines {
			m.losePower(0)
		}
		for _, name := range damaged.disk.Files(rowsDir) {
			if strings.HasSuffix(name, ".sst") {
				damaged.disk.Flip(name)
			}
		}
		startAll(s.machines...)
		s.vouchBesideALostDisk(s.machines[1])
	})
}

// snapshotMachines kills nodes, and copies their disks with the marks that speak for them.
func snapshotMachines(machines ...*machine) (copies []simdisk.Machine) {
	for _, m := range machines {
		m.kill()
		m.wait()
		copies = append(copies, m.disk.SnapshotMachine())
	}
	return copies
}

func TestTwoNodesThatLearnOfTheirLaterSelvesWaitForAnOperator(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		old, holder := s.machines[:2], s.machines[2]
		s.awaitHealth()
		common, left := len(s.acked), []simdisk.Machine{old[0].move(), old[1].move()}
		startAll(old...)
		s.awaitHealth()
		s.write(holder, 10)
		killSettled(s.machines...)
		held := s.acked
		s.acked = held[:common:common]
		for i, m := range old {
			m.goBack(left[i])
		}
		startAll(old...)
		s.await(func() error { _, err := s.tryWrite(old[0]); return err })

		holder.start()
		s.requireNoService(old...)
		s.requireAdviceToRecover(old[0])
		s.recover(old[0], holder.name)
		s.awaitKept(holder)
		if lost := s.requireSalvaged(old[0], holder, held); lost != 10 {
			t.Fatalf("%d writes are lost", lost)
		}
		giveUpHistoryOf(holder)
	})
}
