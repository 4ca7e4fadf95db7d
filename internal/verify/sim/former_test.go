package sim

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
	"github.com/harbor-mutual/recant/recantpb"
)

// restoreAndReboot leaves no mark to give the old disk away.
func (m *machine) restoreAndReboot(image simdisk.Image) {
	m.swapDisk(image)
	m.losePower(100)
	m.start()
}

// moveAway has as many new nodes take over from the founders, and returns those, with images of their disks from before.
func (s *scenario) moveAway() (founders []*machine, images map[*machine]simdisk.Image) {
	founders, images = s.machines, map[*machine]simdisk.Image{}
	var successors []*machine
	for _, m := range founders {
		images[m] = m.disk.Snapshot()
	}
	for i := range founders {
		successors = append(successors, s.grow(len(founders)+i+1, ""))
	}
	s.machines = successors
	for _, m := range founders {
		s.change(remove, m)
		m.requireExit(nil)
	}
	return founders, images
}

func TestOldFoldersOnTheirOwnMachinesServeNothing(t *testing.T) {
	slow.Test(t)
	for _, replicas := range []int{1, 3} {
		runScenario(t, oneGroup(replicas), func(s *scenario) {
			founders, images := s.moveAway()
			heal := s.cut(founders, s.machines)
			for _, m := range founders {
				m.restore(images[m])
			}
			time.Sleep(time.Second)
			founders[0].kill() // its mark is now as old as its log
			founders[0].start()
			s.requireNoService(founders...)
			heal()
			for _, m := range founders {
				m.requireExit(nil)
			}
		})
	}
}

func TestASoleReplicaThatHasLostWritesWaitsForAVouch(t *testing.T) {
	runScenario(t, oneGroup(1), func(s *scenario) {
		m, image := s.machines[0], s.machines[0].disk.Snapshot()
		kept := len(s.acked)
		s.write(m, 3)
		m.restore(image)
		s.requireNoService(m)
		s.giveUpWritesAfter(kept, m)
	})
}

// They know of other members, and have enough clocks among them.
func TestOldFoldersThatCannotReachTheControlGroupServeNothing(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(3), 6, 12), func(s *scenario) {
		groups := s.layout.AllGroups()
		g := groups[slices.IndexFunc(groups, func(g cluster.GroupID) bool {
			return len(cluster.Without(s.layout.Wanted(g), s.layout.Control...)) >= 2 && g == s.layout.GroupOf("_signin")
		})]
		var old []*machine
		images := map[*machine]simdisk.Image{}
		for _, id := range s.layout.Wanted(g) {
			m := s.machines[id-1]
			old, images[m] = append(old, m), m.disk.Snapshot()
		}
		s.machines = s.except(old...)
		for _, m := range old {
			s.change(remove, m)
			m.requireExit(nil)
		}
		heal := s.cut(old, s.machines)
		for _, m := range old {
			m.restoreAndReboot(images[m])
		}
		time.Sleep(10 * time.Second)
		if err := s.tryWriteTo(g, old[0]); recantpb.CodeOf(err) != recantpb.Code_CODE_UNAVAILABLE {
			t.Fatalf("a write gave %v", err)
		}
		heal()
		for _, m := range old {
			m.requireExit(nil)
		}
	})
}

func TestNewFoldersThatAreDeployedAgainWaitForTheMembers(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		founders, _ := s.moveAway()
		heal := s.cut(founders, s.machines)
		for _, m := range founders {
			m.restoreAndReboot(simdisk.New(0, s.folders, "/"+m.name).Snapshot())
		}
		time.AfterFunc(time.Second, heal)
		for range 20 {
			_, _ = s.tryWrite(founders[0]) // the cluster must have any that is acknowledged
			time.Sleep(pollEvery)
		}
		for _, m := range founders {
			m.requireExit(nil)
		}
	})
}

// identityFromFormat1 leaves a stopped node with only a node.json as release 0.1.0 wrote it.
func (m *machine) identityFromFormat1(t *testing.T) {
	m.keepOnlyIdentity()
	disk, _ := m.disk.Mount()
	file, err := disk.Open("/node.json")
	succeed(t, err)
	var members map[string]json.RawMessage
	succeed(t, json.NewDecoder(file).Decode(&members), file.Close())
	delete(members, "checksum")
	delete(members, "format")
	file, err = disk.Create("/node.json", vfs.WriteCategoryUnspecified)
	succeed(t, err)
	succeed(t, json.NewEncoder(file).Encode(members), file.Sync(), file.Close())
}

func succeed(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func TestANewDiskLongAfterTheUpgradeWaitsForNoFormerMember(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		last := s.replaceAllButFirst()
		last.identityFromFormat1(t)
		last.start()
		s.awaitPart(last)
		last.keepOnlyIdentity() // which has a checksum by now
		last.start()
		s.awaitPart(last)
	})
}

func TestOnlyALostHistoryIsReportedAsOne(t *testing.T) {
	const report = "every replica's disk is empty"
	runScenario(t, oneGroup(1), func(s *scenario) {
		old := s.machines[0]
		s.machines = set(s.grow(2, ""), old)
		s.change(drain, old)
		if s.awaitRest(); strings.Contains(s.diary.String(), report) {
			t.Error("a newcomer reported it")
		}
		m := s.machines[0]
		m.stop()
		image := m.disk.Snapshot()
		m.lose(dataDir)
		m.start()
		s.await(func() error {
			if !strings.Contains(s.diary.String(), report) {
				return fmt.Errorf("%s has not said that %s", m, report)
			}
			return nil
		})
		m.restoreAndReboot(image)
	})
}
