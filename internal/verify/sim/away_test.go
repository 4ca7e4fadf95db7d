package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// leaveDown has a machine lose power, and the others go on for a minute.
func (s *scenario) leaveDown(m *machine) (rest []*machine) {
	s.awaitHealth()
	m.losePower(0)
	time.Sleep(time.Minute)
	rest = s.except(m)
	s.write(rest[0], 10)
	return rest
}

// requireServiceWithin requires that so soon every group has a leader, writes and reads work, and the layout can change.
func (s *scenario) requireServiceWithin(limit time.Duration, via *machine) {
	s.t.Helper()
	began := time.Now()
	s.await(func() error {
		status, err := via.status()
		if err == nil && (status.ShardsAvailable < status.Shards || status.Control.Leader == "") {
			err = fmt.Errorf("some group has no leader: %v", status)
		}
		return err
	})
	s.await(func() error { _, err := s.tryWrite(via); return err })
	s.requireAcked(via)
	mustCall(via, api.Configure, &recantpb.ConfigureRequest{ReplaceAfterS: uint64(600 + s.keys)})
	took := time.Since(began)
	if s.t.Logf("service came back after %v", took); took > limit {
		s.t.Errorf("that is over %v", limit)
	}
}

func TestRebootsBesideANodeThatIsAwayNeedNoOperator(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(3), 3, 3), func(s *scenario) {
		ann, bob := s.issue("ann", time.Hour), s.issue("bob", time.Hour)
		away := s.machines[0]
		rest := s.leaveDown(away)
		s.mustRevoke(rest[0], "ann")
		for _, rebooted := range [][]*machine{rest[:1], rest[1:], rest} {
			for _, m := range rebooted {
				m.losePower(0)
			}
			time.Sleep(5 * time.Second)
			for _, m := range rebooted {
				m.start()
			}
			s.requireServiceWithin(10*time.Second, rebooted[0])
		}
		s.mustRevoke(rest[0], "bob")
		time.Sleep(2 * time.Second) // by which every node goes by a change
		s.requireShutOut(ann, rest...)
		s.requireShutOut(bob, rest...)
		away.start()
	})
}

// The old disk and the node that was away both have all three as voters, and lack the same writes.
func TestADiskFromBeforeANodeWasAwayDoesNotVoteWithIt(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		away, old, holder := s.machines[0], s.machines[1], s.machines[2]
		s.awaitHealth()
		image := old.disk.Snapshot()
		heal := s.isolate(away)
		time.Sleep(time.Minute)
		s.write(holder, 10)
		holder.kill()
		old.restoreAndReboot(image)
		heal()
		s.requireNoService(away, old)

		away.kill()
		old.restoreAndReboot(image)
		holder.start()
		s.requireServiceWithin(10*time.Second, old)
		away.start()
	})
}

// The leader made a majority with the node that came back, which the third knows nothing of but its seat.
func TestOnceANodeIsBackARebootWaitsForItAgain(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		leader, others := s.roles()
		back, third := others[0], others[1]
		s.leaveDown(back)
		image := leader.disk.Snapshot()
		back.start()
		s.awaitHealth()
		third.kill()
		s.write(leader, 5)
		back.kill()
		leader.restoreAndReboot(image)
		third.start()
		s.requireNoService(leader, third)
		back.start()
	})
}

func TestANodeThatWasAwayReplacesAnotherBeforeItHasCaughtUp(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		leader, others := s.roles()
		away, third := others[0], others[1]
		away.kill()
		time.Sleep(time.Minute)
		s.write(leader, 200)
		defer s.cut(set(away), set(leader))() // so it is sent nothing, and only the third hears it
		away.start()
		time.Sleep(500 * time.Millisecond)
		if has, all := away.replicaOf(away).AppliedIndex, leader.replicaOf(leader).AppliedIndex; has >= all {
			t.Fatalf("it has caught up already, to %d", has)
		}
		leader.kill()
		s.requireServiceWithin(10*time.Second, third)
		leader.start()
	})
}

func TestANodeThatOnlyTheLeaderCannotHearKeepsItsVote(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		leader, others := s.roles()
		defer s.cut(set(leader), others[:1])()
		time.Sleep(time.Minute)
		if strings.Contains(s.diary.String(), "changed members") {
			t.Error("the members have changed")
		}
		leader.kill()
		s.requireServiceWithin(3*time.Second, others[1])
		leader.start()
	})
}

func TestAFullDiskDoesNotKeepAVoteFromANodeThatReturns(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		leader, others := s.roles()
		away, full := others[0], others[1]
		s.leaveDown(away)
		full.disk.SetFree(1 << 20)
		time.Sleep(5 * time.Second)
		away.start()
		s.requireServiceWithin(10*time.Second, leader)
		full.disk.SetFree(roomy)
	})
}

// This is the price: two of three are up, and wait.
func TestANodeThatReturnsAfterASecondHasFailedWaitsForThatOne(t *testing.T) {
	slow.Test(t)
	for name, revive := range map[string]func(s *scenario, second, left *machine){
		"with its disk":     func(_ *scenario, second, _ *machine) { second.start() },
		"with an empty one": func(_ *scenario, second, _ *machine) { second.keepOnlyIdentity(); second.start() },
		"as a stand-in":     func(s *scenario, second, left *machine) { s.destroy(second); s.standIn(left, second) },
		"after a recovery": func(s *scenario, second, left *machine) {
			s.requireAdviceToRecover(left)
			if plan := s.recover(left); plan.Loses {
				s.t.Errorf("the plan is %v", plan)
			}
			s.requireServiceWithin(10*time.Second, left)
			second.start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, oneGroup(3), func(s *scenario) {
				left, second, away := s.machines[0], s.machines[1], s.machines[2]
				s.leaveDown(away)
				second.losePower(0)
				away.start()
				s.requireNoService(left, away)
				if status, err := left.status(); !strings.Contains(strings.Join(status.GetAdvice(), " "), "Start "+second.name) {
					t.Errorf("the status gives the advice %q, %v", status.GetAdvice(), err)
				}
				if !away.replicaOf(away).NeedsVouch {
					t.Error("no alert fires")
				}
				revive(s, second, left)
				s.requireServiceWithin(10*time.Second, left)
			})
		})
	}
}

func TestGroupsMoveWhileANodeIsAway(t *testing.T) {
	slow.Test(t)
	for name, leaves := range map[string]int{"off that node": 0, "off another": 1} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, withGroups(oneGroup(3), 4, 1), func(s *scenario) {
				group := holders(s.awaitRest().Groups[0], s.machines)
				away, leaver, stayer := group[0], group[leaves], group[2]
				s.leaveDown(away)
				s.machines = append(set(stayer), s.except(stayer, leaver)...)
				s.change(remove, leaver)
				time.Sleep(time.Second)
				stayer.losePower(0)
				stayer.start()
				s.requireServiceWithin(10*time.Second, stayer)
				if leaver != away {
					leaver.requireExit(nil)
				}
				away.start()
				leaver.requireExit(nil) // one that was removed while it was away stops once it hears so
			})
		})
	}
}

func TestANodeThatWasAwayNeedsNoCopy(t *testing.T) {
	slow.Test(t)
	sh := oneGroup(3)
	sh.keptLogBytes = 1 << 30
	runScenario(t, sh, func(s *scenario) {
		leader, others := s.roles()
		s.leaveDown(others[0])
		s.write(leader, 300)
		others[0].start()
		s.awaitHealth()
		if diary := s.diary.String(); strings.Contains(diary, "fetched a copy") || !strings.Contains(diary, "caught up from a peer's log") {
			t.Error("it has not caught up from the log on disk")
		}
	})
}
