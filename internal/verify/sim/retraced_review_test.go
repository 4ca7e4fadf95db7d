package sim

import (
	"fmt"
	"testing"

	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/recantpb"
)

// beginWithEarlierRules has rollbacks traced as release 0.3.0 traced them, until upgradeRules.
func beginWithEarlierRules(t *testing.T) {
	table.AsBeforeFormat4 = true
	t.Cleanup(func() { table.AsBeforeFormat4 = false })
}

// upgradeRules stops all nodes and starts them again, as an upgrade from that release does.
func (s *scenario) upgradeRules() {
	s.restartWithNewRules()
	s.awaitHealth()
}

func (s *scenario) restartWithNewRules() {
	for _, m := range s.machines {
		m.stop()
		m.wait()
	}
	table.AsBeforeFormat4 = false
	startAll(s.machines...)
}

// beforeUpgrading gives a test a cluster with the earlier rules, and its one conflict as it was reviewed by those.
func beforeUpgrading(t *testing.T, test func(s *scenario, id string, reviewed *recantpb.ConflictDetail)) {
	beginWithEarlierRules(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		via := s.machines[0]
		via.overwrite("billing", "invoice", via.overwrite("job", "policy"))
		id := s.undo("job")
		s.awaitRollback(id)
		reviewed := answer(s, api.GetConflict, &recantpb.GetConflictRequest{Id: id, Key: "invoice"})
		test(s, id, reviewed)
	})
}

func TestFullDisksListConflictsAfterAnUpgrade(t *testing.T) {
	beforeUpgrading(t, func(s *scenario, id string, _ *recantpb.ConflictDetail) {
		s.leaveFree(halfSpent)
		s.upgradeRules()
		s.await(func() error { // a new leader takes no order until it knows that its full followers keep up
			_, err := call(s.machines[0], api.SetSuspension, &recantpb.SetSuspensionRequest{Actor: "nobody", Suspended: true})
			return err
		})
		if got := answer(s, api.ListConflicts, &recantpb.ListConflictsRequest{Id: id}).Conflicts; len(got) != 1 {
			t.Errorf("the conflicts are %v", got)
		}
		s.leaveFree(roomy)
	})
}

func TestASingleResolveNeedsAReviewFromAfterTheUpgrade(t *testing.T) {
	beforeUpgrading(t, func(s *scenario, id string, reviewed *recantpb.ConflictDetail) {
		s.upgradeRules()
		again := answer(s, api.GetConflict, &recantpb.GetConflictRequest{Id: id, Key: "invoice"})
		req := &recantpb.ResolveRequest{Id: id, Key: "invoice", Action: recantpb.ResolveAction_RESOLVE_ACTION_RESTORE, IfVersion: reviewed.Current.Version, AsOf: reviewed.AsOf}
		if _, err := call(s.machines[0], api.Resolve, req); recantpb.CodeOf(err) != recantpb.Code_CODE_VERSION_MISMATCH {
			t.Fatalf("with the old review it gave %v", err)
		}
		req.AsOf = again.AsOf
		answer(s, api.Resolve, req)
	})
}

func TestAnOldPlansSecondTraceOutlastsASplit(t *testing.T) {
	beginWithEarlierRules(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		via := s.machines[0]
		via.overwrite("billing", "invoice", via.overwrite("job", "policy"))
		id := answer(s, api.CreateRollback, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Actors: []string{"job"}, AllTime: true}, DryRun: true}).Id
		wantInvoice := func(when string) {
			s.await(func() error {
				if state := answer(s, api.GetRollback, &recantpb.GetRollbackRequest{Id: id}).State; state != recantpb.RollbackState_ROLLBACK_STATE_PLANNED {
					return fmt.Errorf("the plan is %v", state)
				}
				return nil
			})
			if got := answer(s, api.ListConflicts, &recantpb.ListConflictsRequest{Id: id}).Conflicts; len(got) != 1 || got[0].Key != "invoice" {
				t.Errorf("%s, the conflicts are %v", when, got)
			}
		}
		wantInvoice("at first")
		s.upgradeRules()
		wantInvoice("after the upgrade")
		answer(s, api.Configure, &recantpb.ConfigureRequest{LeastGroups: 4})
		s.await(func() error {
			if groups := len(answer(s, api.Status, &recantpb.StatusRequest{}).Groups); groups < 4 {
				return fmt.Errorf("there are %d groups", groups)
			}
			return nil
		})
		wantInvoice("after a split")
	})
}
