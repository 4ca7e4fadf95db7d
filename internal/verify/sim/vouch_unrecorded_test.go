package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

func TestAVouchForAllAnswersInTimeThoughItsRecordsShardIsLost(t *testing.T) {
	simulate(t, withGroups(oneGroup(3), 7, 7), func(w *world) {
		s := &scenario{world: w}
		groups := s.awaitRest().Groups
		keepersOf := func(m *machine) []*machine { return holders(groups[s.layout.GroupOf("_vouch/"+m.name)], s.machines) }
		// It holds no replica of its own record, and shares a group with a node that does.
		rebooted := s.machines[slices.IndexFunc(s.machines, func(m *machine) bool {
			return !slices.Contains(keepersOf(m), m) && slices.ContainsFunc(groups, func(g *recantpb.GroupStatus) bool {
				return len(holders(g, set(m))) == 1 && len(holders(g, keepersOf(m))) == 1
			})
		})]
		s.destroy(keepersOf(rebooted)...)
		rebooted.losePower(0)
		rebooted.start()
		time.Sleep(10 * time.Second)
		s.requireAdviceToVouch(rebooted, true)

		began := time.Now()
		reply, err := call(rebooted, recantpb.RecantClient.Vouch, &recantpb.VouchRequest{All: true, Reason: "a power cut"})
		if took := time.Since(began); took > 10*time.Second || err == nil || !strings.Contains(err.Error(), "no node in reach has a copy") {
			t.Errorf("after %v, the vouch gave %v, %v", took, reply, err)
		}
	})
}
