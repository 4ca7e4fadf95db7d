package sim

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/recantpb"
)

func TestARollbackStaysCompleteThoughAPartitionHasMovedItsSelectorsKey(t *testing.T) {
	runScenario(t, withGroups(oneGroup(3), 3, 2), func(s *scenario) {
		via, key := s.machines[0], s.keyInGroup("policy/", 0)
		mustCall(via, api.Write, &recantpb.WriteRequest{Writes: jobsWrites(key)})
		id := answer(s, api.CreateRollback, &recantpb.CreateRollbackRequest{
			Select: &recantpb.Selector{Actors: []string{"job"}, AllTime: true, Keys: []string{key, s.keyMoving("ledger/", 1)}},
		}).Id
		s.awaitRollback(id)
		before := s.rollback(id)
		s.must(declare(via, "ledger/"))
		s.recover(via)
		s.awaitHealth()
		if after := s.rollback(id); after.State != before.State || !proto.Equal(after.Counts, before.Counts) {
			t.Errorf("the rollback was %v, and is %v", before, after)
		}
	})
}
