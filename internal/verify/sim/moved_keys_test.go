package sim

import (
	"fmt"
	"testing"

	"github.com/harbor-mutual/recant/recantpb"
)

func jobsWrites(keys ...string) (writes []*recantpb.Write) {
	for _, key := range keys {
		writes = append(writes, &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: key, Value: []byte("1"), Overwrite: true, Actor: "job"})
	}
	return writes
}

func TestATransactionCommitsOnceThoughAPartitionUnitesItsKeys(t *testing.T) {
	runScenario(t, withGroups(oneGroup(1), 1, 4), func(s *scenario) {
		via := s.machines[0]
		s.must(declare(via, "wallet/"))
		send := func() (results []string) {
			for i := range 8 {
				reply := mustCall(via, api.Transact, &recantpb.TransactRequest{
					Writes: jobsWrites(fmt.Sprintf("wallet/{c%d}/b", i), fmt.Sprintf("wallet/{c%d}/a", i)),
					Checks: []*recantpb.Ref{{Key: fmt.Sprintf("freeze/{c%d}", i)}}, IdempotencyKey: []byte([]string{"", recantpb.SingleUsePrefix}[i%2] + "pay"),
				})
				results = append(results, fmt.Sprint(reply.Txn, reply.Results))
			}
			return results
		}
		first := send()
		s.must(declare(via, "freeze/"))
		if again := send(); fmt.Sprint(again) != fmt.Sprint(first) {
			t.Errorf("the transactions gave %v, and then %v", first, again)
		}
	})
}

func TestRefusalsFollowTheirKeysToANewPartition(t *testing.T) {
	runScenario(t, withGroups(oneGroup(1), 1, 2), func(s *scenario) {
		via := s.machines[0]
		requireRefused := func() {
			t.Helper()
			batch := &recantpb.WriteRequest{}
			for i := range 700 { // several pages of each group's
				write := jobsWrites(fmt.Sprintf("account/{c%d}", i))[0]
				write.IdempotencyKey, batch.Writes = []byte("open"), append(batch.Writes, write)
			}
			for i, result := range mustCall(via, api.Write, batch).Results {
				if result.Error.GetCode() != recantpb.Code_CODE_ACTOR_SUSPENDED {
					t.Fatalf("write %d gave %v", i, result)
				}
			}
			for i := range 16 {
				req := &recantpb.TransactRequest{IdempotencyKey: []byte("pay"), Checks: []*recantpb.Ref{{Key: fmt.Sprintf("account/{c%d}/a", i)}},
					Writes: jobsWrites(fmt.Sprintf("account/{c%d}/b", i), fmt.Sprintf("account/{c%d}/c", i+i%2))}
				if _, err := call(via, api.Transact, req); recantpb.CodeOf(err) != recantpb.Code_CODE_ACTOR_SUSPENDED {
					t.Fatalf("transaction %d gave %v", i, err)
				}
			}
		}
		answer(s, api.SetSuspension, &recantpb.SetSuspensionRequest{Actor: "job", Suspended: true})
		requireRefused()
		answer(s, api.SetSuspension, &recantpb.SetSuspensionRequest{Actor: "job"})
		s.must(declare(via, "account/"))
		requireRefused()
		s.splitInto(4)
		s.awaitGroups(4)
		requireRefused()
	})
}

// keyMoving returns a key that goes from the first group to another if its prefix is partitioned.
func (w *world) keyMoving(prefix string, to int) string {
	for i := 0; ; i++ {
		key := fmt.Sprintf("%s{c%d}", prefix, i)
		if int(w.layout.Ranges.Holding(recantpb.ShardOf(key, w.layout.Shards)).Group) == 0 && int(w.layout.GroupOf(recantpb.BracedPart(key))) == to {
			return key
		}
	}
}

func TestALostWriteStaysLostOnceItsPrefixIsPartitioned(t *testing.T) {
	runRevival(t, func(r *lossAhead) {
		const id = "rb-recovery-1"
		r.must(declare(r.machines[0], "policy/"))
		answer(r.scenario, api.Audit, &recantpb.AuditRequest{})
		r.overwrite("ann", r.keyIn(0, "early/"), "1")
		r.overwrite("ann", r.keyIn(0, "early/"), "2") // the gap begins after the first partition
		var lost, kept, within *recantpb.Ref
		r.whileAway(func() {
			lost, kept = r.overwrite("ann", r.keyMoving("claim/", r.apart), "1"), r.overwrite("ann", r.keyMoving("policy/", r.apart), "1")
			r.must(declare(r.machines[0], "within/"))
			within = r.overwrite("ann", r.keyMoving("within/", r.apart), "1")
		})
		r.awaitRollback(id)
		r.must(declare(r.machines[0], "claim/"))
		r.overwrite("bob", "sound", "1", kept, within)
		r.overwrite("bob", "payment", "1", lost)
		r.requireConflicts(id, "payment")
		for key, want := range map[string]bool{lost.Key: true, kept.Key: false} {
			if gaps := answer(r.scenario, api.Audit, &recantpb.AuditRequest{Keys: []string{key}}).Gaps; len(gaps) > 0 != want {
				t.Errorf("the audit of %s names the gaps %v", key, gaps)
			}
		}
	})
}
