package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/store/archive/archivetest"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestRecentChangesToOnceRevertedRecordsNeedNoArchive(t *testing.T) {
	slow.Test(t)
	type api = recantpb.RecantClient
	runScenario(t, archiveShape(), func(s *scenario) {
		via := s.machines[0]
		write := func(op recantpb.Op, actor, key, value string) *recantpb.Ref {
			w := &recantpb.Write{Op: op, Key: key, Value: []byte(value), Actor: actor, Unconditional: op == recantpb.Op_OP_PATCH}
			return &recantpb.Ref{Key: key, Version: mustCall(via, api.Write, &recantpb.WriteRequest{Writes: []*recantpb.Write{w}}).Results[0].Version}
		}
		for _, key := range []string{"plain", "edited"} {
			write(recantpb.Op_OP_PUT, "clerk", key, `{"p":1,"q":1}`)
			write(recantpb.Op_OP_PATCH, "job", key, `{"p":2}`)
		}
		via.undoJob()
		vault := s.age(30 * time.Second)
		vault.Set(archivetest.Down)
		s.emptyCaches()

		undo := func(bad *recantpb.Ref) (plan *recantpb.Rollback) {
			id := mustCall(via, api.CreateRollback, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Changes: []*recantpb.Ref{bad}}, DryRun: true}).Id
			s.await(func() (err error) {
				if plan = mustCall(via, api.GetRollback, &recantpb.GetRollbackRequest{Id: id}); plan.State != recantpb.RollbackState_ROLLBACK_STATE_PLANNED {
					err = fmt.Errorf("the plan should end: %v", plan)
				}
				return err
			})
			mustCall(via, api.ControlRollback, &recantpb.ControlRollbackRequest{Id: id, Action: recantpb.RollbackAction_ROLLBACK_ACTION_START})
			s.awaitRollback(id)
			return plan
		}
		if plan := undo(write(recantpb.Op_OP_PATCH, "a", "plain", `{"p":9}`)); len(plan.BringsBack) != 1 || plan.BringsBack[0].Name != "(archived)" || len(plan.Warnings) != 1 {
			t.Errorf("the plan should say what it could not check: %v", plan)
		}

		first, second := write(recantpb.Op_OP_PATCH, "a", "edited", `{"p":9}`), write(recantpb.Op_OP_PATCH, "b", "edited", `{"q":9}`)
		head := write(recantpb.Op_OP_PATCH, "clerk", "edited", `{"r":1}`)
		for _, plan := range []*recantpb.Rollback{undo(first), undo(second)} {
			head = mustCall(via, api.Resolve, &recantpb.ResolveRequest{Id: plan.Id, Key: head.Key, Action: recantpb.ResolveAction_RESOLVE_ACTION_MERGE, IfVersion: head.Version})
		}
		if record, err := get(via, head.Key); string(record.GetValue()) != `{"p":1,"q":1,"r":1}` {
			t.Errorf("after both merges: %v, %v", record, err)
		}
		vault.Set(archivetest.Sound)
	})
}

func (s *scenario) emptyCaches() {
	for _, m := range s.machines {
		m.stop()
		m.start()
		s.awaitHealth()
	}
	time.Sleep(5 * time.Second) // each preferred leader takes its group
}

func TestAStatusSaysWhenItCannotTellWhichRevertsWerePutBack(t *testing.T) {
	type api = recantpb.RecantClient
	runScenario(t, archiveShape(), func(s *scenario) {
		via := s.machines[0]
		undoNewest := func(keys ...string) string {
			sel := &recantpb.Selector{}
			for _, key := range keys {
				record, _ := get(via, key)
				sel.Changes = append(sel.Changes, &recantpb.Ref{Key: key, Version: record.GetVersion()})
			}
			id := mustCall(via, api.CreateRollback, &recantpb.CreateRollbackRequest{Select: sel}).Id
			s.awaitRollback(id)
			return id
		}
		for _, key := range []string{"home", "car", "home", "car"} {
			mustCall(via, api.Write, &recantpb.WriteRequest{Writes: []*recantpb.Write{{Op: recantpb.Op_OP_PUT, Key: key, Value: []byte(`{}`), Overwrite: true}}})
		}
		first := undoNewest("home")
		list := undoNewest("home", "car")
		undoNewest("car")
		vault := s.age(30 * time.Second)
		vault.Set(archivetest.Down)
		s.emptyCaches()

		undoneBy := func(name string) error {
			status := mustCall(via, api.GetRollback, &recantpb.GetRollbackRequest{Id: first})
			if by := status.UndoneBy; len(by) != 1 || by[0].Name != name || by[0].Count != 1 || !strings.Contains(fmt.Sprint(status.Warnings), "have since been undone") {
				return fmt.Errorf("one key should be undone by %s: %v", name, status)
			}
			return nil
		}
		if err := undoneBy("(unchecked)"); err != nil {
			t.Error(err)
		}
		vault.Set(archivetest.Sound)
		s.await(func() error { return undoneBy(list) })
	})
}
