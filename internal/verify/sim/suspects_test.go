package sim

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestARebootBesideAnEmptyDiskAndALaggardWaitsForAVouch(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		leader, others := s.roles()
		others[1].stop()
		s.write(leader, 3)
		others[0].losePower(0)
		leader.keepOnlyIdentity()
		startAll(s.machines...)
		s.requireWaitForLostMajority()
		mustCall(others[1], api.Vouch, &recantpb.VouchRequest{All: true, Reason: "it is the same disk"})
	})
}

func TestAPowerCutThatEmptiesOneDiskNeedsNoOperator(t *testing.T) {
	runScenario(t, withGroups(oneGroup(3), 3, 3), func(s *scenario) {
		s.awaitRest()
		for _, m := range s.machines {
			m.losePower(0)
		}
		s.machines[0].keepOnlyIdentity()
		startAll(s.machines...)
	})
}
