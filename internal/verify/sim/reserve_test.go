package sim

import (
	"crypto/sha512"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/knownbug"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
	"github.com/harbor-mutual/recant/recantpb"
)

func (w *world) leaveFree(bytes uint64) {
	for _, m := range w.machines {
		m.disk.SetFree(bytes)
	}
	time.Sleep(time.Second)
}

func TestFullDisksListConflictsThatHaveYetToBeTraced(t *testing.T) {
	runScenario(t, withGroups(oneGroup(3), 3, 3), func(s *scenario) {
		via := s.machines[0]
		bad := via.overwrite("job", "policy")
		id := via.undoJob()
		time.Sleep(time.Minute)
		via.overwrite("billing", "invoice", bad)
		s.leaveFree(nearlyFull)
		if got := mustCall(via, api.ListConflicts, &recantpb.ListConflictsRequest{Id: id, Limit: 10}).Conflicts; len(got) != 1 || got[0].Key != "invoice" {
			t.Errorf("the conflicts are %v", got)
		}
		s.leaveFree(roomy)
	})
}

func TestFullDisksTakeOperatorsOrders(t *testing.T) {
	runScenario(t, withGroups(oneGroup(3), 3, 3), func(s *scenario) {
		via := s.machines[0]
		via.overwrite("job", "policy")
		s.leaveFree(nearlyFull)
		mustCall(via, api.SetSuspension, &recantpb.SetSuspensionRequest{Actor: "job", Suspended: true})
		id := via.startUndo()
		mustCall(via, api.ControlRollback, &recantpb.ControlRollbackRequest{Id: id, Action: recantpb.RollbackAction_ROLLBACK_ACTION_CANCEL})
		s.leaveFree(roomy)
		w := &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: "policy", Value: []byte("2"), Actor: "job", Overwrite: true}
		if result := mustCall(via, api.Write, &recantpb.WriteRequest{Writes: []*recantpb.Write{w}}).Results[0]; result.GetError().GetCode() != recantpb.Code_CODE_ACTOR_SUSPENDED {
			t.Errorf("the job's write gave %v", result)
		}
		if record, err := get(via, "policy"); err != nil || string(record.Value) != "1" {
			t.Errorf("the cancelled rollback left %v, %v", record, err)
		}
	})
}

// halfSpent is 400 MiB of a reserve of 1 GiB.
const halfSpent = 400 << 20

func previewUndo(via *machine) error {
	_, err := call(via, api.CreateRollback, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Actors: []string{"job"}, AllTime: true}, DryRun: true})
	return err
}

func TestDisksWithHalfTheirReserveGoneTakeOrders(t *testing.T) {
	for _, down := range []string{"nobody", "a follower", "the leader"} {
		t.Run(down+" is down", func(t *testing.T) {
			runScenario(t, oneGroup(3), func(s *scenario) {
				leader, others := s.roles()
				via := others[1]
				via.overwrite("job", "policy")
				s.leaveFree(halfSpent)
				s.mustRevoke(via, "first")
				if m := map[string]*machine{"a follower": others[0], "the leader": leader}[down]; m != nil {
					m.kill()
					defer m.start()
					s.await(func() error { return revoke(via, "second") })
				}
				s.leaveFree(150 << 20)
				s.mustRevoke(via, "leaked")
				mustCall(via, api.SetSuspension, &recantpb.SetSuspensionRequest{Actor: "job", Suspended: true})
				if err := previewUndo(via); err != nil {
					t.Errorf("a dry run gave %v", err)
				}
				id := via.startUndo()
				for _, action := range []recantpb.RollbackAction{recantpb.RollbackAction_ROLLBACK_ACTION_PAUSE, recantpb.RollbackAction_ROLLBACK_ACTION_CANCEL} {
					mustCall(via, api.ControlRollback, &recantpb.ControlRollbackRequest{Id: id, Action: action})
				}
				s.leaveFree(roomy)
				if record, err := get(via, "policy"); err != nil || string(record.Value) != "1" {
					t.Errorf("the cancelled rollback left %v, %v", record, err)
				}
			})
		})
	}
}

func TestAnOrderThatNoMajorityCanTakeIsRefusedAndJamsNothing(t *testing.T) {
	slow.Test(t)
	for name, fill := range map[string]func(s *scenario, leader *machine, others []*machine){
		"all are exhausted": func(s *scenario, _ *machine, _ []*machine) { s.leaveFree(quiteFull) },
		"both followers are": func(_ *scenario, _ *machine, others []*machine) {
			others[0].disk.SetFree(1 << 20)
			others[1].disk.SetFree(1 << 20)
		},
		"one is, and the other is spent and far behind": func(s *scenario, leader *machine, others []*machine) {
			others[0].disk.SetFree(halfSpent)
			time.Sleep(time.Second)
			s.write(leader, 200)
			others[1].disk.SetFree(1 << 20)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, oneGroup(3), func(s *scenario) {
				leader, others := s.roles()
				fill(s, leader, others)
				time.Sleep(time.Second)
				orders := map[string]func() error{
					"a revocation": func() error { return revoke(leader, "leaked") },
					"a dry run":    func() error { return previewUndo(leader) },
				}
				for name, order := range orders {
					if err := order(); recantpb.CodeOf(err) != recantpb.Code_CODE_UNAVAILABLE || !strings.Contains(err.Error(), "nearly full") {
						t.Errorf("%s gave %v", name, err)
					}
				}
				s.requireAcked(leader)
				s.leaveFree(roomy)
				for _, order := range orders {
					s.await(order)
				}
			})
		})
	}
}

// loseLeaderAfterMissedOrders has a spent follower miss more orders than two appends hold, and then be needed for a majority,
// with so many bytes free. It returns what a read gives within 30 seconds. The leader comes back, and so does room, before it returns.
func (s *scenario) loseLeaderAfterMissedOrders(free uint64, lastly ...func(leader, via *machine)) (err error) {
	leader, others := s.roles()
	behind, via := others[0], others[1]
	via.overwrite("job", "policy")
	s.leaveFree(halfSpent)
	behind.kill()
	for order := range 6 {
		selector := &recantpb.Selector{AllTime: true}
		for i := range 6000 {
			selector.Keys = append(selector.Keys, fmt.Sprintf("%x", sha512.Sum512(fmt.Append(nil, order, i)))) // these compress little
		}
		s.await(func() error {
			_, err := call(via, api.CreateRollback, &recantpb.CreateRollbackRequest{Select: selector})
			return err
		})
	}
	behind.disk.SetFree(free)
	behind.start()
	time.Sleep(5 * time.Second)
	for _, step := range lastly {
		step(leader, via)
	}
	leader.kill()
	read := func() error {
		_, err := get(via, "policy")
		return err
	}
	for end := time.Now().Add(30 * time.Second); time.Now().Before(end); time.Sleep(time.Second) {
		if err = read(); err == nil {
			break
		}
	}
	leader.start()
	s.await(read)
	s.leaveFree(roomy)
	return err
}

func keepingLog(retainBytes int) shape {
	sh := oneGroup(3)
	sh.blockBytes, sh.segmentBytes, sh.logFileBytes, sh.retainBytes = 0, 0, 0, retainBytes
	return sh
}

func TestASpentFollowerTakesItsBacklogOnceItIsNeeded(t *testing.T) {
	slow.Test(t)
	runScenario(t, keepingLog(64<<20), func(s *scenario) {
		if err := s.loseLeaderAfterMissedOrders(halfSpent); err != nil {
			t.Errorf("with two of three replicas up, a read gave %v", err)
		}
	})
}

func TestASpentFollowerTakesABacklogThatHasLeftTheLeadersMemory(t *testing.T) {
	slow.Test(t)
	runScenario(t, keepingLog(16<<10), func(s *scenario) {
		if err := s.loseLeaderAfterMissedOrders(halfSpent); err != nil {
			t.Errorf("with two of three replicas up, a read gave %v", err)
		}
	})
}

func TestAFollowerWithNoRoomForItsBacklogMakesAMajorityForReads(t *testing.T) {
	slow.Test(t)
	runScenario(t, keepingLog(64<<20), func(s *scenario) {
		// It keeps 64 MiB free, so it has room for a new leader's first entry, but not for what comes before that.
		succeed(s.t, s.loseLeaderAfterMissedOrders(65<<20))
	})
}

// The next leader has an order that was acknowledged, and has not heard that it is committed.
func TestAFollowerWithNoRoomMakesAMajorityForReadsBesideAnUnsettledEntry(t *testing.T) {
	slow.Test(t)
	runScenario(t, keepingLog(64<<20), func(s *scenario) {
		knownbug.Shows(t, "backlog-with-no-room-makes-no-majority", s.loseLeaderAfterMissedOrders(65<<20, func(leader, via *machine) {
			heal := make(chan func(), 1)
			cut := sync.OnceFunc(func() { heal <- s.cutOneWay(set(leader), set(via)) })
			via.disk.Trap(func(op simdisk.Op) error {
				if isLogSync(op) {
					cut()
				}
				return nil
			})
			mustCall(leader, api.CreateRollback, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{AllTime: true, Keys: []string{"other"}}})
			defer (<-heal)()
			leader.losePower(100)
			s.network.Reset(leader.host, via.host)
		}))
	})
}

func TestDisksWithHalfTheirReserveGoneListConflicts(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		via := s.machines[0]
		bad := via.overwrite("job", "policy")
		id := via.undoJob()
		time.Sleep(time.Minute)
		via.overwrite("billing", "invoice", bad)
		s.leaveFree(halfSpent)
		if got := mustCall(via, api.ListConflicts, &recantpb.ListConflictsRequest{Id: id, Limit: 10}).Conflicts; len(got) != 1 || got[0].Key != "invoice" {
			t.Errorf("the conflicts are %v", got)
		}
		s.leaveFree(roomy)
	})
}
