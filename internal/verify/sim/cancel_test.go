package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// With slow disks, the groups go on deciding while the cancel's record commits.
func TestAJobNeedsAMomentAfterACancelledRollbacksLastDecision(t *testing.T) {
	slow.Test(t)
	late := 0
	for delay := time.Duration(0); delay < 300*time.Millisecond; delay += 100 * time.Millisecond {
		simulate(t, withGroups(oneGroup(3), 3, 2), func(w *world) {
			via, bad := w.machines[0], &recantpb.WriteRequest{}
			for i := range 8000 {
				bad.Writes = append(bad.Writes, &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: fmt.Sprint("policy/", i), Value: []byte("1"), Actor: "job"})
			}
			mustCall(via, recantpb.RecantClient.Write, bad)
			time.Sleep(5 * time.Second) // each preferred leader takes its group
			for _, m := range w.machines {
				m.disk.SetSyncTime(200 * time.Millisecond)
			}
			id := via.startUndo()
			time.Sleep(delay)
			mustCall(via, recantpb.RecantClient.ControlRollback, &recantpb.ControlRollbackRequest{Id: id, Action: recantpb.RollbackAction_ROLLBACK_ACTION_CANCEL})
			recorded, err := get(via, "_rollback/"+id)
			if err != nil {
				t.Fatal(err)
			}
			job := &recantpb.CreateResolutionRequest{Id: id, Action: recantpb.ResolveAction_RESOLVE_ACTION_KEEP, AsOf: recorded.Version, DryRun: true}
			if len(mustCall(via, recantpb.RecantClient.Audit, &recantpb.AuditRequest{Rollback: id, From: recorded.Version + 1, Limit: 1}).Changes) > 0 {
				late++
				if _, err := call(via, recantpb.RecantClient.CreateResolution, job); recantpb.CodeOf(err) != recantpb.Code_CODE_INVALID {
					t.Errorf("with a cancel after %v, a job as of its record got %v", delay, err)
				}
			}
			job.AsOf = mustCall(via, recantpb.RecantClient.GroupConflicts, &recantpb.GroupConflictsRequest{Id: id}).AsOf
			mustCall(via, recantpb.RecantClient.CreateResolution, job)
		})
	}
	if late == 0 {
		t.Error("no group decided a key after the cancel's record")
	}
}
