package sim

import (
	"fmt"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/recantpb"
)

// runUnfinalized begins in the previous format, with this build on every node.
func runUnfinalized(t *testing.T, sh shape, test func(*scenario)) {
	supported := cluster.Supported
	t.Cleanup(func() { cluster.Supported = supported })
	cluster.Supported.Newest = format.Previous
	runScenario(t, sh, func(s *scenario) {
		s.awaitHealth()
		for _, m := range s.machines {
			m.stop()
			m.wait()
		}
		cluster.Supported = supported
		startAll(s.machines...)
		s.awaitHealth()
		test(s)
	})
}

// bystander returns a node that takes calls, and has no log to learn from.
func (s *scenario) bystander() *machine {
	last := s.machines[len(s.machines)-1]
	s.change(drain, last)
	s.awaitRest()
	s.write(last, 1)
	return last
}

// requireUndoneWhole commits a transaction, and at once undoes one of its keys through another node.
func (s *scenario) requireUndoneWhole(late *machine, keys ...string) {
	answer(s, api.Transact, &recantpb.TransactRequest{Writes: jobsWrites(keys...)})
	made := mustCall(late, api.CreateRollback, &recantpb.CreateRollbackRequest{
		Select: &recantpb.Selector{Keys: keys[:1], AllTime: true, Reverts: recantpb.Reverts_REVERTS_SKIP},
	})
	s.await(func() (err error) {
		if made = answer(s, api.GetRollback, &recantpb.GetRollbackRequest{Id: made.Id}); made.State != recantpb.RollbackState_ROLLBACK_STATE_COMPLETE {
			err = fmt.Errorf("the rollback is %v", made.State)
		}
		return err
	})
	if int(made.Counts.Reverted) != len(keys) {
		s.t.Errorf("the undo of %q has the counts %v", keys, made.Counts)
	}
}

func TestANodeThatHasNotHeardOfTheFinalizeDividesNoTransaction(t *testing.T) {
	runUnfinalized(t, withGroups(oneGroup(3), 4, 1), func(s *scenario) {
		late, finalized := s.bystander(), make(chan error)
		answer(s, api.Configure, &recantpb.ConfigureRequest{ReplaceAfterS: 3600})
		s.write(late, 1) // it fetches that layout, and rests before it fetches another
		go func() { _, err := call(s.machines[0], api.Finalize, &recantpb.FinalizeRequest{}); finalized <- err }()
		for answer(s, api.Status, &recantpb.StatusRequest{}).Format != uint32(format.Newest) {
			continue
		}
		s.requireUndoneWhole(late, "debit", "credit")
		s.must(<-finalized)
	})
}

func TestEveryNodeHasTheNewFormatWhenAFinalizeReturns(t *testing.T) {
	runUnfinalized(t, withGroups(oneGroup(3), 4, 1), func(s *scenario) {
		late := s.bystander()
		answer(s, api.Finalize, &recantpb.FinalizeRequest{})
		if got := mustCall(late, api.Status, &recantpb.StatusRequest{}).Format; got != uint32(format.Newest) {
			s.t.Errorf("the node is in format %d", got)
		}
	})
}

func TestANodeThatHasNotHeardOfAPartitionDividesNoTransaction(t *testing.T) {
	runScenario(t, withGroups(oneGroup(3), 4, 4), func(s *scenario) {
		late := s.bystander()
		for _, prefix := range []string{"a/", "b/", "c/"} {
			mustCall(late, api.Audit, &recantpb.AuditRequest{}) // so that it knows the leaders
			s.must(declare(s.machines[0], prefix))
			s.requireUndoneWhole(late, prefix+"{c42}/debit", prefix+"{c42}/credit")
		}
	})
}
