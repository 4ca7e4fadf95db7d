package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// The undo of the tax makes the account clean, at some point of the undo of the fee.
func TestAUnitThatIsLeftAmidAnotherUndoNamesItsReason(t *testing.T) {
	slow.Test(t)
	runScenario(t, fourGroups(), func(s *scenario) {
		s.slowLinks(10*time.Millisecond, s.machines...)
		plan := func(run string) string {
			p := &markingPlan{scenario: s}
			p.id = answer(s, api.CreateRollback, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Run: run, AllTime: true}, DryRun: true}).Id
			p.awaitPlanned()
			return p.id
		}
		for delay := time.Duration(0); delay < 150*time.Millisecond; delay += 5 * time.Millisecond {
			account, line := fmt.Sprint("account/", delay), fmt.Sprint("line/", delay)
			fee := settingAll(`{"fee":1}`, account, line)
			fee.Writes[0].Run, fee.Writes[1].Run = line, line
			answer(s, api.Transact, fee)
			put(s.machines[0], &recantpb.Write{Op: recantpb.Op_OP_PATCH, Key: account, Value: []byte(`{"tax":1}`), Unconditional: true, Run: account})
			ofFee, ofTax := plan(line), plan(account)
			started := make(chan struct{})
			go func() {
				defer close(started)
				time.Sleep(-delay)
				s.finishRollback(ofFee, recantpb.RollbackAction_ROLLBACK_ACTION_START)
			}()
			time.Sleep(delay)
			s.finishRollback(ofTax, recantpb.RollbackAction_ROLLBACK_ACTION_START)
			<-started
			if counts := s.rollback(ofFee).Counts; counts.Reverted != 2 && (counts.Conflict != 2 || counts.Linked != 1) {
				t.Errorf("after %v: %v", delay, counts)
			}
		}
	})
}
