package sim

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
	"github.com/harbor-mutual/recant/recantpb"
)

// epochDraft is synced once for a freeze, once for its plan, and once when that has been followed.
const epochDraft, fencedDraft = "/data/epoch.new", "/fenced.new"

// atSync calls act before a sync: the one that is so many after the nth of a file.
func (m *machine) atSync(path string, nth, after int64, act func()) <-chan struct{} {
	var ofFile, since atomic.Int64
	struck := make(chan struct{})
	m.disk.Trap(func(op simdisk.Op) error {
		if op.Kind != simdisk.Sync {
			return nil
		}
		if op.Path == path {
			ofFile.Add(1)
		}
		if ofFile.Load() >= nth && since.Add(1) == after+1 {
			act()
			close(struck)
		}
		return nil
	})
	return struck
}

func tryVouch(via *machine) {
	reply, err := call(via, api.Vouch, &recantpb.VouchRequest{All: true, Reason: "a power cut"})
	via.world.logf("vouch: %v, %v", reply, err)
}

func (s *scenario) requireEpoch(number uint64) {
	s.t.Helper()
	for _, n := range mustCall(s.machines[0], api.Status, &recantpb.StatusRequest{}).Nodes {
		if n.Epoch != number || n.Frozen || n.Fenced != "" {
			s.t.Fatalf("epoch %d is due, and the status has %v", number, n)
		}
	}
}

// The survivors' logs differ, so one has to catch up with the other.
func (s *scenario) cutPowerWhileOneLags() (dead, ahead, behind *machine) {
	dead, ahead, behind = s.machines[2], s.machines[1], s.machines[0]
	behind.losePower(0)
	s.await(func() error { _, err := s.tryWrite(ahead); return err })
	s.write(ahead, 12)
	cutPower(dead, ahead)
	s.startForVouch(ahead, behind)
	return dead, ahead, behind
}

func TestARecoveryOutlastsACrashAtAnySync(t *testing.T) {
	slow.Test(t)
	for after := range int64(36) {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			for _, reboots := range []bool{false, true} {
				runScenario(t, withGroups(oneGroup(3), 3, 2), func(s *scenario) {
					dead, victim, via := s.cutPowerWhileOneLags()
					end := victim.killAtOnce
					if reboots {
						end = func() { victim.losePower(50) }
					}
					struck := victim.atSync(epochDraft, 1, after, end)
					tryVouch(via)
					<-struck
					victim.start()
					time.Sleep(6 * time.Second)
					if slices.ContainsFunc(mustCall(via, api.Status, &recantpb.StatusRequest{}).Advice, asksForMoreThanAStart) {
						mustCall(via, api.Vouch, &recantpb.VouchRequest{All: true, Reason: "again"})
					}
					s.write(via, 4)
					s.requireAcked(victim)
					dead.start()
				})
			}
		})
	}
}

func TestAFrozenNodeTakesItsPlanFromAPeer(t *testing.T) {
	runScenario(t, withGroups(oneGroup(3), 3, 2), func(s *scenario) {
		dead, source, via := s.cutPowerWhileOneLags()
		source.atSync(epochDraft, 2, 0, source.killAtOnce)
		tryVouch(via)
		dead.start() // it has all the writes, and is fenced, so it must not take the source's place
		s.requireNoService(via, dead)
		source.start()
		s.awaitHealth()
		s.requireEpoch(1)
	})
}

// The copy has the nonce, and so follows the plan a second time. It has then forgotten what it acknowledged since.
func TestACopyOfAFrozenDiskDoesNotVote(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		lagging, copied, holder := s.cutPowerWhileOneLags()
		copied.atSync(epochDraft, 2, 0, copied.killAtOnce)
		tryVouch(holder)
		image := copied.disk.Snapshot()
		startAll(copied, lagging)
		s.awaitHealth()
		killSettled(lagging)
		s.await(func() error { _, err := s.tryWrite(holder); return err })
		holder.kill()
		copied.restore(image)
		lagging.start()
		s.requireNoService(copied, lagging)
		holder.start()
	})
}

func TestDataFromBeforeARecoveryIsFenced(t *testing.T) {
	slow.Test(t)
	for _, folders := range [][]string{{dataDir}, {logDir, "/data/store"}} {
		t.Run(strings.Join(folders, "+"), func(t *testing.T) {
			runScenario(t, oneGroup(3), func(s *scenario) {
				dead, via, old := s.cutPowerWhileOneLags()
				image := old.disk.Snapshot()
				s.recover(via)
				s.write(via, 5)
				killSettled(old)
				current := old.disk.Snapshot()
				putBack := func(image simdisk.Image) {
					old.kill()
					old.wait()
					for _, folder := range folders {
						old.disk.RestoreFolder(image, folder)
					}
					old.start()
				}
				putBack(image)
				s.requireNoService(old, via)
				if advice := s.adviceOf(via); !strings.Contains(advice, old.name+" is fenced") {
					t.Fatalf("the advice is %q", advice)
				}
				putBack(current)
				time.Sleep(5 * time.Second)
				if plan := s.recover(via); plan.Loses { // the old data has taken its mark
					t.Errorf("with the right data back, the plan is %v", plan)
				}
				dead.start()
				s.awaitHealth()
				old.stop()
				old.acceptLoss() // the stamps would refuse those volumes by now
				putBack(image)
				s.awaitHealth()
				s.requireEpoch(2)
			})
		})
	}
}

// loseATail leaves a write in the log of a leader that is then down for a recovery.
func (s *scenario) loseATail() (leader *machine, key string) {
	leader, others := s.roles()
	time.Sleep(time.Second)
	cutPower(others...)
	key, _ = s.tryWrite(leader) // it has no majority
	leader.kill()
	s.startForVouch(others...)
	s.recover(others[0])
	s.write(others[0], 3)
	return leader, key
}

func TestAFencedNodeSalvagesAndRefillsThroughAPowerCutAtAnySync(t *testing.T) {
	slow.Test(t)
	for after := range int64(30) {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			runScenario(t, oneGroup(3), func(s *scenario) {
				leader, key := s.loseATail()
				struck := leader.atSync(fencedDraft, 1, after, func() { leader.losePower(50) })
				leader.start()
				<-struck
				leader.start()
				s.awaitHealth()
				s.requireEpoch(1)
				if salvaged := leader.salvage(); !strings.Contains(salvaged, string(valueOf(key))) || strings.Count(salvaged, "\n") != 1 {
					t.Errorf("the salvage should have only %s, and is %q", key, salvaged)
				}
				if gaps := mustCall(leader, api.Audit, &recantpb.AuditRequest{}).Gaps; len(gaps) != 1 {
					t.Errorf("had the vouch been wrong, that write would be lost, and the gaps are %v", gaps)
				}
			})
		})
	}
}

// The holder crashes before it has logged that the write is committed.
func TestAWriteThatWasAcknowledgedJustBeforeACrashIsNotLostInSilence(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		holder, others := s.roles()
		putBack := s.copyDisks(others...)
		s.write(holder, 1)
		holder.losePower(0)
		lost := putBack()
		s.startForVouch(others...)
		s.recover(others[0])
		holder.start()
		s.awaitHealth()
		if s.requireSalvaged(holder, holder, lost) != 1 || !strings.Contains(s.adviceOf(others[0]), holder.name+" has salvaged") {
			t.Errorf("the advice is %q", s.adviceOf(others[0]))
		}
		holder.disk.Remove("/salvage")
		s.awaitAdvice("")
	})
}

func TestAnOrderFromJustBeforeACrashIsNamed(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		holder, others := s.roles()
		putBack := s.copyDisks(others...)
		mustCall(holder, api.Vouch, &recantpb.VouchRequest{Node: holder.name, Reason: "an order of one write"})
		holder.losePower(0)
		putBack()
		s.startForVouch(others...)
		s.recover(others[0])
		holder.start()
		s.await(func() error {
			if advice := s.adviceOf(others[0]); !strings.Contains(advice, `"_vouch/`+holder.name) {
				return fmt.Errorf("the advice is %q", advice)
			}
			return nil
		})
		giveUpHistoryOf(holder)
	})
}

func TestATailThatIsProvedUnacknowledgedLeavesNoGap(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		leader, others := s.roles()
		heal := s.isolate(leader)
		key, _ := s.tryWrite(leader) // it has no majority
		s.recover(others[0])
		heal()
		s.awaitHealth()
		if gaps := mustCall(leader, api.Audit, &recantpb.AuditRequest{}).Gaps; len(gaps) > 0 || !strings.Contains(leader.salvage(), string(valueOf(key))) {
			t.Errorf("the gaps are %v, and the salvage is %q", gaps, leader.salvage())
		}
	})
}

// Two nodes go back to snapshots of their machines, with marks that agree. Nothing tells them that they are old.
func TestANodeThatIsContradictedWithNoRecoveryIsFenced(t *testing.T) {
	slow.Test(t)
	for _, laterWrites := range []int{1, 300} { // it is sent entries, or offered a copy
		t.Run(fmt.Sprint(laterWrites), func(t *testing.T) {
			runScenario(t, oneGroup(3), func(s *scenario) {
				old, holder := s.machines[:2], s.machines[2]
				s.awaitHealth()
				common, left := len(s.acked), snapshotMachines(old...)
				startAll(old...)
				s.awaitHealth()
				s.write(holder, 10)
				killSettled(s.machines...)
				held := s.acked
				s.acked = held[:common:common]
				for range 4 { // elections, which take their terms past the holder's
					for i, m := range old {
						if m.kill(); left != nil {
							m.goBack(left[i])
						}
					}
					left = nil
					startAll(old...)
					s.await(func() error { _, err := s.tryWrite(old[0]); return err })
				}
				s.write(old[0], laterWrites)

				holder.start()
				s.awaitKept(holder)
				holder.kill()
				holder.start()
				s.requireNoService(holder)
				if lost := s.requireSalvaged(old[0], holder, held); lost != 10 {
					t.Fatalf("%d writes are lost", lost)
				}
				giveUpHistoryOf(holder)
			})
		})
	}
}

func TestAChangeOfLayoutFromJustBeforeACrashOutlastsARecovery(t *testing.T) {
	runScenario(t, withGroups(oneGroup(3), 4, 1), func(s *scenario) {
		name := s.awaitRest().Control.Leader
		leader, spare := s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return m.name == name })], s.machines[3]
		succeed(t, leader.ask(drain, spare))
		cutPower(s.machines...)
		s.startForVouch(s.except(leader)...)
		s.recover(spare)
		if n := mustCall(spare, api.Status, &recantpb.StatusRequest{}).Nodes[3]; n.State != "drained" {
			t.Errorf("the drain was acknowledged, and the status has %v", n)
		}
		leader.start()
	})
}
