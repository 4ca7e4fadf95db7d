package sim

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// A chain of reads and scans takes a search some hundreds of turns. The fault comes when most of those have passed.
func TestAFaultCostsASearchOnlyWhatItLost(t *testing.T) {
	slow.Test(t)
	const nodes, hops = 7, 100
	for name, fault := range map[string]func(s *scenario, driver *machine, other []*machine) (down []*machine){
		"a leader": func(_ *scenario, _ *machine, other []*machine) []*machine {
			other[0].kill()
			return other[:1]
		},
		"a split": func(s *scenario, _ *machine, _ []*machine) []*machine {
			s.splitInto(nodes + 1)
			return nil
		},
		"a majority": func(_ *scenario, _ *machine, other []*machine) []*machine {
			other[0].kill()
			other[1].kill()
			time.Sleep(15 * time.Second)
			startAll(other...)
			return nil
		},
		"the driver": func(_ *scenario, driver *machine, _ []*machine) []*machine {
			driver.kill()
			return set(driver)
		},
	} {
		for _, seed := range []uint64{1, 4} { // both always search, and in the second the driver judges the scans
			t.Run(fmt.Sprint(name, ", seed ", seed), func(t *testing.T) {
				sh := withGroups(oneGroup(3), nodes, nodes)
				sh.seed, sh.latency = seed, 40*time.Millisecond
				runScenario(t, sh, func(s *scenario) {
					s.awaitRest()
					derived := s.writeChain(hops)
					id := s.machines[0].startUndo()
					groups := mustCall(s.machines[0], api.Status, &recantpb.StatusRequest{}).Groups
					shard := recantpb.ShardOf("_rollback/"+id, s.layout.Shards)
					driving := slices.IndexFunc(groups, func(g *recantpb.GroupStatus) bool { return g.LastShard >= shard })
					leaderOf := func(i int) *machine {
						return s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return m.name == groups[i%nodes].Leader })]
					}
					driver, bystander := leaderOf(driving), leaderOf(driving+1)
					// A group's count is of all that it holds, which from the start includes the quarter of the chain that declared scans.
					for began := time.Now(); driver.listRollbacks()[0].Tracing.GetChangesFound() < hops*3/4; time.Sleep(20 * time.Millisecond) {
						if time.Since(began) > time.Minute {
							t.Fatal("the search has not shown that it has come so far")
						}
					}
					// Each group is on three nodes in a row, so these two hold none of the driver's.
					down := fault(s, driver, set(leaderOf(driving+3), leaderOf(driving+4)))
					s.await(func() error {
						if list, err := call(bystander, api.ListRollbacks, &recantpb.ListRollbacksRequest{}); err != nil || list.Rollbacks[0].State != recantpb.RollbackState_ROLLBACK_STATE_COMPLETE {
							return fmt.Errorf("the rollback is not complete: %w", err)
						}
						return nil
					})
					turns, rejoined := s.firstEndedSearch()
					// One that began again would take over a turn a hop. A split may bring a new driver too.
					if turns == 0 || turns > hops && (rejoined == 0 || name == "the driver") {
						t.Errorf("the search that ended took %d turns, and %d groups rejoined it", turns, rejoined)
					}
					startAll(down...)
					s.awaitHealth()
					// As of the present, the list would wait for one more search.
					var listed []string
					for _, c := range answer(s, api.ListConflicts, &recantpb.ListConflictsRequest{Id: id, AsOf: bystander.listRollbacks()[0].TracedTo}).Conflicts {
						listed = append(listed, c.Key)
					}
					if !slices.Equal(listed, derived) {
						t.Errorf("the conflicts are %q", listed)
					}
				})
			})
		}
	}
}

// writeChain has each record built on the one before, by a read or, every fourth, by a scan.
func (s *scenario) writeChain(hops int) (derived []string) {
	for hop, read := 0, s.machines[0].overwrite("job", "bad"); hop < hops; hop++ {
		w := &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: fmt.Sprintf("hop/%03d", hop), Value: []byte("1"), Actor: "clerk", Reads: []*recantpb.Ref{read}}
		if hop%4 == 3 {
			w.Reads, w.Scans = nil, []*recantpb.ScanRange{{Prefix: read.Key, AsOf: read.Version}}
		}
		read = &recantpb.Ref{Key: w.Key, Version: answer(s, api.Write, &recantpb.WriteRequest{Writes: []*recantpb.Write{w}}).Results[0].Version}
		derived = append(derived, w.Key)
	}
	return derived
}

var searchLine = regexp.MustCompile(`way=search .* turns=(\d+) .* rejoined=(\d+) `)

// firstEndedSearch reads the drivers' logs. A search has also come to its end if its driver was replaced while the groups closed.
// What follows then is in journal/bugs/driver-lost-amid-close-repeats-search.md.
func (s *scenario) firstEndedSearch() (turns, rejoined int) {
	for line := range strings.Lines(s.diary.String()) {
		amidClose := strings.Contains(line, `ended_by="context canceled"`) && strings.Contains(line, " closing_from=") && !strings.Contains(line, " closing_from=0s")
		if found := searchLine.FindStringSubmatch(line); found != nil && (amidClose || !strings.Contains(line, "ended_by")) {
			turns, _ = strconv.Atoi(found[1])
			rejoined, _ = strconv.Atoi(found[2])
			break
		}
	}
	return turns, rejoined
}
