package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestAListFromMemoryLosesNothingWhenLeadersChange(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(3), 3, 3), func(s *scenario) {
		via := s.machines[0]
		bad := via.overwrite("job", "policy")
		id := via.undoJob()
		time.Sleep(time.Minute) // until the trace rests
		var want []string
		batch := &recantpb.WriteRequest{}
		for i := range 9 {
			want = append(want, fmt.Sprint("invoice/", i))
			batch.Writes = append(batch.Writes, &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: want[i], Value: []byte("1"), Reads: []*recantpb.Ref{bad}})
		}
		mustCall(via, api.Write, batch)
		s.leaveFree(halfSpent)
		first := mustCall(via, api.ListConflicts, &recantpb.ListConflictsRequest{Id: id, Limit: 1})
		mustCall(via, api.GetConflict, &recantpb.GetConflictRequest{Id: id, Key: want[8]})
		if groups := mustCall(via, api.GroupConflicts, &recantpb.GroupConflictsRequest{Id: id}); int(groups.Total) != len(want) {
			t.Errorf("the groups are %v", groups)
		}
		if status := mustCall(via, api.GetRollback, &recantpb.GetRollbackRequest{Id: id}); !status.Behind {
			t.Errorf("the trace has been saved: %v", status)
		}
		listRest := func() error {
			rest, err := call(via, api.ListConflicts, &recantpb.ListConflictsRequest{Id: id, Limit: 100, Cursor: first.Cursor})
			if got := slices.Concat(first.Conflicts, rest.GetConflicts()); err == nil &&
				!slices.EqualFunc(got, want, func(c *recantpb.Conflict, key string) bool { return c.Key == key }) {
				t.Errorf("the conflicts are %v", got)
			}
			return err
		}
		for _, m := range s.machines {
			m.kill()
			m.start()
			s.await(listRest)
			s.awaitHealth()
		}
		s.leaveFree(roomy)
		s.await(listRest)
		via.awaitMark(want[8], id)
	})
}
