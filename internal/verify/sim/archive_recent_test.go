package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/base/knownbug"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/conflict/review"
	"github.com/harbor-mutual/recant/internal/store/archive/archivetest"
	"github.com/harbor-mutual/recant/recantpb"
)

// loseArchive also restarts the nodes, which empties their caches.
func (s *scenario) loseArchive(vault *archivetest.Memory) {
	vault.Set(archivetest.Down)
	for _, m := range s.machines {
		m.stop()
	}
	startAll(s.machines...)
	s.awaitHealth()
}

func TestAScanOfAnArchivedMomentHoldsUpNoRecentRollback(t *testing.T) {
	runScenario(t, archiveShape(), func(s *scenario) {
		old := answer(s, api.Transact, settingAll("0", "aged/0", "aged/1", "aged/2", "aged/3")).Results[0].Version
		vault := s.age(5 * time.Second)
		answer(s, api.Configure, &recantpb.ConfigureRequest{KeepLocalS: 3600})
		s.loseArchive(vault)
		s.edit("job", 99)
		answer(s, api.Write, &recantpb.WriteRequest{Writes: []*recantpb.Write{
			{Op: recantpb.Op_OP_PUT, Key: "report", Value: []byte("1"), Scans: []*recantpb.ScanRange{{Prefix: "aged/", AsOf: old}}},
		}})
		s.awaitRollback(s.undo("job"))
		vault.Set(archivetest.Sound)
	})
}

func TestARecentConflictThatAnOldUndoOvertookIsSettledWithoutTheArchive(t *testing.T) {
	runScenario(t, archiveShape(), func(s *scenario) {
		answer(s, api.Transact, settingAll("0", "aged/0", "aged/1"))
		vault := s.age(5 * time.Second)
		answer(s, api.Configure, &recantpb.ConfigureRequest{KeepLocalS: 3600})
		s.editSome("ann", 99, 1)
		first := s.undo("ann")
		s.awaitRollback(first)
		s.awaitRollback(s.undo("clerk-2"))
		id := answer(s, api.CreateRollback, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Rollback: first}}).Id
		s.awaitRollback(id)
		req := &recantpb.GetConflictRequest{Id: id, Key: "aged/0"}
		want := answer(s, api.GetConflict, req)
		s.loseArchive(vault)
		got := answer(s, api.GetConflict, req)
		if want.AsOf = got.AsOf; !proto.Equal(got, want) {
			t.Errorf("without the archive, the detail is\n%v, want\n%v", got, want)
		}
		answer(s, api.GroupConflicts, &recantpb.GroupConflictsRequest{Id: id, By: []recantpb.Facet{recantpb.Facet_FACET_ACTORS, recantpb.Facet_FACET_MERGEABLE}})
		answer(s, api.Resolve, &recantpb.ResolveRequest{Id: id, Key: req.Key, Action: recantpb.ResolveAction_RESOLVE_ACTION_RESTORE, IfVersion: got.Current.Version})
		vault.Set(archivetest.Sound)
	})
}

// The changes that a restore would discard are then themselves in the archive.
func TestAConflictOverArchivedChangesThatWereBroughtBackIsShownWithoutThem(t *testing.T) {
	runScenario(t, archiveShape(), func(s *scenario) {
		finish := func(id string) string { s.awaitRollback(id); return id }
		undoRollback := func(id string) string {
			return finish(answer(s, api.CreateRollback, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Rollback: id}}).Id)
		}
		s.create("home")
		s.patch("bob", "", "home", `{"p":1}`)
		old := finish(s.undo("bob"))
		vault := s.age(5 * time.Second)
		answer(s, api.Configure, &recantpb.ConfigureRequest{KeepLocalS: 3600})
		s.patch("ann", "", "home", `{"q":1}`)
		first := finish(s.undo("ann"))
		undoRollback(old)
		req := &recantpb.GetConflictRequest{Id: undoRollback(first), Key: "home"}
		s.loseArchive(vault)
		if d := answer(s, api.GetConflict, req); d.NoMerge != review.NeedsArchive || !slices.Contains(d.Actors, review.Unread) {
			t.Errorf("without the archive, the detail has the actors %q, and says %q", d.Actors, d.NoMerge)
		}
		_, err := call(s.machines[1], api.GroupConflicts, &recantpb.GroupConflictsRequest{Id: req.Id, Filter: &recantpb.ConflictFilter{Actors: []string{"bob"}}})
		if err != nil && !namesArchive(err) {
			t.Errorf("a filter by actor gave %v", err)
		}
		knownbug.Shows(s.t, "recent-overtaken-conflict-needs-archive", err)
		vault.Set(archivetest.Sound)
		s.await(func() (err error) {
			if d := answer(s, api.GetConflict, req); !slices.Equal(d.Actors, []string{"bob"}) || d.MoreLinked {
				err = fmt.Errorf("the detail is still %v", d)
			}
			return err
		})
	})
}

func TestAShardThatReturnsFinishesItsTransactionsWithoutTheArchive(t *testing.T) {
	slow.Test(t)
	cross(t, func(x *crossing) {
		vault := x.useArchive(2 * time.Second)
		x.holdAt(decided, 500*time.Millisecond)
		x.abandon()
		x.locker.kill()
		for i := range 400 {
			x.await(func() error {
				_, err := call(x.decider, api.Transact, settingAll(fmt.Sprint(i+2), x.anchor))
				return err
			})
		}
		time.Sleep(20 * time.Second) // for as long as history that may leave takes to do so
		vault.Set(archivetest.Down)
		for _, m := range x.deciders { // which empties their caches
			m.stop()
			m.start()
		}
		startAll(x.locker, x.coordinator)
		x.await(func() error { _, err := get(x.locker, x.locked); return err })
		x.requireValue(x.locker, x.locked, "1")
		vault.Set(archivetest.Sound)
	})
}
