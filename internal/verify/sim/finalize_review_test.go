package sim

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/recantpb"
)

// beforeFinalizing gives a test a cluster that has just been upgraded from format 3, and its one conflict as it was reviewed then.
func beforeFinalizing(t *testing.T, test func(s *scenario, id string, reviewed *recantpb.ConflictDetail)) {
	supported := cluster.Supported
	t.Cleanup(func() { cluster.Supported = supported })
	cluster.Supported.Newest = cluster.Format3
	runScenario(t, oneGroup(3), func(s *scenario) {
		via := s.machines[0]
		via.overwrite("billing", "invoice", via.overwrite("job", "policy"))
		id := s.undo("job")
		s.awaitRollback(id)
		reviewed := answer(s, api.GetConflict, &recantpb.GetConflictRequest{Id: id, Key: "invoice"})
		for _, m := range s.machines {
			m.stop()
			m.wait()
		}
		cluster.Supported = supported
		startAll(s.machines...)
		s.awaitHealth()
		test(s, id, reviewed)
	})
}

func TestFullDisksListConflictsAfterAFinalize(t *testing.T) {
	beforeFinalizing(t, func(s *scenario, id string, _ *recantpb.ConflictDetail) {
		s.leaveFree(halfSpent)
		answer(s, api.Finalize, &recantpb.FinalizeRequest{})
		if got := answer(s, api.ListConflicts, &recantpb.ListConflictsRequest{Id: id}).Conflicts; len(got) != 1 {
			t.Errorf("the conflicts are %v", got)
		}
		s.leaveFree(roomy)
	})
}

func TestASingleResolveNeedsAReviewFromAfterTheFinalize(t *testing.T) {
	beforeFinalizing(t, func(s *scenario, id string, reviewed *recantpb.ConflictDetail) {
		answer(s, api.Finalize, &recantpb.FinalizeRequest{})
		again := answer(s, api.GetConflict, &recantpb.GetConflictRequest{Id: id, Key: "invoice"})
		req := &recantpb.ResolveRequest{Id: id, Key: "invoice", Action: recantpb.ResolveAction_RESOLVE_ACTION_RESTORE, IfVersion: reviewed.Current.Version, AsOf: reviewed.AsOf}
		if _, err := call(s.machines[0], api.Resolve, req); recantpb.CodeOf(err) != recantpb.Code_CODE_VERSION_MISMATCH {
			t.Fatalf("with the old review it gave %v", err)
		}
		req.AsOf = again.AsOf
		answer(s, api.Resolve, req)
	})
}
