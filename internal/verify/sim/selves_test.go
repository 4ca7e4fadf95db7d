package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// keepOnlyIdentity kills a node, and deletes its data and its layout.
func (m *machine) keepOnlyIdentity() {
	m.lose(dataDir)
	m.disk.Remove("/layout")
}

// The holder of the writes stays doubtful, as it cannot reach enough of the others. But it runs, and answers the old disk.
func TestARepeatedVouchKeepsWhatARunningNodeHolds(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(5), func(s *scenario) {
		leader, others := s.roles()
		old, holder, behind := others[0], others[1], others[2:]
		image := old.disk.Snapshot()
		for _, m := range behind {
			m.kill()
		}
		s.write(leader, 10)
		leader.kill()
		old.swapDisk(image)
		holder.losePower(0)
		heal := s.cut(set(holder), behind[:1])
		for _, m := range others {
			m.start()
		}
		old.awaitState("doubtful", leader)
		s.vouchFor(old, old)
		time.Sleep(3 * time.Second)
		if reply, err := call(old, recantpb.RecantClient.Vouch, &recantpb.VouchRequest{Node: old.name, Reason: "again"}); err != nil || reply.Shards > 0 {
			t.Errorf("the second vouch gave %v, %v", reply, err)
		}
		s.requireAcked(old)
		heal()
		s.await(func() error { _, err := s.tryWrite(old); return err })
		s.requireAcked(old)
		leader.start()
	})
}

// The first was down when it was removed, and the others have only their identities. They know only each other.
func TestRemovedNodesDoNotFoundTheShardsAgain(t *testing.T) {
	slow.Test(t)
	for name, c := range map[string]struct{ rebooted, cutOff bool }{
		"rebooted and cut off": {true, true},
		"cut off":              {cutOff: true},
		"in reach":             {},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, oneGroup(3), func(s *scenario) {
				founders := s.machines
				s.awaitHealth()
				time.Sleep(time.Second)
				if founders[0].kill(); c.rebooted {
					founders[0].losePower(0)
				}
				s.machines = founders[1:]
				s.await(func() error { _, err := s.tryWrite(founders[1]); return err })
				s.machines = set(s.grow(4, ""), s.grow(5, ""), s.grow(6, ""))
				for _, m := range founders {
					s.change(remove, m)
				}
				for _, m := range founders[1:] {
					m.requireExit(nil)
					m.keepOnlyIdentity()
				}
				heal := func() {}
				if c.cutOff {
					heal = s.cut(founders, s.machines)
				}
				for _, m := range founders {
					m.start()
				}
				for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(pollEvery) {
					_, _ = s.tryWrite(founders[0]) // the cluster must have any that is acknowledged
				}
				heal()
				for _, m := range founders {
					m.requireExit(nil)
				}
			})
		})
	}
}

func TestASoleReplicaFromAnOldFolderServesNoShardThatHasMoved(t *testing.T) {
	for name, away := range map[string]time.Duration{"soon": time.Second, "once it counts as dead": 10 * time.Second} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, oneGroup(1), func(s *scenario) {
				old := s.machines[0]
				s.replaceAfter(5)
				time.Sleep(time.Second)
				image := old.disk.Snapshot()
				s.machines = set(s.grow(2, ""), old)
				s.change(drain, old)
				s.write(old, 3)
				old.swapDisk(image)
				old.losePower(100) // or its mark would give it away
				time.Sleep(away)
				old.start()
				s.await(func() error { _, err := s.tryWrite(old); return err })
				s.requireAcked(old)
			})
		})
	}
}

func (s *scenario) replaceAllButFirst() (first *machine) {
	first = s.machines[0]
	for i, m := range s.except(first) {
		s.grow(4+i, "")
		s.change(remove, m)
		m.requireExit(nil)
		s.machines = s.except(m)
	}
	s.awaitRest()
	return first
}

func TestAReplacedDiskRefillsThoughItsNodeKnowsNoMember(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		last := s.replaceAllButFirst()
		last.keepOnlyIdentity()
		last.start()
		s.await(func() error {
			if r := s.machines[1].replicaOf(last); r.State != "follower" && r.State != "leader" {
				return fmt.Errorf("%s is %v", last, r)
			}
			return nil
		})
	})
}

// Each has a log, and answers the others at once. The cluster must get to them before they elect a leader.
func TestOldFoldersOfRemovedNodesServeNothing(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		founders, images := s.moveAway()
		heal := s.cut(founders, s.machines)
		for _, m := range founders {
			m.restoreAndReboot(images[m])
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

// To the node this is a plain reboot of a cluster of one, and nobody can tell it otherwise.
func TestAnOldFolderThatIsCutOffServesOnlyUntilAMemberReachesIt(t *testing.T) {
	runScenario(t, oneGroup(1), func(s *scenario) {
		old := s.machines[0]
		time.Sleep(time.Second)
		image := old.disk.Snapshot()
		s.machines = set(s.grow(2, ""))
		s.change(drain, old)
		s.write(old, 1)
		heal := s.cut(set(old), s.machines)
		old.restoreAndReboot(image)
		time.Sleep(10 * time.Second)
		if s.missingVia(old, s.acked) == nil {
			t.Error("the old folder has a write that came after it")
		}
		heal()
		time.Sleep(10 * time.Second)
		s.requireAcked(old)
		old.kill()
		old.wait()
	})
}
