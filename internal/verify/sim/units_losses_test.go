package sim

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/store/archive/archivetest"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestRecentTransactionsAreUndoneWithoutTheArchive(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(archiveShape(), 3, 2), func(s *scenario) {
		f := s.openFirm(12)
		f.post(s.t.Context(), "good", 0, f.books)
		vault := s.age(30 * time.Second)
		vault.Set(archivetest.Down)
		s.emptyCaches()
		f.interruptUndo()
		s.awaitRollback(f.undos[0])
		d := demand(s, api.GetConflict, &recantpb.GetConflictRequest{Id: f.undos[0], Key: bookKey(1, 1)})
		demand(s, api.Resolve, &recantpb.ResolveRequest{Id: f.undos[0], Key: d.Conflict.Key, Action: recantpb.ResolveAction_RESOLVE_ACTION_RESTORE, IfVersion: d.Current.Version})
		vault.Set(archivetest.Sound)
		f.undos = append(f.undos, demand(s, api.CreateRollback, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Run: "good"}}).Id)
		s.awaitRollback(f.undos[1])
		f.lookAndClose()
	})
}

// One group goes back to before the reverts, which tears their transactions.
func TestAnUndoThatARecoveryHasTornIsMended(t *testing.T) {
	slow.Test(t)
	for _, linked := range []bool{true, false} {
		t.Run(fmt.Sprint("its units are kept: ", linked), func(t *testing.T) {
			runScenario(t, withGroups(oneGroup(3), 9, 3), func(s *scenario) {
				s.awaitRest()
				f := s.openFirm(30)
				f.post(s.t.Context(), "bad", 0, f.books)
				s.must(f.client.Close())
				behind := []*machine{s.machines[2], s.machines[5], s.machines[8]}
				if !linked {
					killSettled(behind...)
				}
				id := demand(s, api.CreateRollback, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Run: "bad", Prefix: "firm/1/"}, DryRun: true}).Id
				demand(s, api.ListConflicts, &recantpb.ListConflictsRequest{Id: id})
				if linked {
					killSettled(behind...)
				}
				demand(s, api.ControlRollback, &recantpb.ControlRollbackRequest{Id: id, Action: starting})
				s.awaitRollback(id)

				g := 1 + s.layout.GroupOf("_rollback/"+id)%2
				lost := slices.Clone(s.machines[3*g:][:2])
				s.destroy(lost...)
				startAll(behind...)
				s.standIn(behind[g], lost...)
				s.recoverWithLoss(behind[g])
				s.awaitRest()
				if status := demand(s, api.GetRollback, &recantpb.GetRollbackRequest{Id: id}); linked {
					demand(s, api.ControlRollback, &recantpb.ControlRollbackRequest{Id: id, Action: resuming})
				} else if status.State != recantpb.RollbackState_ROLLBACK_STATE_CANCELLED || status.Units.GetRefusal() == "" {
					s.t.Fatalf("it should be cancelled, and say why: %v", status)
				} else {
					demand(s, api.ListConflicts, &recantpb.ListConflictsRequest{Id: id})
					id = demand(s, api.CreateRollback, &recantpb.CreateRollbackRequest{Select: status.Select}).Id
				}
				s.awaitRollback(id)
				for _, account := range demand(s, api.Read, &recantpb.ReadRequest{Keys: bookKeys(0, f.books)}).Records {
					if balance, _ := strconv.Atoi(string(account.Value)); balance != 0 {
						s.t.Fatalf("%s is left at %d by %v", account.Key, balance, demand(s, api.GetRollback, &recantpb.GetRollbackRequest{Id: id}))
					}
				}
				if n := demand(s, api.GetRollback, &recantpb.GetRollbackRequest{Id: id}).Counts; int(n.Keys) != 3*f.books || n.Conflict != 0 || linked && n.Reverted != n.Keys {
					s.t.Errorf("the counts are %v", n)
				}
			})
		})
	}
}
