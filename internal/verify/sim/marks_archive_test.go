package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// The trace is stopped before it has seen a resolve, which then leaves for the archive.
func TestANewLeaderKnowsOfAResolveInTheArchive(t *testing.T) { archiveAResolve(t, false) }

// The resolve is not even the version that the live state keeps.
func TestANewLeaderKnowsOfAReplacedResolveInTheArchive(t *testing.T) { archiveAResolve(t, true) }

func archiveAResolve(t *testing.T, replaced bool) {
	slow.Test(t)
	runScenario(t, withGroups(archiveShape(), 5, 5), func(s *scenario) {
		leader, _ := s.roles()
		replicas := s.layout.Groups[0]
		via := s.machines[replicas[1]-1]
		s.useArchive(5 * time.Second)
		var keys []string
		for i := 0; len(keys) < 3; i++ {
			if key := fmt.Sprint("bill/", i); s.layout.GroupOf(key) == 0 {
				keys = append(keys, key)
			}
		}
		settled, open, busy := keys[0], keys[1], keys[2]
		bad := via.overwrite("job", "policy")
		via.overwrite("billing", open, bad)
		seen := via.overwrite("billing", settled, bad)
		id := via.undoJob()
		via.awaitMark(open, id)
		via.settleByKeeping(id, seen)

		var others []*machine
		for i, m := range s.machines {
			if !slices.Contains(replicas, cluster.NodeID(i+1)) {
				others = append(others, m)
			}
		}
		heal := s.isolate(others...) // some other group loses its majority
		if replaced {
			via.overwrite("billing", settled)
		}
		for range 400 {
			via.overwrite("billing", busy)
		}
		s.awaitEviction(via.segments()/2, leader, via, s.machines[replicas[2]-1]) // the oldest go first

		leader.kill()
		leader.start() // two nodes of five could not judge tokens
		via.awaitMark(open, id)
		for range 50 { // the first reads may come before the marks have been read back
			if record, _ := get(via, settled); len(record.GetOpenConflicts()) > 0 {
				s.t.Fatalf("the new leader marks the resolved %v", record)
			}
			time.Sleep(100 * time.Millisecond)
		}

		heal()
		s.awaitHealth()
		s.await(func() error {
			status, err := call(via, recantpb.RecantClient.GetRollback, &recantpb.GetRollbackRequest{Id: id})
			detail, detailErr := call(via, recantpb.RecantClient.GetConflict, &recantpb.GetConflictRequest{Id: id, Key: settled})
			record, getErr := get(via, settled)
			if err := errors.Join(err, detailErr, getErr); err != nil || status.Behind || len(record.OpenConflicts) > 0 {
				return errors.Join(err, fmt.Errorf("the trace should catch up, and take the mark off %v", record))
			}
			if detail.GetConflict().GetState() != recantpb.ConflictState_CONFLICT_STATE_RESOLVED || status.GetCounts().GetOpen() != 1 {
				s.t.Errorf("the list has %v, with %v", detail.GetConflict(), status.GetCounts())
			}
			return nil
		})
	})
}
