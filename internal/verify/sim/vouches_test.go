package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// A wrong vouch lets two replicas go on without writes that the third holds. It must keep them, however
// far the others have gone on, and whether they are in its store or only in its log.
func TestAFencedNodeKeepsItsHistory(t *testing.T) {
	slow.Test(t)
	for name, c := range map[string]struct {
		laterWrites int
		end         func(*machine)
	}{
		"one write, after a crash": {1, (*machine).kill},
		"some, after a stop":       {60, (*machine).stop},
		"many, after a crash":      {300, (*machine).kill},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, oneGroup(3), func(s *scenario) {
				holder, others := s.roles()
				old, third := others[0], others[1]
				image := old.disk.Snapshot()
				third.kill()
				s.write(holder, 10)
				time.Sleep(time.Second)
				old.swapDisk(image)
				old.disk.LosePower(0) // and with it the mark that would give the disk away
				c.end(holder)
				kept := slices.Clone(s.acked)

				old.start()
				third.start()
				old.awaitState("doubtful", holder)
				s.vouchFor(old, third)
				s.write(third, c.laterWrites)
				for range 2 {
					holder.start()
					s.awaitKept(holder)
					s.write(third, 150)
					holder.kill()
				}
				holder.start()
				s.awaitKept(holder)
				if lost := s.requireSalvaged(third, holder, kept); lost != 10 {
					t.Errorf("%d writes are lost", lost)
				}
				if reply, err := call(third, recantpb.RecantClient.Vouch, &recantpb.VouchRequest{All: true, Reason: "try"}); err != nil || len(reply.Nodes) > 0 {
					t.Errorf("vouching for all gave %v, %v", reply, err)
				}

				// The operator chooses its history over the others'.
				for _, m := range others {
					m.lose(dataDir)
				}
				for _, m := range others {
					m.start()
				}
				time.Sleep(5 * time.Second)
				s.recover(s.except(holder)[0])
				s.acked = kept
			})
		})
	}
}

func (s *scenario) vouchFor(m, via *machine) {
	s.t.Helper()
	if reply, err := call(via, recantpb.RecantClient.Vouch, &recantpb.VouchRequest{Node: m.name, Reason: "test"}); err != nil || reply.Shards == 0 {
		s.t.Fatalf("vouching for %s gave %v, %v", m, reply, err)
	}
}

// powerCut reboots every machine but the leader's, which stays dead.
func (s *scenario) powerCut() (dead *machine, others []*machine) {
	dead, others = s.roles()
	for _, m := range s.machines {
		m.losePower(0)
	}
	for _, m := range others {
		m.start()
	}
	return dead, others
}

func (s *scenario) requireAdviceToVouch(via *machine, wanted bool) {
	s.t.Helper()
	status, err := via.status()
	if advice := strings.Join(status.GetAdvice(), " "); err != nil || strings.Contains(advice, "recant cluster recover") != wanted {
		s.t.Fatalf("the status gives the advice %q, %v", advice, err)
	}
}

// vouchForAll requires one call to bring back every shard within 10 s, and to be on record for each node.
func (s *scenario) vouchForAll(via *machine, waiting ...*machine) {
	s.t.Helper()
	s.requireAdviceToVouch(via, true)
	began := time.Now()
	reply, err := call(via, recantpb.RecantClient.Vouch, &recantpb.VouchRequest{All: true, Reason: "a power cut"})
	if err != nil || len(reply.Nodes) != len(waiting) || len(reply.StillWaiting) > 0 {
		s.t.Fatalf("vouching for all gave %v, %v", reply, err)
	}
	s.write(via, 20)
	if took := time.Since(began); took > 10*time.Second {
		s.t.Errorf("service came back after %v", took)
	}
	s.t.Logf("service came back after %v", time.Since(began))
	s.requireAcked(via)
	s.requireAdviceToVouch(via, false)
	s.requireVouchesOnRecord(via, waiting)
}

func (s *scenario) requireVouchesOnRecord(via *machine, subjects []*machine) {
	s.t.Helper()
	s.await(func() error {
		audit, err := call(via, recantpb.RecantClient.Audit, &recantpb.AuditRequest{Prefix: "_vouch/"})
		if len(audit.GetChanges()) != len(subjects) {
			return recantpb.Invalidf("the vouches for %v should be on record: %v, %v", subjects, audit, err)
		}
		return nil
	})
}

func TestOneVouchEndsAPowerCut(t *testing.T) {
	slow.Test(t)
	for _, replicas := range []int{3, 5} {
		sh := oneGroup(replicas)
		sh.groups = 4
		runScenario(t, sh, func(s *scenario) {
			s.requireAdviceToVouch(s.machines[0], false)
			dead, others := s.powerCut()
			time.Sleep(5 * time.Second)
			s.vouchForAll(others[0], others...)
			dead.start()
		})
	}
}

// The repair after a recovery reads every group dozens of times in a row.
func TestAVouchOnSlowDisksEndsWithinTenSeconds(t *testing.T) {
	runScenario(t, withGroups(oneGroup(3), 3, 6), func(s *scenario) {
		dead, others := s.powerCut()
		time.Sleep(5 * time.Second)
		for _, m := range others {
			m.disk.SetSyncTime(200 * time.Millisecond)
		}
		began := time.Now()
		_, err := call(others[0], patiently(api.Vouch), &recantpb.VouchRequest{All: true, Reason: "a power cut"})
		if took := time.Since(began); err != nil || took > 10*time.Second {
			t.Errorf("after %v, the vouch gave %v", took, err)
		}
		t.Logf("it took %v", time.Since(began))
		for _, m := range others {
			m.disk.SetSyncTime(time.Millisecond)
		}
		s.write(others[1], 1)
		dead.start()
	})
}

// The rebooted replicas were told of an entry that only the dead one has, so their first floor is out of reach.
func TestOneVouchAlsoDropsFloorsThatNoDiskHolds(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		leader, others := s.roles()
		for _, m := range others {
			m.losePower(0)
		}
		_, _ = s.tryWrite(leader) // it has no majority
		others[0].start()
		others[0].awaitState("doubtful", others[1])
		leader.kill()
		others[1].start()
		time.Sleep(5 * time.Second)
		s.vouchForAll(others[1], others...)
		leader.start()
	})
}

func TestAVouchForOneNodeIsOneForAllThatWait(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		dead, others := s.powerCut()
		time.Sleep(5 * time.Second)
		reply := mustCall(others[0], api.Vouch, &recantpb.VouchRequest{Node: others[0].name, Reason: "a power cut"})
		if len(reply.Nodes) != 2 || len(reply.StillWaiting) > 0 {
			t.Fatalf("the vouch gave %v", reply)
		}
		s.write(others[1], 1)
		s.requireVouchesOnRecord(others[0], others)
		dead.start()
	})
}

func TestAVouchAppliesNoPlanThatHasAGap(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		dead, others := s.powerCut()
		giveUpHistoryOf(others[1])
		time.Sleep(5 * time.Second)
		if _, err := call(others[0], api.Vouch, &recantpb.VouchRequest{All: true}); err == nil || !strings.Contains(err.Error(), recantpb.VouchWouldLose) {
			t.Fatalf("the vouch gave %v", err)
		}
		s.requireNoService(others...)
		dead.start()
		s.requireNoService(s.machines...)
		if plan := s.recover(dead); plan.Loses {
			t.Errorf("with the third disk back, the plan is %v", plan)
		}
		s.awaitHealth()
		s.requireVouchesOnRecord(dead, nil)
	})
}

// contradict has a wrong vouch leave the leader fenced. It returns that, and the writes that it holds.
func (s *scenario) contradict(end func(holder *machine)) (holder *machine, held []*recantpb.Ref) {
	holder, others := s.roles()
	old, third := others[0], others[1]
	image := old.disk.Snapshot()
	third.kill()
	kept := slices.Clone(s.acked)
	s.write(holder, 3)
	old.swapDisk(image)
	old.disk.LosePower(0)     // and with it the mark that would give the disk away
	_, _ = s.tryWrite(holder) // it stays in the log, and is never applied
	end(holder)
	old.start()
	third.start()
	old.awaitState("doubtful", holder)
	s.vouchFor(old, third)
	held, s.acked = s.acked, kept
	s.write(third, 10)
	holder.start()
	s.awaitKept(holder)
	return holder, held
}

func TestOneRecoveryKeepsTheHistoryOfAFencedNodeThatHasRebooted(t *testing.T) {
	slow.Test(t)
	reboot := func(m *machine) { m.losePower(0) }
	rebootAndPoll := func(m *machine) { reboot(m); m.start(); time.Sleep(5 * time.Second); m.kill() }
	for name, ends := range map[string][2]func(*machine){
		"before": {reboot, (*machine).kill}, "since, beside the others": {(*machine).kill, rebootAndPoll}, "just now": {(*machine).kill, reboot},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, oneGroup(3), func(s *scenario) {
				holder, held := s.contradict(ends[0])
				time.Sleep(time.Second)
				ends[1](holder)
				holder.start()
				for _, m := range s.except(holder) {
					m.lose(dataDir)
				}
				for _, m := range s.except(holder) {
					m.start()
				}
				s.acked = held
				time.Sleep(5 * time.Second)
				s.recover(s.except(holder)[0])
			})
		})
	}
}

func TestAFencedNodeDoesNotFillItsDisk(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		holder, _ := s.contradict((*machine).kill)
		logFiles := func() []string {
			return slices.DeleteFunc(holder.disk.Files(logDir), func(name string) bool { return !strings.HasSuffix(name, ".log") })
		}
		before := logFiles()
		s.write(s.except(holder)[0], 150)
		if time.Sleep(100 * time.Second); len(logFiles()) > len(before) {
			t.Errorf("its log was %v, and is %v", before, logFiles())
		}
		giveUpHistoryOf(holder)
	})
}
