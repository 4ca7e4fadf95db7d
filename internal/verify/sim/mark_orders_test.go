package sim

import (
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// planAt makes plans until one has its record in a group.
func (p *markingPlan) planAt(home int) {
	for p.plan(); int(p.layout.GroupOf("_rollback/"+p.id)) != home; p.plan() {
		p.control(recantpb.RollbackAction_ROLLBACK_ACTION_CANCEL)
	}
	p.awaitPlanned()
}

func (p *markingPlan) awaitMarks() (left int) {
	p.t.Helper()
	p.await(func() (err error) { left, err = p.wrongMarks(p.machines[0]); return err })
	return left
}

func TestDamageThatARecoveryBringsBackIsMarkedAgain(t *testing.T) {
	slow.Test(t)
	runRevival(t, func(r *lossAhead) {
		p := r.damage(40)
		time.Sleep(time.Second)
		r.whileAway(func() { p.planAt(r.apart); r.finishRollback(p.id, recantpb.RollbackAction_ROLLBACK_ACTION_START) })
		if p.awaitMarks() == 0 {
			t.Error("no revert was lost")
		}
	})
}

func TestAPlanMarksAgainIfARecoveryLosesItsCancel(t *testing.T) {
	slow.Test(t)
	runRevival(t, func(r *lossAhead) {
		p := r.damage(40)
		p.planAt(0)
		r.whileAway(func() { p.control(recantpb.RollbackAction_ROLLBACK_ACTION_CANCEL) })
		p.awaitMarks()
	})
}

func TestOpenConflictsKeepTheirMarksThroughACancel(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		p := s.planAndMark(2000)
		s.slowLinks(40*time.Millisecond, s.machines...)
		p.control(recantpb.RollbackAction_ROLLBACK_ACTION_START)
		cancelled := make(chan struct{})
		go func() { defer close(cancelled); p.control(recantpb.RollbackAction_ROLLBACK_ACTION_CANCEL) }()
		defer func() { <-cancelled }()
		for range 30 {
			if bill, err := get(s.machines[0], "bill"); err != nil || len(bill.OpenConflicts) == 0 {
				t.Fatalf("a get has %v, %v", bill, err)
			}
		}
	})
}

func TestAPlanThatIsStartedWhileItLinksMarks(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		p, linked := s.damage(8000), settingAll("9", "linked/a", "linked/b")
		linked.Writes[0].Actor, linked.Writes[1].Actor = "job", "job"
		answer(s, api.Transact, linked)
		s.slowLinks(40*time.Millisecond, s.machines...)
		p.plan()
		p.control(recantpb.RollbackAction_ROLLBACK_ACTION_START)
		p.control(recantpb.RollbackAction_ROLLBACK_ACTION_PAUSE)
		s.slowLinks(-40*time.Millisecond, s.machines...)
		if p.awaitMarks() == 0 {
			t.Error("the pause came too late")
		}
	})
}

func TestIfCleanFailsOnlyTheItemsOfAShardThatIsDown(t *testing.T) {
	withAGroupDown(t, func(s *scenario, via *machine, up cluster.GroupID) {
		batch := &recantpb.WriteRequest{Writes: settingAll("1", s.keyInGroup("k", 0), s.keyInGroup("k", up)).Writes}
		batch.Writes[0].IfClean, batch.Writes[1].IfClean = true, true
		resp, err := call(via, api.Write, batch)
		if err != nil || resp.Results[0].Error.GetCode() != recantpb.Code_CODE_UNAVAILABLE || resp.Results[1].Error != nil {
			t.Errorf("the batch got %v, %v", resp, err)
		}
	})
}
