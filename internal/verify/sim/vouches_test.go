package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
	"github.com/harbor-mutual/recant/recantpb"
)

// A wrong vouch lets two replicas go on without writes that the third holds. It must keep them, whether
// it is sent entries or offered a copy, and whether they are in its store or only in its log.
func TestAContradictedReplicaKeepsItsHistory(t *testing.T) {
	slow.Test(t)
	for name, c := range map[string]struct {
		laterWrites int
		end         func(*machine)
	}{
		"entries, after a crash": {1, (*machine).kill},
		"entries, after a stop":  {60, (*machine).stop},
		"a copy, after a crash":  {300, (*machine).kill},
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
				c.end(holder)
				kept := slices.Clone(s.acked)

				old.start()
				third.start()
				old.awaitState("doubtful", holder)
				s.vouchFor(old, third)
				s.write(third, c.laterWrites)
				for range 2 {
					holder.start()
					holder.awaitState("contradicted")
					s.write(holder, 150) // the others serve, and its log goes on to other files
					holder.kill()
				}
				holder.start()
				holder.awaitState("contradicted")
				if status, err := third.status(); err != nil || !strings.Contains(strings.Join(status.Advice, " "), holder.name+" holds committed") {
					t.Errorf("the status gives the advice %q, %v", status.GetAdvice(), err)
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
				s.vouchFor(holder, holder)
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
	if advice := strings.Join(status.GetAdvice(), " "); err != nil || strings.Contains(advice, "recant cluster vouch --all") != wanted {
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

func TestAVouchThatIsNotEnoughSaysSoAtOnce(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		dead, others := s.powerCut()
		time.Sleep(5 * time.Second)
		reply, err := call(others[0], recantpb.RecantClient.Vouch, &recantpb.VouchRequest{Node: others[0].name, Reason: "a power cut"})
		if err != nil || !slices.Equal(reply.StillWaiting, []string{others[1].name}) {
			t.Fatalf("the first vouch gave %v, %v", reply, err)
		}
		time.Sleep(time.Minute)
		s.vouchFor(others[1], others[1])
		s.requireVouchesOnRecord(others[0], others)
		dead.start()
	})
}

// contradict has a wrong vouch leave the leader contradicted. It returns that, and the writes that it holds.
func (s *scenario) contradict(end func(holder *machine)) (holder *machine, held []*recantpb.Ref) {
	holder, others := s.roles()
	old, third := others[0], others[1]
	image := old.disk.Snapshot()
	third.kill()
	kept := slices.Clone(s.acked)
	s.write(holder, 3)
	old.swapDisk(image)
	_, _ = s.tryWrite(holder) // it stays in the log, and is never applied
	end(holder)
	old.start()
	third.start()
	old.awaitState("doubtful", holder)
	s.vouchFor(old, third)
	held, s.acked = s.acked, kept
	s.write(third, 10)
	holder.start()
	holder.awaitState("contradicted")
	return holder, held
}

func TestOneVouchKeepsTheHistoryOfAContradictedNodeThatHasRebooted(t *testing.T) {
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
				time.Sleep(5 * time.Second)
				s.acked = held
				s.vouchFor(holder, holder)
			})
		})
	}
}

// Its other groups go on, and must not be kept from dropping old log files.
func TestAContradictedReplicaDoesNotFillTheDisk(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		holder, _ := s.contradict((*machine).kill)

		oldest := func(disk *simdisk.Disk) string {
			return slices.Min(slices.DeleteFunc(disk.Files(logDir), func(name string) bool { return !strings.HasSuffix(name, ".log") }))
		}
		before := oldest(holder.disk)
		if time.Sleep(100 * time.Second); oldest(holder.disk) == before {
			t.Errorf("%s is still needed", before)
		}
		holder.lose(dataDir)
		holder.start()
	})
}
