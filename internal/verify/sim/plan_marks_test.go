package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// markingPlan is a job's targets, a bill that is built on one, and a record that is sound.
type markingPlan struct {
	*scenario
	id      string
	targets []string
	bad     *recantpb.Ref
}

func (s *scenario) planAndMark(targets int) *markingPlan {
	p := s.damage(targets)
	p.plan()
	p.awaitPlanned()
	return p
}

func (s *scenario) damage(targets int) *markingPlan {
	via, p := s.machines[0], &markingPlan{scenario: s}
	batch := &recantpb.WriteRequest{}
	for i := range targets {
		p.targets = append(p.targets, fmt.Sprint("target/", i))
		batch.Writes = append(batch.Writes, &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: p.targets[i], Value: []byte("9"), Actor: "job"})
	}
	p.bad = &recantpb.Ref{Key: p.targets[0], Version: answer(s, api.Write, batch).Results[0].Version}
	via.overwrite("billing", "bill", p.bad)
	via.overwrite("billing", "sound")
	return p
}

func (p *markingPlan) plan() {
	p.id = answer(p.scenario, api.CreateRollback, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Actors: []string{"job"}, AllTime: true}, DryRun: true, Mark: true}).Id
}

func (p *markingPlan) awaitPlanned() {
	p.await(func() error {
		if status := p.rollback(p.id); status.State != recantpb.RollbackState_ROLLBACK_STATE_PLANNED {
			return fmt.Errorf("the plan is %v", status.State)
		}
		return nil
	})
}

// wrongMarks requires them on the bill, and on just the targets that are still there. A revert deletes its record.
func (p *markingPlan) wrongMarks(via *machine) (left int, _ error) {
	resp, err := call(via, api.Get, &recantpb.GetRequest{Keys: append([]string{"bill", "sound"}, p.targets...)})
	for _, r := range resp.GetRecords() {
		var want []string
		if r.Key != "sound" && r.Value != nil {
			want, left = []string{p.id}, left+1
		}
		if r.Error != nil || !slices.Equal(r.OpenConflicts, want) {
			return 0, fmt.Errorf("%s read %v", via, r)
		}
	}
	return left - 1, err
}

func (p *markingPlan) requireMarks(via *machine) (left int) {
	p.t.Helper()
	left, err := p.wrongMarks(via)
	p.must(err)
	return left
}

func (p *markingPlan) control(action recantpb.RollbackAction) {
	answer(p.scenario, api.ControlRollback, &recantpb.ControlRollbackRequest{Id: p.id, Action: action})
}

func withAndWithoutRoom(t *testing.T, test func(s *scenario)) {
	slow.Test(t)
	for name, bytes := range map[string]int64{"in memory": 0, "looked up": 1} {
		sh := oneGroup(3)
		sh.markBytes = bytes
		t.Run(name, func(t *testing.T) { runScenario(t, sh, test) })
	}
}

func TestAPlansMarksOutlastLeadersSplitsAndRestarts(t *testing.T) {
	withAndWithoutRoom(t, func(s *scenario) {
		p := s.planAndMark(60)
		leader, others := s.roles()
		via := others[0]
		for i, event := range []func(){
			func() {},
			func() { leader.kill(); s.write(via, 1) },
			func() { leader.start(); s.awaitHealth(); s.splitInto(4); s.awaitGroups(4) },
			func() { s.holdings(s.machines...) }, // which restarts them all
		} {
			event()
			p.requireMarks(via)
			via.awaitMark(via.overwrite("billing", fmt.Sprint("late/", i), p.bad).Key, p.id)
		}
		p.control(recantpb.RollbackAction_ROLLBACK_ACTION_CANCEL)
		for range 2 {
			for _, r := range answer(s, api.Get, &recantpb.GetRequest{Keys: append(p.targets, "bill", "late/3")}).Records {
				if len(r.OpenConflicts) > 0 {
					t.Fatalf("after the cancel, %v", r)
				}
			}
			s.holdings(s.machines...)
		}
	})
}

func TestEachRevertTakesItsPlansMarkOff(t *testing.T) {
	withAndWithoutRoom(t, func(s *scenario) {
		const targets = 8000
		p, via := s.planAndMark(targets), s.machines[0]
		s.slowLinks(40*time.Millisecond, s.machines...)
		p.control(recantpb.RollbackAction_ROLLBACK_ACTION_START)
		p.control(recantpb.RollbackAction_ROLLBACK_ACTION_PAUSE)
		s.slowLinks(-40*time.Millisecond, s.machines...)
		for range 2 {
			s.await(func() error { _, err := p.wrongMarks(via); return err })
			if left := p.requireMarks(via); left == 0 || left == targets {
				t.Fatalf("the pause left %d of the targets", left)
			}
			s.holdings(s.machines...)
		}
		via.awaitMark(via.overwrite("billing", "late", p.bad).Key, p.id)
		s.finishRollback(p.id, recantpb.RollbackAction_ROLLBACK_ACTION_RESUME)
		if left := p.requireMarks(via); left != 0 {
			t.Errorf("%d targets are left", left)
		}
	})
}

// The trace also takes the mark off, but over slow links it comes several round trips later.
func TestARevertsMarkGoesWithoutTheTrace(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		p := s.planAndMark(8000)
		s.slowLinks(40*time.Millisecond, s.machines...)
		p.control(recantpb.RollbackAction_ROLLBACK_ACTION_START)
		for left := p.targets; len(left) > 0; {
			var reverted, rest []string
			for _, r := range answer(s, api.Get, &recantpb.GetRequest{Keys: left}).Records {
				if r.Value == nil {
					reverted = append(reverted, r.Key)
				} else {
					rest = append(rest, r.Key)
				}
			}
			if left = rest; len(reverted) == 0 {
				continue
			}
			for _, r := range answer(s, api.Get, &recantpb.GetRequest{Keys: reverted}).Records {
				if len(r.OpenConflicts) > 0 {
					s.t.Fatalf("a read after the one that showed its revert has %v", r)
				}
			}
		}
	})
}

func TestAnotherRollbacksRevertTakesAPausedPlansMarkOff(t *testing.T) {
	withAndWithoutRoom(t, func(s *scenario) {
		p, via := s.planAndMark(8000), s.machines[0]
		s.slowLinks(40*time.Millisecond, s.machines...)
		p.control(recantpb.RollbackAction_ROLLBACK_ACTION_START)
		p.control(recantpb.RollbackAction_ROLLBACK_ACTION_PAUSE)
		s.slowLinks(-40*time.Millisecond, s.machines...)
		records := answer(s, api.Get, &recantpb.GetRequest{Keys: p.targets}).Records
		i := slices.IndexFunc(records, func(r *recantpb.Record) bool { return r.Value != nil })
		if i < 0 {
			t.Fatal("the pause left no target")
		}
		keys := p.targets[i : i+1]
		other := answer(s, api.CreateRollback, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Actors: []string{"job"}, Keys: keys, AllTime: true}, DryRun: true}).Id
		s.finishRollback(other, recantpb.RollbackAction_ROLLBACK_ACTION_START)
		via.awaitMark(via.overwrite("billing", "late", p.bad).Key, p.id) // so the trace has passed the revert
		if r := answer(s, api.Get, &recantpb.GetRequest{Keys: keys}).Records[0]; r.Value != nil {
			t.Fatalf("the other rollback left %v", r)
		}
		p.requireMarks(via)
		s.holdings(s.machines...)
		p.requireMarks(via)
	})
}

// A single-use key leaves no row for a plain write.
func TestALateAttemptAtAMarkedWriteStaysRefused(t *testing.T) {
	runScenario(t, oneGroup(1), func(s *scenario) {
		p := s.planAndMark(1)
		w := &recantpb.Write{Key: p.bad.Key, Value: []byte("1"), IfVersion: p.bad.Version, IfClean: true, IdempotencyKey: []byte(recantpb.SingleUsePrefix + "0123456789abcdef")}
		first := put(s.machines[0], w)
		p.control(recantpb.RollbackAction_ROLLBACK_ACTION_CANCEL)
		if late := put(s.machines[0], w); first != recantpb.Code_CODE_MARKED || late != first {
			t.Errorf("the write got %v, and its late attempt %v", first, late)
		}
	})
}
