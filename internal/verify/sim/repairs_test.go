package sim

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/peer"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
	"github.com/harbor-mutual/recant/internal/verify/sim/simnet"
	"github.com/harbor-mutual/recant/recantpb"
)

func (w *world) throughFirewall(stack *simnet.Stack) peer.DialFunc {
	return func(ctx context.Context, address string) (net.Conn, error) {
		if _, closed := w.closedPorts.Load(address); closed {
			return nil, syscall.ECONNREFUSED
		}
		return stack.Dial(ctx, address)
	}
}

func (s *scenario) awaitDeath(m, via *machine) {
	s.t.Helper()
	s.await(func() error {
		progress, err := call(via, recantpb.RecantClient.GetNode, &recantpb.GetNodeRequest{Node: m.name})
		if !progress.GetDead() {
			return errors.Join(fmt.Errorf("%s is %v", m, progress), err)
		}
		return nil
	})
}

func TestANodeThatNoPeerCanCallIsReplaced(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(3), 4, 8), func(s *scenario) {
		s.replaceAfter(5)
		closed := s.machines[3]
		s.closedPorts.Store(string(closed.host)+":3", nil)
		for _, m := range s.except(closed) {
			s.network.Reset(m.host, closed.host)
		}
		s.awaitDeath(closed, s.machines[0])
		s.awaitRest()
		s.closedPorts.Clear()
		time.Sleep(2 * time.Second)
		s.awaitRest()
	})
}

func TestANewNodeTakesTheAddressOfADeadOne(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		s.replaceAfter(5)
		lost := s.machines[1]
		s.destroy(lost)
		s.awaitDeath(lost, s.machines[0])
		heir := s.blankMachine(2)
		heir.name = "n4"
		if err := heir.join(answer(s, api.CreateJoinToken, &recantpb.CreateJoinTokenRequest{}), ""); err != nil {
			t.Fatal(err)
		}
		s.machines = append(s.machines, heir)
		heir.start()
		s.change(remove, lost)
		s.awaitRest()
	})
}

func TestANodeWithEveryShardServesWithoutItsPeer(t *testing.T) {
	runScenario(t, oneGroup(1), func(s *scenario) {
		m, empty := s.machines[0], s.grow(2, "")
		s.change(drain, empty)
		empty.stop()
		m.stop()
		m.start()
		s.await(func() error { _, err := s.tryWrite(m); return err })
		empty.start()
		time.Sleep(2 * time.Second)
	})
}

func TestFullDisksLetNodesJoinAndTakeOver(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(3), 3, 12), func(s *scenario) {
		founders := s.machines
		for _, m := range founders {
			m.disk.SetFree(nearlyFull)
		}
		time.Sleep(time.Second)
		s.machines = append(set(s.grow(4, ""), s.grow(5, ""), s.grow(6, "")), founders...)
		for _, m := range founders {
			s.change(drain, m)
		}
		s.write(s.machines[0], 20)
		for _, m := range founders {
			m.disk.SetFree(roomy)
		}
	})
}

// With half of the reserve gone as well, nothing can be recorded. A token from before is still good.
func TestSpentDisksLetANodeJoinAndTakeOver(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(3), 3, 6), func(s *scenario) {
		token, founders := answer(s, api.CreateJoinToken, &recantpb.CreateJoinTokenRequest{}), s.machines
		s.awaitHealth()
		for _, m := range founders {
			m.disk.SetFree(quiteFull)
		}
		time.Sleep(time.Second)
		m := s.blankMachine(4)
		if err := m.join(token, ""); err != nil {
			t.Fatal(err)
		}
		s.machines = append(s.machines, m)
		m.start()
		if n := s.awaitRest().Nodes[3]; n.ShardsHeld == 0 {
			t.Errorf("the new node is %v", n)
		}
		for _, m := range founders {
			m.disk.SetFree(roomy)
		}
		time.Sleep(time.Second)
	})
}

func TestAMoveToADiskThatFillsIsCalledOff(t *testing.T) {
	runScenario(t, withGroups(oneGroup(3), 3, 6), func(s *scenario) {
		small := s.blankMachine(4)
		if err := small.join(answer(s, api.CreateJoinToken, &recantpb.CreateJoinTokenRequest{}), ""); err != nil {
			t.Fatal(err)
		}
		filled := make(chan struct{}, 1)
		small.disk.Trap(func(op simdisk.Op) error {
			if strings.HasPrefix(op.Path, historyDir+"/") {
				wait.Nudge(filled)
			}
			return nil
		})
		small.disk.SetSyncTime(200 * time.Millisecond)
		s.machines = append(s.machines, small)
		small.start()
		<-filled
		small.disk.SetFree(nearlyFull)
		s.awaitRest()
		small.disk.SetSyncTime(s.syncTime)
	})
}

// The links are slow, so that copies that began together would end together.
func TestAnEmptiedNodeFetchesTwoCopiesAtATime(t *testing.T) {
	const trip = 100 * time.Millisecond
	sh := withGroups(oneGroup(3), 3, 12)
	runScenario(t, sh, func(s *scenario) {
		m := s.machines[2]
		m.lose(dataDir)
		for _, source := range s.except(m) {
			defer s.network.Lengthen(m.host, source.host, trip)()
		}
		var ends []time.Time
		var copies atomic.Int32
		s.diary.watch(func(line string) {
			if strings.Contains(line, `"fetched a copy" node=n3 shards="shards`) {
				ends = append(ends, time.Now())
				copies.Add(1)
			}
		})
		m.start()
		s.await(func() error {
			if n := int(copies.Load()); n < sh.groups {
				return fmt.Errorf("it has fetched %d copies", n)
			}
			return nil
		})
		s.diary.watch(nil)
		for i := 2; i < len(ends); i++ {
			if took := ends[i].Sub(ends[i-2]); took < trip {
				t.Fatalf("three copies ended within %v", took)
			}
		}
	})
}

func TestARefusedChangeOfSettingsIsNotOnRecordAsInForce(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(3), 6, 12), func(s *scenario) {
		const key = "_cluster/settings"
		s.replaceAfter(600)
		var seats []*machine
		for _, id := range s.layout.Control {
			seats = append(seats, s.machines[id-1])
		}
		var down []*machine
		for _, m := range seats { // those outside the record's group first
			if slices.Contains(s.layout.Wanted(s.layout.GroupOf(key)), cluster.NodeID(slices.Index(s.machines, m)+1)) {
				down = append(down, m)
			} else {
				down = append(set(m), down...)
			}
		}
		down = down[:2]
		via := s.except(down...)[0]
		for _, m := range down {
			m.kill()
		}
		time.Sleep(5 * time.Second)
		if _, err := get(via, key); err != nil {
			t.Fatalf("the record's group should be up: %v", err)
		}
		if _, err := call(via, api.Configure, &recantpb.ConfigureRequest{ReplaceAfterS: 86400}); err == nil {
			t.Fatal("the change was made with no control group")
		}
		for _, m := range down {
			m.start()
		}
		s.awaitRest()
		inForce := fmt.Sprintf(`{"replace_after_s":%d,`, answer(s, api.Status, &recantpb.StatusRequest{}).Settings.ReplaceAfterS)
		if record, err := get(via, key); err != nil || !strings.HasPrefix(strings.Replace(string(record.Value), "}", ",", 1), inForce) {
			t.Errorf("the record is %v, %v, and should begin with %s", record, err, inForce)
		}
	})
}

// The control group's leader sends the record of a drain, which is held up until its successor has recorded the undrain.
func TestADeposedLeadersLateRecordOfANodeChangesNothing(t *testing.T) {
	runScenario(t, withGroups(oneGroup(3), 6, 12), func(s *scenario) {
		deposed := s.machines[s.layout.Control[0]-1]
		keyOf := func(m *machine) string { return "_cluster/node/" + m.name }
		holdersOf := func(m *machine) []cluster.NodeID { return s.layout.Wanted(s.layout.GroupOf(keyOf(m))) }
		subject := s.machines[slices.IndexFunc(s.machines, func(m *machine) bool {
			return m != deposed && !slices.Contains(s.layout.Control, holdersOf(m)[0])
		})]
		via, recorder := s.machines[s.layout.Control[1]-1], s.machines[holdersOf(subject)[0]-1]
		s.awaitRest()
		if _, err := get(deposed, keyOf(subject)); err != nil { // it opens the connection
			t.Fatal(err)
		}
		heal := s.cutOneWay(set(deposed), set(recorder))
		for _, action := range []recantpb.NodeAction{drain, undrain} {
			if err := via.ask(action, subject); err != nil {
				t.Fatal(err)
			}
		}
		deposed.losePower(0)
		isActive := func() error {
			if record, err := get(via, keyOf(subject)); !strings.Contains(string(record.GetValue()), `"state":"active"`) {
				return errors.Join(fmt.Errorf("the record is %v", record), err)
			}
			return nil
		}
		s.await(isActive)
		heal()
		time.Sleep(time.Second)
		if err := isActive(); err != nil {
			t.Error(err)
		}
		deposed.start()
		s.awaitRest()
	})
}

func TestFullDisksDrainToAnArchive(t *testing.T) {
	runScenario(t, archiveShape(), func(s *scenario) {
		s.write(s.machines[0], 300)
		before := s.machines[0].segments()
		for _, m := range s.machines {
			m.disk.SetFree(nearlyFull)
		}
		time.Sleep(time.Second)
		s.useArchive(time.Second)
		s.awaitEviction(before/2, s.machines...)
		for _, m := range s.machines {
			m.disk.SetFree(roomy)
		}
		time.Sleep(time.Second)
	})
}
