package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestARefusedWriteThatARecoveryCommitsIsListed(t *testing.T) {
	simulate(t, oneGroup(3), func(w *world) {
		const id, key = "rb-recovery-1", "seat/1"
		s := &scenario{world: w}
		left, others := s.roles()
		create := func(via *machine, who string) recantpb.Code {
			return put(via, &recantpb.Write{Key: key, Value: valueOf(who), IdempotencyKey: []byte(who)})
		}
		s.write(left, 3)
		time.Sleep(time.Second)
		heal := s.isolate(left)
		create(left, "ann")
		s.write(others[0], 1)
		if bob, ann := create(others[0], "bob"), create(others[0], "ann"); bob != recantpb.Code_CODE_UNSPECIFIED || ann != recantpb.Code_CODE_EXISTS {
			t.Fatalf("Bob gets %v, and Ann %v", bob, ann)
		}
		s.destroy(others...)
		left.kill() // or what they had sent it would still arrive
		heal()
		left.start()
		s.standIn(left, others...)
		s.recoverWithLoss(left)

		s.awaitRollback(id)
		s.requireConflicts(id, key)
		steps := answer(s, api.GetConflictPath, &recantpb.GetConflictPathRequest{Id: id, Key: key}).Steps
		if len(steps) != 1 {
			t.Fatalf("the path is %v", steps)
		}
		answer(s, api.GetConflict, &recantpb.GetConflictRequest{Id: id, Key: key})
		built := left.overwrite("cat", "ticket/1", &recantpb.Ref{Key: key, Version: steps[0].Version})
		answer(s, api.Resolve, &recantpb.ResolveRequest{Id: id, Key: key, IfVersion: steps[0].Version, Action: recantpb.ResolveAction_RESOLVE_ACTION_RESTORE})
		if record, err := get(left, key); err != nil || len(record.GetValue()) > 0 {
			t.Errorf("a restore has left %v, %v", record, err)
		}
		s.requireConflicts(id, built.Key)
	})
}

func TestGoingBackToAFencedDiskListsTheEndOfItsLog(t *testing.T) {
	slow.Test(t)
	simulate(t, oneGroup(3), func(w *world) {
		s := &scenario{world: w}
		left, others := s.roles()
		s.write(left, 3)
		others[1].stop()
		s.write(left, 3) // for which it keeps its data once it is fenced
		time.Sleep(time.Second)
		heal := s.isolate(left)
		put(left, &recantpb.Write{Key: "seat/1", Value: valueOf("ann")})
		s.destroy(others[0])
		left.kill()
		heal()
		others[1].start()
		others = append(s.standIn(others[1], others[0]), others[1])
		s.recoverWithLoss(others[1])
		left.start()
		s.await(func() error {
			if left.salvage() == "" {
				return errors.New("the old leader should be fenced")
			}
			return nil
		})
		giveUpHistoryOf(others...)
		s.recoverWithLoss(others[0])
		s.awaitRollback("rb-recovery-2")
		s.requireConflicts("rb-recovery-2", "seat/1")
		s.restoreAll(s.backUpVia(left), 2)
		s.requireListedForItself("rb-recovery-2", "seat/1")
	})
}

func (s *scenario) requireListedForItself(id, key string) {
	s.t.Helper()
	s.requireConflicts(id, key)
	if steps := answer(s, api.GetConflictPath, &recantpb.GetConflictPathRequest{Id: id, Key: key}).Steps; len(steps) != 1 {
		s.t.Errorf("the path is %v", steps)
	}
}

func TestARestoredClusterStillListsTheEndOfASurvivingLog(t *testing.T) {
	simulate(t, oneGroup(3), func(w *world) {
		s := &scenario{world: w}
		left, others := s.roles()
		s.write(left, 3)
		time.Sleep(time.Second)
		s.destroy(others...)
		put(left, &recantpb.Write{Key: "seat/1", Value: valueOf("ann"), Reads: s.acked[:1]})
		s.standIn(left, others...)
		s.recoverWithLoss(left)
		s.restoreAll(s.backUpVia(left), 2)
		s.awaitRollback("rb-recovery-1")
		s.requireListedForItself("rb-recovery-1", "seat/1")
	})
}
