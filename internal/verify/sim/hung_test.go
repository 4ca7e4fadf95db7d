package sim

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestCopiesFromADiskThatHangsGoToAnotherSource(t *testing.T) {
	slow.Test(t)
	sh := withGroups(oneGroup(3), 3, 6)
	sh.openSegments = 1000 // to close one would wait for a read of it, on a mutex, which stops the simulated time
	runScenario(t, sh, func(s *scenario) {
		hung, sound, emptied := s.machines[0], s.machines[1], s.machines[2]
		s.write(sound, 200)
		emptied.lose(dataDir)
		time.Sleep(time.Minute) // for a checkpoint, after which a copy is read from the files
		release := hung.disk.HangReads()
		defer release()
		emptied.start()
		time.Sleep(time.Minute)
		if status, err := sound.status(); err != nil || slices.ContainsFunc(status.Groups, func(g *recantpb.GroupStatus) bool { return !isWhole(g) }) {
			t.Errorf("the groups are %v, %v", status.GetGroups(), err)
		}
	})
}

func TestANodeWhoseDiskHangsIsReplaced(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(3), 5, 10), func(s *scenario) {
		s.replaceAfter(5)
		first, leaving, hung := s.machines[0], s.machines[2], s.machines[3]
		hung.disk.SetSyncTime(4 * time.Minute)
		s.await(func() error { return first.ask(drain, leaving) })
		s.awaitDeath(hung, first)
		s.change(drain, leaving)
		s.await(func() error {
			status, err := first.status()
			for _, g := range status.GetGroups() {
				if !isWhole(g) {
					return fmt.Errorf("a group is not whole: %v", g)
				}
			}
			return err
		})
		hung.kill()
		hung.disk.SetSyncTime(s.syncTime)
		hung.start()
		s.awaitRest()
	})
}

// The log's volume stays sound.
func TestANodeWhoseStoreCannotWriteIsReplaced(t *testing.T) {
	runScenario(t, withGroups(oneGroup(3), 4, 1), func(s *scenario) {
		s.replaceAfter(5)
		first, hung := s.machines[0], s.machines[s.layout.Wanted(0)[2]-1]
		begun := hung.disk.HangWrites(path.Dir(historyDir))
		s.write(first, 3)
		select {
		case <-begun:
		case <-time.After(5 * time.Minute):
			s.t.Fatal("the store wrote nothing")
		}
		s.awaitDeath(hung, first)
		status, err := first.status()
		if err != nil || slices.ContainsFunc(status.Nodes, func(n *recantpb.NodeStatus) bool { return n.Up == (n.Name == hung.name) }) {
			t.Errorf("the nodes are %v, %v", status.GetNodes(), err)
		}
		// To drop its replica it would wait for a hung checkpoint, on a mutex, which stops the simulated time.
		hung.kill()
		hung.start()
		s.awaitRest()
	})
}

func TestALeaderWhoseStoreCannotWriteHandsOver(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		hung, others := s.roles()
		thawed := make(chan struct{})
		defer close(thawed)
		hung.disk.Trap(func(op simdisk.Op) error {
			if op.Kind == simdisk.Sync && path.Ext(op.Path) == ".probe" {
				<-thawed
			}
			return nil
		})
		for round := range 4 { // it still leads in the first, and could have asked for its group back by the last
			time.Sleep(8 * time.Second)
			status, err := others[0].status()
			if err != nil || slices.ContainsFunc(status.Groups, func(g *recantpb.GroupStatus) bool { return g.Leader == "" || round > 0 && g.Leader == hung.name }) {
				t.Errorf("in round %d, the groups are %v, %v", round, status.GetGroups(), err)
			}
			s.write(others[0], 3)
		}
	})
}

// The leader still answers pings, so the caller's node does not take it for lost.
func TestAWriteStuckInAFormerLeaderIsGivenUp(t *testing.T) {
	slow.Test(t)
	for name, c := range map[string]struct{ keyed, direct bool }{
		"through another node":    {keyed: true},
		"sent to that leader":     {keyed: true, direct: true},
		"with no idempotency key": {},
	} {
		t.Run(name, func(t *testing.T) { writeUntilALeaderIsStuck(t, c.keyed, c.direct) })
	}
}

// writeUntilALeaderIsStuck creates records, so a write that was judged twice would be refused.
func writeUntilALeaderIsStuck(t *testing.T, keyed, direct bool) {
	sh := oneGroup(3)
	sh.segmentBytes, sh.logFileBytes, sh.keptLogBytes = 8<<20, 8<<20, 0
	sh.settleTime = -1 // the live state would wait for the hung write, on a mutex, which stops the simulated time
	runScenario(t, sh, func(s *scenario) {
		hung, others := s.roles()
		via := others[0]
		if direct {
			via = hung
		}
		thawed := make(chan struct{})
		defer close(thawed)
		hung.disk.Trap(func(op simdisk.Op) error {
			if strings.Contains(op.Path, historyDir) {
				<-thawed
			}
			return nil
		})
		noise := make([]byte, 512<<10) // which does not compress
		_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
		value := fmt.Appendf(nil, `{"note":%q}`, base64.StdEncoding.EncodeToString(noise))
		for i, inDoubt := 0, false; i < 80; i++ { // the store's buffers hold 32 MiB
			key, began := fmt.Sprint("large/", i), time.Now()
			write := &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: key, Value: value}
			if keyed {
				write.IdempotencyKey = []byte(key)
			}
			reply, err := call(via, recantpb.RecantClient.Write, &recantpb.WriteRequest{Writes: []*recantpb.Write{write}})
			if took := time.Since(began); err != nil || took > callPatience*3/4 {
				s.t.Fatalf("write %d waited for %v: %v", i, took, err)
			}
			switch e := reply.Results[0].Error; {
			case e.GetCode() == recantpb.Code_CODE_OUTCOME_UNKNOWN && !keyed && !inDoubt:
				inDoubt = true
			case e != nil:
				s.t.Fatalf("write %d failed: %v", i, e)
			}
		}
		if status, err := others[0].status(); err != nil || status.Groups[0].Leader == "" || status.Groups[0].Leader == hung.name {
			s.t.Fatalf("no other node has taken the group: %v, %v", status.GetGroups(), err)
		}
		if _, err := get(via, "large/79"); err != nil {
			s.t.Errorf("a read through %s failed: %v", via, err)
		}
	})
}

// Each probe takes longer than makes a node count as down, and the node is heard between them.
func TestANodeWhoseStoreIsOnlySlowKeepsItsPlace(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(3), 4, 4), func(s *scenario) {
		s.replaceAfter(10)
		s.awaitRest()
		first, slow := s.machines[0], s.machines[1]
		places := func() (layout, elections uint64) {
			status, err := first.status()
			if err != nil {
				s.t.Fatal(err)
			}
			for _, n := range status.Nodes {
				elections += n.Elections
			}
			return status.LayoutVersion, elections
		}
		layout, elections := places()
		var probes atomic.Int64
		slow.disk.Trap(func(op simdisk.Op) error {
			if op.Kind == simdisk.Sync && path.Ext(op.Path) == ".probe" {
				probes.Add(1)
				time.Sleep(9 * time.Second)
			}
			return nil
		})
		for range 40 {
			s.write(first, 1)
			time.Sleep(time.Second)
		}
		slow.disk.Trap(nil)
		if l, e := places(); l != layout || e != elections || probes.Load() < 3 {
			t.Errorf("after %d slow syncs, layout %d has become %d, and %d elections %d", probes.Load(), layout, l, elections, e)
		}
		time.Sleep(9 * time.Second)
	})
}

func TestAGroupWithOneReplicaDownAndOneFullRefusesWrites(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		leader, others := s.roles()
		others[0].kill()
		others[1].disk.SetFree(1 << 20)
		time.Sleep(2 * time.Second)
		if _, err := s.tryWrite(leader); recantpb.CodeOf(err) != recantpb.Code_CODE_UNAVAILABLE || !strings.Contains(err.Error(), "nearly full") {
			t.Errorf("a write gave %v", err)
		}
		s.requireAcked(leader)
		others[0].start()
		s.await(func() error { _, err := s.tryWrite(leader); return err })
		others[1].disk.SetFree(roomy)
		time.Sleep(time.Second)
	})
}

// A node returns after its replica has been rebuilt, and reaches only one holder, whose disk has just been replaced.
func TestAReplicaIsNotDroppedForOneThatIsHealing(t *testing.T) {
	slow.Test(t)
	sh := withGroups(oneGroup(3), 4, 1)
	sh.segmentBytes = 8 << 10
	runScenario(t, sh, func(s *scenario) {
		s.replaceAfter(5)
		s.write(s.machines[0], 250)
		away := s.machines[s.layout.Wanted(0)[2]-1]
		time.Sleep(time.Second)
		away.kill()
		s.machines = s.except(away)
		s.awaitDeath(away, s.machines[0])
		s.awaitRest()
		healing, whole := s.machines[2], s.machines[:2]
		release := healing.replaceDisk()
		heal := s.cut(set(away), whole)
		away.start()
		if time.Sleep(10 * time.Second); len(away.disk.Files(historyDir+"/0")) == 0 {
			t.Error("it deleted its history on the word of a replica that has none")
		}
		heal()
		release()
		away.stop()
		time.Sleep(10 * time.Second)
	})
}
