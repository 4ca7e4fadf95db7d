package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// Each round waits for the slowest group, so the search takes longer than some other group keeps its leader.
func TestASearchOutlastsAGroupsLeaders(t *testing.T) {
	slow.Test(t)
	const nodes, hops, slowRound, leaderLasts = 7, 60, 500 * time.Millisecond, 8 * time.Second
	for name, end := range map[string]func(*machine){"handed over": (*machine).stop, "killed": (*machine).kill} {
		t.Run(name, func(t *testing.T) {
			sh := withGroups(oneGroup(3), nodes, nodes)
			sh.seed = 1 // a seed that always searches
			runScenario(t, sh, func(s *scenario) {
				s.awaitRest()
				var derived []string
				for hop, read := 0, s.machines[0].overwrite("job", "bad"); hop < hops; hop++ {
					read = s.machines[0].overwrite("clerk", fmt.Sprint("hop/", hop), read)
					derived = append(derived, read.Key)
				}
				id := s.machines[0].startUndo()
				groups := mustCall(s.machines[0], api.Status, &recantpb.StatusRequest{}).Groups
				shard := recantpb.ShardOf("_rollback/"+id, s.layout.Shards)
				driving := slices.IndexFunc(groups, func(g *recantpb.GroupStatus) bool { return g.LastShard >= shard })
				named := func(name string) int {
					return slices.IndexFunc(s.machines, func(m *machine) bool { return m.name == name })
				}
				// Each group is on three nodes in a row, so the moving one shares none with the driver's, and is not on the far node.
				driver, far, moving := s.machines[named(groups[driving].Leader)], s.machines[named(groups[(driving+3)%nodes].Leader)], (driving+4)%nodes
				heal := s.network.Lengthen(driver.host, far.host, slowRound)

				for began := time.Now(); driver.listRollbacks()[0].State != recantpb.RollbackState_ROLLBACK_STATE_COMPLETE; {
					if time.Since(began) > 10*hops*slowRound {
						t.Fatalf("the search has not ended: %v", driver.listRollbacks()[0])
					}
					time.Sleep(leaderLasts / 2)
					if i := named(mustCall(driver, api.Status, &recantpb.StatusRequest{}).Groups[moving].Leader); i >= 0 {
						end(s.machines[i])
						time.Sleep(leaderLasts / 2)
						s.machines[i].start()
					}
				}
				heal()
				s.requireConflicts(id, derived...)
			})
		})
	}
}
