package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestARollbackOfListedChangesEndsThoughOneIsLost(t *testing.T) {
	slow.Test(t)
	runRevival(t, func(r *lossAhead) {
		var id string
		r.whileAway(func() {
			listed := &recantpb.Selector{Changes: []*recantpb.Ref{r.overwrite("job", r.keyIn(0, "rate/"), "1"), r.overwrite("job", r.keyIn(r.apart, "rate/"), "1")}}
			for id == "" || int(r.layout.GroupOf("_rollback/"+id)) != r.apart {
				id = answer(r.scenario, api.CreateRollback, &recantpb.CreateRollbackRequest{Select: listed, DryRun: true}).Id
			}
			r.await(func() error {
				_, err := call(r.machines[0], api.ControlRollback, &recantpb.ControlRollbackRequest{Id: id, Action: recantpb.RollbackAction_ROLLBACK_ACTION_START})
				return err
			})
			r.awaitRollback(id)
		})
		if done := r.finishRollback(id, recantpb.RollbackAction_ROLLBACK_ACTION_RESUME); done.Counts.Reverted != 1 {
			t.Errorf("the rollback ends as %v", done)
		}
		r.requireConflicts(id)
	})
}

func TestAGapHasTheCommitTimeOfATransactionThatItsSurvivorHadLocked(t *testing.T) {
	slow.Test(t)
	cross(t, func(x *crossing) {
		x.strand(decided)
		x.locker.overwrite("ann", x.keyInGroup("later/", 0))
		left, lost := x.coordinator, slices.DeleteFunc(slices.Clone(x.machines[:3]), func(m *machine) bool { return m == x.coordinator })
		killSettled(left)
		startAll(x.deciders[1:]...)
		x.await(func() error { _, err := get(x.locker, x.locked); return err })
		commit := mustCall(x.decider, api.Get, &recantpb.GetRequest{Keys: []string{x.anchor}}).Records[0].Version
		x.destroy(lost...)
		left.start()
		x.standIn(left, lost...)
		x.recoverWithLoss(left)
		if past := mustCall(left, api.Get, &recantpb.GetRequest{Keys: []string{x.locked}, AsOf: commit}); len(past.Gaps) == 0 {
			t.Errorf("the version that it had then is lost, and the reply is %v", past)
		}
	})
}

func TestAGapThatAFencedDiskShowsLastsUntilTheRecovery(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		var lastServed uint64
		_, preferFenced := s.vouchWrongly(func() {
			lastServed = s.machines[0].overwrite("ann", "policy/lost").Version + uint64(time.Second)
		}, func() {})
		if scan := answer(s, api.Scan, &recantpb.ScanRequest{Prefix: "policy/", AsOf: lastServed}); len(scan.Gaps) == 0 {
			t.Errorf("a scan of that moment had the lost write, and is now %v", scan)
		}
		preferFenced()
	})
}
