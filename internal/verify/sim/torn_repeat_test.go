package sim

import (
	"strings"
	"testing"

	"github.com/harbor-mutual/recant/recantpb"
)

func TestTheRepeatOfATornTransactionIsRefusedForGood(t *testing.T) {
	runRevival(t, func(r *lossAhead) {
		requests := []*recantpb.TransactRequest{ // the least key decides
			{IdempotencyKey: []byte("decision"), Writes: jobsWrites(r.keyIn(0, "a/"), r.keyIn(r.apart, "b/"))},
			{IdempotencyKey: []byte("member"), Writes: jobsWrites(r.keyIn(r.apart, "c/"), r.keyIn(0, "d/"))},
		}
		var ids []string
		r.whileAway(func() {
			for _, req := range requests {
				ids = append(ids, answer(r.scenario, api.Transact, req).Txn)
			}
		})
		for i, req := range requests {
			for range 2 {
				if reply, err := call(r.machines[0], api.Transact, req); recantpb.CodeOf(err) != recantpb.Code_CODE_INVALID || !strings.Contains(err.Error(), ids[i]) {
					t.Errorf("with the %s of %s lost, a repeat gives %v, %v", req.IdempotencyKey, ids[i], reply, err)
				}
			}
			if left := answer(r.scenario, api.Audit, &recantpb.AuditRequest{Keys: []string{req.Writes[0].Key, req.Writes[1].Key}}).Changes; len(left) != 1 {
				t.Errorf("with the %s lost, history has %v", req.IdempotencyKey, left)
			}
		}
	})
}
