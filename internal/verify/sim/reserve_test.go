package sim

import (
	"testing"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

func (w *world) leaveFree(bytes uint64) {
	for _, m := range w.machines {
		m.disk.SetFree(bytes)
	}
	time.Sleep(time.Second)
}

func TestFullDisksListConflictsThatHaveYetToBeTraced(t *testing.T) {
	runScenario(t, withGroups(oneGroup(3), 3, 3), func(s *scenario) {
		via := s.machines[0]
		bad := via.overwrite("job", "policy")
		id := via.undoJob()
		time.Sleep(time.Minute)
		via.overwrite("billing", "invoice", bad)
		s.leaveFree(nearlyFull)
		if got := mustCall(via, api.ListConflicts, &recantpb.ListConflictsRequest{Id: id, Limit: 10}).Conflicts; len(got) != 1 || got[0].Key != "invoice" {
			t.Errorf("the conflicts are %v", got)
		}
		s.leaveFree(roomy)
	})
}
