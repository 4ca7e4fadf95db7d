package sim

import (
	"testing"
	"time"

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
