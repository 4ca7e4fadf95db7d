package sim

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// Either of two voters has every write, so each side could show that it has lost none.
func TestOfTwoVotersThatAreCutApartOnlyOneGetsAPlanWithNoGap(t *testing.T) {
	slow.Test(t)
	five := oneGroup(3)
	five.nodes = 5
	runScenario(t, five, func(s *scenario) {
		one, other, away := s.machines[0], s.machines[1], s.machines[2]
		s.leaveDown(away)
		heal := s.isolate(one, away)
		away.start()
		s.requireNoService(one, other)
		for i, via := range []*machine{one, other} {
			if plan := mustCall(via, api.PlanRecovery, &recantpb.PlanRecoveryRequest{}); plan.Loses != (i == 1) {
				t.Errorf("%s gives the plan %v", via, plan)
			}
		}
		heal()
	})
}

// The voter that is replaced may only be cut off, and have been given a stand-in for the survivor.
func TestBesideANodeThatIsAwayAStandInWaitsForAnOperator(t *testing.T) {
	slow.Test(t)
	for name, replaced := range map[string]int{"for a voter": 1, "for that node too": 2} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, oneGroup(3), func(s *scenario) {
				left, lost := s.machines[0], s.except(s.machines[0])
				s.leaveDown(lost[1])
				s.destroy(lost...)
				s.standIn(left, lost[:replaced]...)
				s.requireNoService(left)
				s.requireAdviceToRecover(left)
				if plan := s.recover(left); !plan.Loses {
					t.Errorf("the plan is %v", plan)
				}
				s.standIn(left, lost[replaced:]...)
				s.requireAcked(left)
			})
		})
	}
}
