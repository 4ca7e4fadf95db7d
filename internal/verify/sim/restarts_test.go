package sim

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
	"github.com/harbor-mutual/recant/recantpb"
)

// The leader's heartbeats name a commit index beyond the old disk's log, which Raft takes for corruption.
func TestHeartbeatToAnOldDisk(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		leader, others := s.roles()
		old, third := others[0], others[1]
		image := old.disk.Snapshot()
		s.write(leader, 10)
		term := leader.replicaOf(leader).Term

		heal := s.cut(set(old), set(third))
		old.restore(image)
		old.awaitState("doubtful", third)
		s.write(leader, 10)
		time.Sleep(5 * time.Second)
		old.awaitState("doubtful", third)

		heal()
		old.awaitState("follower")
		if now := old.replicaOf(old).Term; now <= term {
			t.Errorf("it rejoined in term %d, in which the leader still counts its old acknowledgements", now)
		}
	})
}

// The old disk holds entries that were later overwritten, at indexes that the leader has committed.
func TestHeartbeatToAnOldDiskWithADivergentTail(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		old, others := s.roles()
		heal := s.isolate(old)
		abandoned, err := s.tryWrite(old)
		if recantpb.CodeOf(err) != recantpb.Code_CODE_OUTCOME_UNKNOWN {
			t.Fatalf("a write to a leader with no majority gave %v", err)
		}
		image := old.disk.Snapshot()
		s.write(others[0], 1)
		heal()
		s.awaitHealth()

		old.restore(image)
		s.awaitHealth()
		reply, err := call(old, recantpb.RecantClient.Read, &recantpb.ReadRequest{Keys: []string{abandoned}})
		if err != nil || reply.Records[0].Version != 0 {
			t.Errorf("reading the abandoned write gave %v, %v", reply, err)
		}
	})
}

// forget leaves some writes on the dead leader alone: the other replica that had them is now on an old disk.
// The third replica's log is the longer of the two that are left, or with oldIsAhead, the shorter.
func (s *scenario) forget(oldIsAhead bool) (leader, old, third *machine) {
	leader, others := s.roles()
	old, third = others[0], others[1]
	image := old.disk.Snapshot()
	s.write(leader, 2)
	s.awaitHealth()
	third.kill()
	if s.write(leader, 2); oldIsAhead {
		image = old.disk.Snapshot()
	}
	s.write(leader, 2)
	leader.kill()
	old.restore(image)
	third.start()
	return leader, old, third
}

func TestADoubtfulReplicaDoesNotVote(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		leader, old, third := s.forget(false)
		old.awaitState("doubtful", leader)
		term := third.replicaOf(third).Term
		s.requireNoService(old, third)
		// A winner that cannot commit shows as no leader, and loses writes only if it is in office when the last one returns.
		if now := third.replicaOf(third).Term; now != term {
			t.Fatalf("%s was granted a vote, and went from term %d to %d", third, term, now)
		}
		leader.start()
	})
}

func TestADoubtfulReplicaDoesNotCampaign(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		leader, old, third := s.forget(true)
		s.requireNoService(old, third)
		leader.start()
	})
}

// After the first start the mark matches the old disk, so only the log can remember the doubt.
func TestDoubtOutlastsARestart(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		leader, old, third := s.forget(true)
		old.awaitState("doubtful", leader)
		old.kill()
		old.start()
		s.requireNoService(old, third)
		old.awaitState("doubtful", leader)
		leader.start()
	})
}

// The old disk hears from everyone, but the only holder of the writes dies before it has caught up.
func TestAReplicaBelowItsFloorHelpsNobodyToLead(t *testing.T) {
	slow.Test(t)
	for name, oldIsAhead := range map[string]bool{"voting": false, "campaigning": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, oneGroup(3), func(s *scenario) {
				leader, old, third := s.forget(oldIsAhead)
				third.kill()
				old.kill()
				old.start()
				leader.start()
				old.awaitState("doubtful", third)
				leader.kill()
				third.start()
				old.awaitState("catching_up")
				s.requireNoService(old, third)

				old.kill()
				old.start()
				s.requireNoService(old, third)
				leader.start()
			})
		})
	}
}

// A third acknowledgement comes after the sender of another has forgotten it. The old disk has heard from three
// of the five, none of whom had the write, and may vote it away. So the leader must not count the forgotten one.
func TestAnAcknowledgementFromJustBeforeTheRestore(t *testing.T) {
	runScenario(t, oneGroup(5), func(s *scenario) {
		leader, others := s.roles()
		old, late, rest := others[0], others[1], others[2:]
		image := old.disk.Snapshot()
		healLate, healRest := s.cut(set(leader), set(late)), s.cut(set(leader), rest)
		written := make(chan error)
		go func() { _, err := s.tryWrite(leader); written <- err }()
		time.Sleep(20 * time.Millisecond)

		healOld := s.cut(set(leader), set(old))
		old.restore(image)
		time.Sleep(350 * time.Millisecond)
		healSides := s.cut(set(late), set(old, rest[0], rest[1]))
		healLate()
		if err := <-written; recantpb.CodeOf(err) != recantpb.Code_CODE_OUTCOME_UNKNOWN {
			t.Fatalf("only two replicas hold the write, and it gave %v", err)
		}
		s.await(func() error { _, err := s.tryWrite(old); return err })
		s.requireAcked(old)
		healSides()
		healOld()
		healRest()
	})
}

// A candidate wins on a vote that its giver has since forgotten. If that one voted again, the term would have two leaders.
func TestAVoteFromJustBeforeTheRestore(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(5), func(s *scenario) {
		first, others := s.roles()
		time.Sleep(time.Second) // each has logged what is committed
		images := map[*machine]simdisk.Image{}
		campaigning, found := make(chan *machine, 1), new(atomic.Bool)
		for _, m := range others {
			images[m] = m.disk.Snapshot()
			m.disk.Trap(func(op simdisk.Op) error { // the first to log anything is a candidate, with its new term
				if op.OnLog() && !found.Swap(true) {
					campaigning <- m
				}
				return nil
			})
		}
		first.kill()
		candidate := <-campaigning
		voters := s.except(first, candidate)
		old, late, rival := voters[0], voters[1], voters[2]
		healLate, healRival := s.cut(set(candidate), set(late)), s.cut(set(candidate, late), set(rival, first))
		time.Sleep(20 * time.Millisecond)

		healOld := s.cut(set(candidate, late), set(old))
		old.restore(images[old])
		first.start()
		healLate()
		time.Sleep(50 * time.Millisecond)
		s.requireNoService(old, rival, first)
		old.awaitState("doubtful", candidate, late)
		if won, lost := late.replicaOf(candidate).Term, rival.replicaOf(rival).Term; won != lost+1 {
			t.Errorf("the candidate's term is %d and its rival's %d, so the vote was not cast as planned", won, lost)
		}
		healOld()
		healRival()
	})
}

// Each old disk learns of the write from its one holder, who never has a majority to pass it on. Or the second learns of it from the first.
func TestTwoOldDisks(t *testing.T) {
	slow.Test(t)
	for name, told := range map[string]int{"both hear the holder": 2, "one hears the other": 1} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, oneGroup(5), func(s *scenario) {
				leader, others := s.roles()
				old, behind := others[:2], others[2:]
				images := []simdisk.Image{old[0].disk.Snapshot(), old[1].disk.Snapshot()}
				behind[0].kill()
				behind[1].kill()
				s.write(leader, 3)
				leader.kill()
				for i := range old {
					old[i].restore(images[i])
					behind[i].start()
				}
				s.requireNoService(others...)

				healOld := s.cut(old[:1], old[1:])
				for _, m := range old[:told] {
					m.awaitState("doubtful", leader)
					heal := s.cut(set(leader), s.except(leader, m))
					leader.start()
					m.awaitState("catching_up")
					leader.kill()
					heal()
				}
				healOld()
				old[1].awaitState("catching_up")
				s.requireNoService(others...)
				leader.start()
			})
		})
	}
}

func TestARestartedProcessTakesPartAtOnce(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		dead, others := s.roles()
		dead.kill()
		for _, m := range others {
			s.write(m, 3)
			m.kill()
			m.start()
			s.await(func() error { _, err := get(m, "policy/1"); return err })
		}
		s.requireAcked(others[0])
		dead.start()
	})
}

func TestARebootedNodeWaitsForADeadOneUntilItIsVouchedFor(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		dead, others := s.roles()
		rebooted, third := others[0], others[1]
		dead.kill()
		s.write(third, 3)
		rebooted.losePower(0)
		rebooted.start()
		s.requireNoService(rebooted, third)
		status, err := third.status()
		if err != nil || status.ShardsAvailable != 0 {
			t.Fatalf("the status should show no shard available: %v, %v", status, err)
		}
		if r := third.replicaOf(rebooted); r.State != "doubtful" || strings.Join(r.WaitingFor, " ") != dead.name {
			t.Fatalf("the status should say that %s waits for %s: %v", rebooted, dead, r)
		}

		const reason = "only the power failed"
		reply, err := call(third, recantpb.RecantClient.Vouch, &recantpb.VouchRequest{Node: rebooted.name, Reason: reason})
		if err != nil || reply.Shards != s.layout.Shards || !strings.Contains(reply.Risk, "lost") {
			t.Fatalf("vouching gave %v, %v", reply, err)
		}
		s.write(third, 3)
		s.requireAcked(rebooted)
		audit, err := call(third, recantpb.RecantClient.Audit, &recantpb.AuditRequest{Prefix: "_vouch/"})
		if err != nil || len(audit.Changes) != 1 || audit.Changes[0].Actor != "admin" || audit.Changes[0].Reason != reason {
			t.Errorf("the vouch should be on record: %v, %v", audit, err)
		}
		dead.start()
	})
}

// The rebooted replica was told of an entry that has now gone with its only holder's disk. If its own disk
// is an older copy, the two have acknowledged that.
func TestAFloorThatNoDiskHoldsWaitsForAVouch(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		leader, others := s.roles()
		rebooted, third := others[0], others[1]
		rebooted.losePower(0)
		third.kill()
		if _, err := s.tryWrite(leader); recantpb.CodeOf(err) != recantpb.Code_CODE_OUTCOME_UNKNOWN {
			t.Fatalf("a write to a leader with no majority gave %v", err)
		}
		rebooted.start()
		rebooted.awaitState("doubtful", third)
		leader.lose(dataDir)
		third.start()
		s.requireNoService(others...)
		rebooted.awaitState("catching_up")
		leader.start()
		s.vouchBesideALostDisk(third)
	})
}

func TestEveryMachineLosesPowerAtOnce(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		for _, m := range s.machines {
			m.disk.SetSyncTime(40 * time.Millisecond)
		}
		s.write(s.machines[0], 5)
		for _, m := range s.machines {
			m.losePower(0)
		}
		for _, m := range s.machines {
			m.start()
		}
	})
}

func TestEachDiskIsEmptiedInTurn(t *testing.T) {
	sh := oneGroup(3)
	sh.groups = 3
	runScenario(t, sh, func(s *scenario) {
		for _, m := range s.machines {
			s.write(m, 60)
			m.lose(dataDir)
			m.start()
			s.awaitHealth()
		}
	})
}

func TestAnEmptiedNodeRejoinsWhileWritesGoOn(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		leader, others := s.roles()
		s.write(leader, 100)
		others[0].lose(dataDir)
		others[0].start()
		for end := time.Now().Add(2 * time.Second); time.Now().Before(end); {
			_, _ = s.tryWrite(leader) // its return deposes the leader, perhaps in the middle of a write
		}
		if r := leader.replicaOf(others[0]); r.State != "follower" {
			t.Errorf("it is still %v", r)
		}
		for _, group := range []string{"shards 0-63", "the control group"} {
			if copies := strings.Count(s.diary.String(), fmt.Sprintf(`"fetched a copy" node=%s shards=%q`, others[0], group)); copies != 1 {
				t.Errorf("it fetched %d copies of %s", copies, group)
			}
		}
		if copies := strings.Count(s.diary.String(), "fetched a copy"); copies != 2 {
			t.Errorf("%d copies were fetched in all", copies)
		}
	})
}

func TestEmptiedDisksAreNotANewCluster(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		s.awaitHealth()
		backup := s.machines[0].disk.Snapshot()
		for _, m := range s.machines {
			m.lose(dataDir)
		}
		for _, m := range s.machines {
			m.start()
		}
		s.requireNoService(s.machines...)
		for _, m := range s.machines {
			if reply, _ := call(m, recantpb.RecantClient.Vouch, &recantpb.VouchRequest{Node: m.name, Reason: "try"}); reply.GetShards() != 0 {
				t.Errorf("vouching for an empty disk gave %v", reply)
			}
		}
		s.requireNoService(s.machines...)
		s.machines[0].restore(backup)
		s.requireNoService(s.machines...) // the only disk that is left may be old
		s.acceptLostMajority(s.machines[1])
	})
}
