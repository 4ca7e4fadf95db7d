package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/knownbug"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
	"github.com/harbor-mutual/recant/recantpb"
)

// strandParent has the layout split a group whose leader has just rebooted, and one of whose followers has just died.
// Neither is in the control group or in another group.
func (s *scenario) strandParent() (rebooted, lost, third *machine) {
	time.Sleep(2 * time.Second) // for the preferred leaders
	control := s.layout.Wanted(cluster.ControlGroup)
	groups := s.layout.AllGroups()
	holders := s.layout.Wanted(groups[slices.IndexFunc(groups, func(g cluster.GroupID) bool { return len(cluster.Without(s.layout.Wanted(g), control...)) == 3 })])
	rebooted, lost, third = s.machines[holders[0]-1], s.machines[holders[1]-1], s.machines[holders[2]-1]
	preparing := make(chan struct{})
	begun := sync.OnceFunc(func() { close(preparing) })
	third.disk.Trap(func(op simdisk.Op) error {
		if strings.HasSuffix(op.Path, ".unborn") {
			begun()
		}
		return nil
	})
	s.splitInto(4)
	<-preparing
	heal := s.cut(set(third), s.except(rebooted, lost, third)) // the split comes once it says that it has prepared
	time.Sleep(500 * time.Millisecond)
	lost.kill()
	rebooted.losePower(0)
	heal()
	s.await(func() error {
		if status, err := third.status(); len(status.GetGroups()) != 4 {
			return recantpb.Invalidf("the faults missed the split: %v, %v", status, err)
		}
		return nil
	})
	rebooted.start()
	time.Sleep(5 * time.Second) // after which a wait counts as one for a vouch
	return rebooted, lost, third
}

func TestOneVouchReachesAGroupThatIsBeingSplit(t *testing.T) {
	runScenario(t, withGroups(oneGroup(3), 6, 2), func(s *scenario) {
		s.write(s.machines[0], 20)
		rebooted, lost, third := s.strandParent()
		s.vouchForAll(third, rebooted)
		lost.start()
		s.awaitGroups(4)
	})
}

func TestANodeIsNotReadyWhileASplitsParentHasNoLeader(t *testing.T) {
	runScenario(t, withGroups(oneGroup(3), 6, 2), func(s *scenario) {
		rebooted, lost, third := s.strandParent()
		requireHealth := func(want grpc_health_v1.HealthCheckResponse_ServingStatus) error {
			for _, m := range set(rebooted, third) {
				if reply, err := callService(m, grpc_health_v1.NewHealthClient, grpc_health_v1.HealthClient.Check, &grpc_health_v1.HealthCheckRequest{}); reply.GetStatus() != want {
					return recantpb.Invalidf("%s says %v, %v", m, reply, err)
				}
			}
			return nil
		}
		if err := requireHealth(grpc_health_v1.HealthCheckResponse_NOT_SERVING); err != nil {
			t.Error(err)
		}
		lost.start()
		s.await(func() error { return requireHealth(grpc_health_v1.HealthCheckResponse_SERVING) })
	})
}

// Only the last step of making the heirs is held, which gives their folders their names. The log, and all else on the disks, is quick.
func TestASaveDoesNotWaitForASplitsFiles(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		s.write(s.machines[0], 20)
		held, released := make(chan struct{}), make(chan struct{})
		hold := sync.OnceFunc(func() { close(held) })
		for _, m := range s.machines {
			m.disk.Trap(func(op simdisk.Op) error {
				if op.Kind == simdisk.Name && (op.Path == dataDir+"/store/history/1" || op.Path == dataDir+"/store/history/2") {
					hold()
					<-released
				}
				return nil
			})
		}
		s.splitInto(2)
		<-held
		saved := make(chan error, 1)
		go func() { _, err := s.tryWrite(s.machines[0]); saved <- err }()
		time.Sleep(time.Second)
		var waits error
		if len(saved) == 0 {
			waits = errors.New("a save has waited 1 s for the heirs' files")
		}
		close(released)
		s.must(<-saved)
		knownbug.Shows(t, "saves-wait-for-a-split", waits)
		s.awaitGroups(2)
	})
}

// justAboveReserve is room for writes, and not for heirs.
const justAboveReserve = 1<<30 + 100

func TestASplitWaitsForRoomAndTheGroupServesMeanwhile(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		n1, n2 := s.machines[0], s.machines[1]
		s.write(n1, 50)
		n2.disk.SetFree(justAboveReserve)
		time.Sleep(2 * time.Second) // for its pulse
		s.splitInto(2)
		time.Sleep(5 * time.Second)
		if status, err := n1.status(); len(status.GetGroups()) != 1 {
			t.Fatalf("the groups are %v, %v", status.GetGroups(), err)
		}
		s.awaitAdvice("Splits of the groups on n2 wait until its disk has 1 MiB more")
		s.write(n1, 5)
		n2.disk.SetFree(roomy)
		s.awaitGroups(2)
	})
}

// splitOnAddedNodes leaves three founders no room to split their group, adds three nodes with room, and waits for the split.
func (s *scenario) splitOnAddedNodes() (founders []*machine) {
	founders = s.machines
	s.write(founders[0], 50)
	s.leaveFree(justAboveReserve)
	for number := 4; number <= 6; number++ {
		s.grow(number, "")
	}
	s.await(func() error {
		status, err := founders[0].status()
		if len(status.GetGroups()) < 2 {
			return fmt.Errorf("the groups are %v, %w", status.GetGroups(), err)
		}
		return nil
	})
	return founders
}

func TestAddedNodesWithRoomSplitAGroupThatHadNone(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		s.splitOnAddedNodes()
		s.leaveFree(roomy)
		s.awaitRest()
	})
}

func TestHeirsStayOffDisksThatAreAboutToFill(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		founders := s.splitOnAddedNodes()
		time.Sleep(time.Minute)
		for _, m := range founders {
			m.disk.SetFree(nearlyFull)
		}
		time.Sleep(time.Minute)
		s.write(founders[0], 20)
		s.leaveFree(roomy)
		s.awaitRest()
	})
}

func TestASealedReplicaMakesNoHeirsInTheLastOfItsReserve(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		n1, n3 := s.machines[0], s.machines[2]
		s.write(n1, 50)
		sealed := n3.atFirstHeir(1, n3.killAtOnce)
		s.splitInto(2)
		<-sealed
		n3.disk.SetFree(200 << 20)
		n3.start()
		time.Sleep(5 * time.Second)
		if files := n3.disk.Files(dataDir + "/store/history/1"); len(files) > 0 {
			t.Errorf("it wrote %v", files)
		}
		s.write(n1, 5)
		n3.disk.SetFree(roomy)
		s.awaitGroups(2)
	})
}
