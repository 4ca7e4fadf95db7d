package sim

import (
	"fmt"
	"testing"

	"github.com/harbor-mutual/recant/recantpb"
)

func TestFullDisksListTheConflictsOfAPlanThatHasJustStarted(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		via := s.machines[0]
		via.overwrite("billing", "invoice", via.overwrite("job", "policy"))
		id := mustCall(via, api.CreateRollback, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Actors: []string{"job"}, AllTime: true}, DryRun: true}).Id
		s.await(func() error {
			status, err := call(via, api.GetRollback, &recantpb.GetRollbackRequest{Id: id})
			if err == nil && status.State != recantpb.RollbackState_ROLLBACK_STATE_PLANNED {
				err = fmt.Errorf("the plan should be done: %v", status)
			}
			return err
		})
		s.leaveFree(halfSpent)
		mustCall(via, api.ControlRollback, &recantpb.ControlRollbackRequest{Id: id, Action: recantpb.RollbackAction_ROLLBACK_ACTION_START})
		list := func() error {
			page, err := call(via, api.ListConflicts, &recantpb.ListConflictsRequest{Id: id, Limit: 10})
			if got := page.GetConflicts(); err == nil && (len(got) != 1 || got[0].Key != "invoice") {
				t.Errorf("the conflicts are %v", got)
			}
			return err
		}
		s.must(list())
		s.leaveFree(roomy)
		s.await(list)
	})
}
