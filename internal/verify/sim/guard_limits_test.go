package sim

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/recantpb"
)

// withAGroupDown gives the job a limit that every change needs a hearing for, and takes the majority from one group.
func withAGroupDown(t *testing.T, test func(s *scenario, via *machine, up cluster.GroupID)) {
	runRevival(t, func(r *lossAhead) {
		r.guard(&recantpb.Guard{MaxChangesPerRun: new(uint64(5)), Actors: &recantpb.ActorList{Names: []string{"job"}}})
		killSettled(r.lost...)
		time.Sleep(5 * time.Second)
		test(r.scenario, r.machines[0], cluster.GroupID(r.apart))
	})
}

func TestAWriteThatCannotBeCountedHoldsBackItsKeyAndNoOther(t *testing.T) {
	withAGroupDown(t, func(s *scenario, via *machine, up cluster.GroupID) {
		key := s.keyInGroup("guarded/", up)
		batch := &recantpb.WriteRequest{Writes: settingAll("1", key, key, s.keyInGroup("guarded/other", up)).Writes}
		batch.Writes[0].Actor = "job"
		resp, err := call(via, api.Write, batch)
		s.must(err)
		var got []recantpb.Code
		for _, result := range resp.Results {
			got = append(got, result.Error.GetCode())
		}
		if want := []recantpb.Code{recantpb.Code_CODE_UNAVAILABLE, recantpb.Code_CODE_UNAVAILABLE, passes}; !slices.Equal(got, want) {
			t.Errorf("the batch got %v", got)
		}
	})
}

// The time is the simulation's.
func TestTransactionsThatCannotBeCountedHoldUpNoOthers(t *testing.T) {
	withAGroupDown(t, func(s *scenario, via *machine, up cluster.GroupID) {
		pair := func(name string) *recantpb.TransactRequest {
			return settingAll("1", s.keyInGroup("guarded/a"+name, up), s.keyInGroup("guarded/b"+name, up))
		}
		var job sync.WaitGroup
		defer job.Wait()
		for run := range 8 {
			req := pair(fmt.Sprint(run, "-"))
			for _, w := range req.Writes {
				w.Actor, w.Run = "job", fmt.Sprint(run)
			}
			job.Go(func() {
				if _, err := call(via, api.Transact, req); recantpb.CodeOf(err) != recantpb.Code_CODE_UNAVAILABLE {
					t.Errorf("a counted transaction got %v", err)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		began := time.Now()
		if _, err := call(via, api.Transact, pair("ann")); err != nil || time.Since(began) > time.Second {
			t.Errorf("another's transaction took %v, and got %v", time.Since(began), err)
		}
	})
}

func TestASplitGivesARunAtItsLimitNoMoreRoom(t *testing.T) {
	runScenario(t, oneGroup(1), func(s *scenario) {
		const limit = 200
		s.guard(&recantpb.Guard{MaxChangesPerRun: new(uint64(limit))})
		landed := 0
		for groups := 1; groups <= 4; groups *= 2 {
			s.splitInto(uint32(groups))
			s.awaitGroups(groups)
			batch := &recantpb.WriteRequest{}
			for i := range limit {
				batch.Writes = append(batch.Writes, guardedWrite(groups*limit+i, "run"))
			}
			for _, result := range answer(s, api.Write, batch).Results {
				if result.Error == nil {
					landed++
				}
			}
			if landed != limit {
				t.Fatalf("in %d groups, %d changes have landed under a limit of %d", groups, landed, limit)
			}
		}
	})
}
