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

func (s *scenario) patch(actor, run, key, value string) *recantpb.Ref {
	s.t.Helper()
	w := &recantpb.Write{Op: recantpb.Op_OP_PATCH, Key: key, Value: []byte(value), Actor: actor, Run: run, Unconditional: true}
	result := demand(s, recantpb.RecantClient.Write, &recantpb.WriteRequest{Writes: []*recantpb.Write{w}}).Results[0]
	if result.Error != nil {
		s.t.Fatal(result.Error)
	}
	return &recantpb.Ref{Key: key, Version: result.Version}
}

// planAndUndo returns the rollback's last status, once it has looked at its conflicts.
func (s *scenario) planAndUndo(sel *recantpb.Selector) *recantpb.Rollback {
	type api = recantpb.RecantClient
	id := demand(s, api.CreateRollback, &recantpb.CreateRollbackRequest{Select: sel, DryRun: true}).Id
	s.await(func() error {
		plan, err := call(s.machines[1], api.GetRollback, &recantpb.GetRollbackRequest{Id: id})
		if err == nil && plan.State != recantpb.RollbackState_ROLLBACK_STATE_PLANNED {
			err = fmt.Errorf("the plan should end: %v", plan)
		}
		return err
	})
	demand(s, api.PreviewRollback, &recantpb.PreviewRollbackRequest{Id: id})
	demand(s, api.ControlRollback, &recantpb.ControlRollbackRequest{Id: id, Action: recantpb.RollbackAction_ROLLBACK_ACTION_START})
	s.awaitRollback(id)
	demand(s, api.GroupConflicts, &recantpb.GroupConflictsRequest{Id: id, By: []recantpb.Facet{recantpb.Facet_FACET_ACTORS}})
	return demand(s, api.GetRollback, &recantpb.GetRollbackRequest{Id: id})
}

func (s *scenario) wantOutcomes(status *recantpb.Rollback, reverted, conflict uint64) {
	s.t.Helper()
	if n := status.Counts; n.Reverted != reverted || n.Conflict != conflict || n.Keys != reverted+conflict {
		s.t.Errorf("%d keys should be reverted and %d be conflicts: %v", reverted, conflict, status)
	}
}

func TestRecentChangesAreUndoneWithNoArchiveHoweverTheyAreSelected(t *testing.T) {
	slow.Test(t)
	var all []string
	for i := range 20 {
		all = append(all, fmt.Sprint("aged/", i))
	}
	var young []string
	for i := range 40 {
		young = append(young, fmt.Sprint("young/", i))
	}
	for name, c := range map[string]struct {
		sel    *recantpb.Selector
		recent bool
	}{
		"an actor and a prefix": {sel: &recantpb.Selector{Actors: []string{"fix"}, Prefix: "aged/", AllTime: true}},
		"a run and a prefix":    {sel: &recantpb.Selector{Run: "7", Prefix: "aged/"}},
		"a run and keys":        {sel: &recantpb.Selector{Run: "7", Keys: append(young, all...)}},
		"an actor from a time":  {sel: &recantpb.Selector{Actors: []string{"fix"}, Prefix: "aged/"}, recent: true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, archiveShape(), func(s *scenario) {
				vault := s.age(30 * time.Second)
				vault.Set(archivetest.Down)
				s.emptyCaches()
				first := s.patch("fix", "7", all[0], `{"premium":0}`)
				s.patch("fix", "7", all[1], `{"premium":0}`)
				s.patch("ann", "", all[1], `{"tax":0}`)
				if c.recent {
					c.sel.From = first.Version
				}
				status := s.planAndUndo(c.sel)
				if s.wantOutcomes(status, 1, 1); len(status.BeforeFrom) > 0 {
					t.Errorf("the job wrote nothing earlier: %v", status)
				}
				vault.Set(archivetest.Sound)
			})
		})
	}
}

func TestAStatusSaysWhenTheHourBeforeFromIsOutOfReach(t *testing.T) {
	slow.Test(t)
	runScenario(t, archiveShape(), func(s *scenario) {
		vault := s.age(30 * time.Second)
		vault.Set(archivetest.Down)
		s.emptyCaches()
		s.patch("clerk-0", "", "aged/1", `{"premium":0}`)
		from := s.patch("clerk-0", "", "aged/0", `{"premium":0}`).Version
		status := s.planAndUndo(&recantpb.Selector{Actors: []string{"clerk-0"}, From: from})
		s.wantOutcomes(status, 1, 0)
		if found := status.BeforeFrom; len(found) != 2 || found[0].Name != "(archived)" || found[1].Changes != 1 || !strings.Contains(fmt.Sprint(status.Warnings), "The archive did not answer") {
			t.Errorf("the status should have one earlier change, and say what it could not check: %v", status)
		}
		vault.Set(archivetest.Sound)
	})
}

// The old changes share their reads, so the record of one rests on another's.
func TestAPlanToRestoreAnOldBatchNeedsNoArchive(t *testing.T) {
	slow.Test(t)
	runScenario(t, archiveShape(), func(s *scenario) {
		s.planAndUndo(&recantpb.Selector{Actors: []string{"nobody"}, AllTime: true})
		vault := s.age(30 * time.Second)
		vault.Set(archivetest.Down)
		s.emptyCaches()
		s.edit("fix", 9999)
		s.wantOutcomes(s.planAndUndo(&recantpb.Selector{Actors: []string{"fix"}, AllTime: true}), 20, 0)
		vault.Set(archivetest.Sound)
	})
}

func TestARecentRevertOfOldChangesIsUndoneWithNoArchive(t *testing.T) {
	slow.Test(t)
	runScenario(t, archiveShape(), func(s *scenario) {
		demand(s, recantpb.RecantClient.Write, &recantpb.WriteRequest{Writes: []*recantpb.Write{{Op: recantpb.Op_OP_PUT, Key: "home", Value: []byte(`{}`)}}})
		s.patch("job", "", "home", `{"p":1}`)
		old := s.undo("job")
		s.awaitRollback(old)
		vault := s.age(30 * time.Second)
		ofRevert := s.planAndUndo(&recantpb.Selector{Rollback: old}).Id
		ofBatch := s.planAndUndo(&recantpb.Selector{Actors: []string{"clerk-2"}, AllTime: true}).Id
		vault.Set(archivetest.Down)
		s.emptyCaches()
		s.wantOutcomes(s.planAndUndo(&recantpb.Selector{Rollback: ofRevert}), 1, 0)
		s.wantOutcomes(s.planAndUndo(&recantpb.Selector{Rollback: ofBatch}), 20, 0)
		s.requirePremiums(29)
		if again := s.planAndUndo(&recantpb.Selector{Rollback: ofRevert}); again.Counts.AlreadyUndone != 1 {
			t.Errorf("the revert should be undone already: %v", again)
		}
		vault.Set(archivetest.Sound)
	})
}

// haveConflicts returns a rollback of a job in which all 20 policies are conflicts.
func (s *scenario) haveConflicts(job string) (id string) {
	s.edit(job, 9999)
	s.edit("ann", 9998)
	status := s.planAndUndo(&recantpb.Selector{Actors: []string{job}, AllTime: true})
	s.wantOutcomes(status, 0, 20)
	return status.Id
}

func TestAReviewLongAfterTheLastNeedsNoArchive(t *testing.T) {
	runScenario(t, archiveShape(), func(s *scenario) {
		s.haveConflicts("fix-1")
		vault := s.age(30 * time.Second)
		vault.Set(archivetest.Down)
		s.haveConflicts("fix-2")
		vault.Set(archivetest.Sound)
	})
}

// A new leader reads the marks of every rollback with an open conflict before it saves any of theirs.
func TestAnOldOpenConflictHoldsUpNoRecentRollback(t *testing.T) {
	slow.Test(t)
	runScenario(t, archiveShape(), func(s *scenario) {
		demand(s, recantpb.RecantClient.Write, &recantpb.WriteRequest{Writes: []*recantpb.Write{{Op: recantpb.Op_OP_PUT, Key: "home", Value: []byte(`{}`)}}})
		s.patch("fix-1", "", "home", `{"p":1}`)
		s.patch("ann", "", "home", `{"q":1}`)
		s.awaitRollback(s.undo("fix-1"))
		vault := s.age(30 * time.Second)
		vault.Set(archivetest.Down)
		id := s.haveConflicts("fix-2")
		s.emptyCaches()
		for i := range 10 { // some are in each group
			head := s.patch("bob", "", fmt.Sprint("aged/", i), `{"tax":1}`)
			demand(s, recantpb.RecantClient.Resolve, &recantpb.ResolveRequest{Id: id, Key: head.Key, Action: recantpb.ResolveAction_RESOLVE_ACTION_KEEP, IfVersion: head.Version})
		}
		open := demand(s, recantpb.RecantClient.ListConflicts, &recantpb.ListConflictsRequest{Id: id, State: recantpb.ConflictState_CONFLICT_STATE_OPEN})
		if len(open.Conflicts) != 10 {
			t.Errorf("10 conflicts should be open: %v", open)
		}
		vault.Set(archivetest.Sound)
	})
}
