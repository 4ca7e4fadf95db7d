package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/base/knownbug"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/store/archive/archivetest"
	"github.com/harbor-mutual/recant/recantpb"
)

func (s *scenario) create(keys ...string) {
	for _, key := range keys {
		demand(s, recantpb.RecantClient.Write, &recantpb.WriteRequest{Writes: []*recantpb.Write{{Op: recantpb.Op_OP_PUT, Key: key, Value: []byte(`{}`)}}})
	}
}

func TestAnActorsOldChangesToOtherKeysHoldUpNoRecentRollback(t *testing.T) {
	slow.Test(t)
	type api = recantpb.RecantClient
	for name, sel := range map[string]*recantpb.Selector{
		"a prefix": {Actors: []string{"fix"}, AllTime: true, Prefix: "aged/"},
		"keys":     {Actors: []string{"fix"}, AllTime: true, Keys: []string{"aged/0"}},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, archiveShape(), func(s *scenario) {
				for i := range 10 { // some are in each group
					key := fmt.Sprint("other/", i)
					s.create(key)
					s.patch("fix", "", key, `{"p":1}`)
				}
				vault := s.age(30 * time.Second)
				vault.Set(archivetest.Down)
				s.emptyCaches()
				s.patch("fix", "", "aged/0", `{"premium":0}`)
				get := &recantpb.GetRollbackRequest{Id: demand(s, api.CreateRollback, &recantpb.CreateRollbackRequest{Select: sel}).Id}
				time.Sleep(20 * time.Second) // of simulated time
				var broken error
				if status := demand(s, api.GetRollback, get); status.State != recantpb.RollbackState_ROLLBACK_STATE_COMPLETE {
					broken = fmt.Errorf("the rollback waits: %v", status)
				}
				knownbug.Shows(s.t, "old-changes-elsewhere-hold-up-rollback", broken)
				vault.Set(archivetest.Sound)
				s.awaitRollback(get.Id)
				s.wantOutcomes(demand(s, api.GetRollback, get), 1, 0)
			})
		})
	}
}

// conflictOverOldResolve returns a recent conflict, whose later change resolves one over archived changes. The archive is then down.
func (s *scenario) conflictOverOldResolve(action recantpb.ResolveAction) (*recantpb.GetConflictRequest, *archivetest.Memory) {
	s.create("home")
	s.patch("fix-1", "", "home", `{"p":1}`)
	s.patch("ann", "", "home", `{"q":1}`)
	old := s.undo("fix-1")
	s.awaitRollback(old)
	vault := s.age(30 * time.Second)
	head := s.patch("fix-2", "", "home", `{"r":1}`)
	demand(s, recantpb.RecantClient.Resolve, &recantpb.ResolveRequest{Id: old, Key: "home", Action: action, IfVersion: head.Version})
	vault.Set(archivetest.Down)
	s.emptyCaches()
	get := &recantpb.GetConflictRequest{Id: s.undo("fix-2"), Key: "home"}
	s.awaitRollback(get.Id)
	return get, vault
}

func namesArchive(err error) bool {
	return recantpb.CodeOf(err) == recantpb.Code_CODE_UNAVAILABLE && strings.Contains(err.Error(), "archive")
}

// Before format 4 a resolve notes nothing of what it read, so only the archive can tell whether a merge is sound.
func TestAResolveOfAnOldConflictHidesNoRecentOne(t *testing.T) {
	slow.Test(t)
	beginWithEarlierRules(t)
	type api = recantpb.RecantClient
	for _, action := range []recantpb.ResolveAction{recantpb.ResolveAction_RESOLVE_ACTION_MERGE, recantpb.ResolveAction_RESOLVE_ACTION_RESTORE} {
		t.Run(action.String(), func(t *testing.T) {
			runScenario(t, archiveShape(), func(s *scenario) {
				get, vault := s.conflictOverOldResolve(action)
				away := demand(s, api.GetConflict, get)
				if away.Merged != nil || !strings.Contains(away.NoMerge, "archive") {
					s.t.Errorf("with the archive down, the detail is %v", away)
				}
				demand(s, api.GroupConflicts, &recantpb.GroupConflictsRequest{Id: get.Id, By: []recantpb.Facet{recantpb.Facet_FACET_FIELDS}})

				// Nothing may take the conflict for one that cannot be merged, now or from the cache.
				byMerge := &recantpb.GroupConflictsRequest{Id: get.Id, By: []recantpb.Facet{recantpb.Facet_FACET_MERGEABLE}}
				unmergeable := &recantpb.GroupConflictsRequest{Id: get.Id, Filter: &recantpb.ConflictFilter{Mergeable: new(false)}}
				for _, req := range []*recantpb.GroupConflictsRequest{byMerge, unmergeable} {
					if got, err := call(s.machines[1], api.GroupConflicts, req); !namesArchive(err) {
						s.t.Errorf("%v gave %v, %v", req, got, err)
					}
				}
				vault.Set(archivetest.Sound)
				s.await(func() error { _, err := call(s.machines[1], api.GroupConflicts, byMerge); return err })
				back := demand(s, api.GetConflict, get)
				if groups := demand(s, api.GroupConflicts, byMerge).Groups; back.Merged == nil || len(groups) != 1 || !groups[0].GetMergeable() {
					s.t.Errorf("with the archive back, the detail is %v and the groups %v", back, groups)
				}
				away.AsOf, away.Merged, away.NoMerge = back.AsOf, back.Merged, back.NoMerge
				if !proto.Equal(away, back) {
					s.t.Errorf("apart from the merge, the detail was %v, and is %v", away, back)
				}
			})
		})
	}
}

func TestARecentConflictOverAnOldResolveCanBeMerged(t *testing.T) {
	runScenario(t, archiveShape(), func(s *scenario) {
		const merge = recantpb.ResolveAction_RESOLVE_ACTION_MERGE
		get, _ := s.conflictOverOldResolve(merge)
		head := demand(s, recantpb.RecantClient.GetConflict, get).Current.Version
		byMerge := &recantpb.GroupConflictsRequest{Id: get.Id, By: []recantpb.Facet{recantpb.Facet_FACET_MERGEABLE}}
		if groups := mustCall(s.machines[1], api.GroupConflicts, byMerge).Groups; len(groups) != 1 || !groups[0].GetMergeable() {
			t.Errorf("the groups are %v", groups)
		}
		mustCall(s.machines[1], api.Resolve, &recantpb.ResolveRequest{Id: get.Id, Key: get.Key, Action: merge, IfVersion: head})
		if value := demand(s, api.GetConflict, get).Current.Value; string(value) != `{"q":1}` {
			t.Errorf("the merge wrote %s", value)
		}
	})
}

func TestARecentConflictOverAnOldResolveCanBeRestoredInBulk(t *testing.T) {
	type api = recantpb.RecantClient
	runScenario(t, archiveShape(), func(s *scenario) {
		get, _ := s.conflictOverOldResolve(recantpb.ResolveAction_RESOLVE_ACTION_MERGE)
		job := demand(s, api.CreateResolution, &recantpb.CreateResolutionRequest{Id: get.Id, Action: recantpb.ResolveAction_RESOLVE_ACTION_RESTORE})
		s.await(func() error {
			got, err := call(s.machines[1], api.GetResolution, &recantpb.GetResolutionRequest{Id: get.Id, Job: job.Id})
			if err == nil && (got.State != recantpb.RollbackState_ROLLBACK_STATE_COMPLETE || got.Counts.GetResolved() != 1) {
				err = fmt.Errorf("the job should resolve the conflict: %v", got)
			}
			return err
		})
	})
}

func TestARestoreOfAnOldValueStillForbidsAMergeWithoutTheArchive(t *testing.T) {
	runScenario(t, archiveShape(), func(s *scenario) {
		s.create("home")
		s.patch("fix-1", "", "home", `{"p":1}`)
		s.patch("ann", "", "home", `{"q":1}`)
		old := s.undo("fix-1")
		s.awaitRollback(old)
		vault := s.age(30 * time.Second)
		head := s.patch("fix-2", "", "home", `{"q":null}`)
		demand(s, api.Resolve, &recantpb.ResolveRequest{Id: old, Key: "home", Action: recantpb.ResolveAction_RESOLVE_ACTION_RESTORE, IfVersion: head.Version})
		vault.Set(archivetest.Down)
		s.emptyCaches()
		id := s.undo("fix-2")
		s.awaitRollback(id)
		if why := demand(s, api.GetConflict, &recantpb.GetConflictRequest{Id: id, Key: "home"}).NoMerge; !strings.Contains(why, "replaced the whole record") {
			t.Errorf("the detail says %q", why)
		}
	})
}

func TestARecentConflictOverAWriteThatResolvedAnOldOneCanBeMerged(t *testing.T) {
	slow.Test(t)
	runScenario(t, archiveShape(), func(s *scenario) {
		s.create("home")
		read := s.patch("bob", "", "home", `{"z":1}`)
		s.patch("fix-1", "", "home", `{"p":1}`)
		s.patch("ann", "", "home", `{"q":1}`)
		old := s.undo("fix-1")
		s.awaitRollback(old)
		vault := s.age(30 * time.Second)
		head := s.patch("fix-2", "", "home", `{"r":1}`)
		answer(s, api.Write, &recantpb.WriteRequest{Writes: []*recantpb.Write{{
			Op: recantpb.Op_OP_PUT, Key: "home", Value: []byte(`{"q":1,"r":1,"z":1}`), IfVersion: head.Version, Resolves: old,
			Reads: []*recantpb.Ref{{Key: "home", Version: read.Version}},
		}}})
		vault.Set(archivetest.Down)
		s.emptyCaches()
		get := &recantpb.GetConflictRequest{Id: s.undo("fix-2"), Key: "home"}
		s.awaitRollback(get.Id)
		var broken error
		if why := demand(s, api.GetConflict, get).NoMerge; strings.Contains(why, "archive") {
			broken = errors.New(why)
		}
		knownbug.Shows(s.t, "old-resolve-hides-recent-conflict", broken)
		vault.Set(archivetest.Sound)
		s.await(func() (err error) {
			if d := demand(s, api.GetConflict, get); d.Merged == nil {
				err = fmt.Errorf("with the archive back, the detail is %v", d)
			}
			return err
		})
	})
}
