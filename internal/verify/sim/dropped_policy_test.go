package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/knownbug"
	"github.com/harbor-mutual/recant/recantpb"
)

// Most keepers hold no replica of the policy's group, and lead other groups while that one waits for the vouch.
func TestTheRevocationsOfAKeptHistoryHoldBeforeItHasALeader(t *testing.T) {
	runScenario(t, manyGroups(7), func(s *scenario) {
		ann := s.issue("ann", time.Hour)
		holders, rest := s.policyHolders()
		holder, old, third := holders[0], holders[1], holders[2]
		s.awaitRest()
		image := old.disk.Snapshot()
		third.kill()
		s.await(func() error { return revoke(holder, "ann") })
		time.Sleep(time.Second)
		old.swapDisk(image)
		holder.kill()

		old.start()
		third.start()
		s.awaitVouch(old, third)
		s.await(func() error { return revoke(third, "bob") })
		holder.start()
		time.Sleep(5 * time.Second)
		for _, m := range holders[1:] {
			m.lose(dataDir)
		}
		for _, m := range holders[1:] {
			m.start()
		}
		time.Sleep(10 * time.Second)
		var broken error
		if n := served(rest[0].bearer(ann)); n > 0 {
			broken = fmt.Errorf("%s served %d requests with a revoked token", rest[0], n)
		}
		knownbug.Shows(s.t, "keepers-confirm-dropped-policy", broken)
		s.awaitVouch(holder, holder)
		s.acceptLostMajority(holder) // of a group that the holder is not in
		s.awaitRest()
		time.Sleep(2 * time.Second)
		s.requireShutOut(ann, s.machines...)
	})
}

// awaitVouch vouches for a machine as soon as some shard waits for that.
func (s *scenario) awaitVouch(m, via *machine) {
	s.t.Helper()
	time.Sleep(5 * time.Second) // of simulated time, in which the others recover by themselves
	s.await(func() error {
		reply, err := call(via, recantpb.RecantClient.Vouch, &recantpb.VouchRequest{Node: m.name, Reason: "test"})
		if err == nil && reply.Shards == 0 {
			err = fmt.Errorf("no shard waits for a vouch for %s", m)
		}
		return err
	})
}
