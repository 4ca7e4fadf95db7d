package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// The undo of the tax makes the account clean, at about the moment at which the undo of the fee judges it.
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
		var delay time.Duration
		for left, round := 0, 0; left < 8; round++ {
			account, line := fmt.Sprint("account/", round), fmt.Sprint("line/", round)
			fee := settingAll(`{"fee":1}`, account, line)
			fee.Writes[0].Run, fee.Writes[1].Run = line, line
			answer(s, api.Transact, fee)
			answer(s, api.Write, &recantpb.WriteRequest{Writes: []*recantpb.Write{{Op: recantpb.Op_OP_PATCH, Key: account, Value: []byte(`{"tax":1}`), Unconditional: true, Run: account}}})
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
			if counts := s.rollback(ofFee).Counts; counts.Reverted == 2 && delay < time.Second {
				delay += 15 * time.Millisecond
			} else if counts.Conflict == 2 && counts.Linked == 1 {
				delay, left = delay-15*time.Millisecond, left+1
			} else {
				t.Fatalf("after %v: %v", delay, counts)
			}
		}
	})
}
