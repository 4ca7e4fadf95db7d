package sim

import (
	"fmt"
	"testing"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestUndoneByCountsTheOlderSiblingsOfAListedRevert(t *testing.T) {
	runScenario(t, withGroups(oneGroup(3), 3, 4), func(s *scenario) {
		f, keys := s.openFirm(0), make([]client.Ref, 5)
		defer f.client.Close()
		for i := range keys {
			keys[i].Key = fmt.Sprint("line/", i)
		}
		_, err := f.client.Commit(s.t.Context(), client.Transaction{Writes: putsOver(keys...), Run: "bad"})
		s.must(err)
		id, newest := f.rollBack("bad"), &recantpb.Ref{}
		for _, c := range answer(s, api.Audit, &recantpb.AuditRequest{Rollback: id}).Changes {
			if c.Version > newest.Version {
				newest.Key, newest.Version = c.Key, c.Version
			}
		}
		s.awaitRollback(answer(s, api.CreateRollback, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Changes: []*recantpb.Ref{newest}}}).Id)
		if by := answer(s, api.GetRollback, &recantpb.GetRollbackRequest{Id: id}).UndoneBy; len(by) != 1 || by[0].Count != 5 {
			s.t.Errorf("it is undone by %v", by)
		}
	})
}
