package sim

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// farApart has two groups, so each call of a trace takes a round trip of 100 ms. Its seed always searches.
func farApart() shape {
	sh := withGroups(oneGroup(3), 3, 2)
	sh.seed, sh.latency = 1, 50*time.Millisecond
	sh.blockBytes, sh.segmentBytes, sh.logFileBytes, sh.retainBytes = 0, 0, 0, 0
	return sh
}

func (m *machine) listRollbacks() []*recantpb.Rollback {
	m.world.t.Helper()
	return mustCall(m, recantpb.RecantClient.ListRollbacks, &recantpb.ListRollbacksRequest{}).Rollbacks
}

// The rollback is cancelled long before its trace can have followed the chain.
func TestTheListSaysWhichRollbacksAreBehind(t *testing.T) {
	const hops = 50
	simulate(t, farApart(), func(w *world) {
		via := w.machines[0]
		time.Sleep(5 * time.Second) // each preferred leader takes its group
		for hop, read := 0, via.overwrite("job", "bad"); hop < hops; hop++ {
			read = via.overwrite("clerk", fmt.Sprint("hop/", hop), read)
		}
		mustCall(via, recantpb.RecantClient.ControlRollback, &recantpb.ControlRollbackRequest{Id: via.startUndo(), Action: recantpb.RollbackAction_ROLLBACK_ACTION_CANCEL})
		if status := via.listRollbacks()[0]; status.Counts.Derived == hops || !status.Behind || len(status.Warnings) == 0 {
			t.Fatalf("before its trace has ended, it is listed as %v", status)
		}
		for began := time.Now(); via.listRollbacks()[0].Behind; time.Sleep(time.Second) {
			if time.Since(began) > 10*time.Minute {
				t.Fatalf("it is still behind: %v", via.listRollbacks())
			}
		}
		if status := via.listRollbacks()[0]; status.Counts.Derived != hops {
			t.Fatalf("it is not said to be behind: %v", status)
		}
	})
}

// Each of these traces takes 40 s. A list of rollbacks moves none of them.
func TestOnlyAFewOldRollbacksCatchUpAtOnce(t *testing.T) {
	slow.Test(t)
	const rollbacks, hops = 14, 400
	simulate(t, farApart(), func(w *world) {
		via := w.machines[0]
		time.Sleep(5 * time.Second) // each preferred leader takes its group
		for hop, read := 0, via.overwrite("job", "bad"); hop < hops; hop++ {
			read = via.overwrite("clerk", fmt.Sprint("hop/", hop), read)
		}
		for range rollbacks {
			mustCall(via, recantpb.RecantClient.ControlRollback, &recantpb.ControlRollbackRequest{Id: via.startUndo(), Action: recantpb.RollbackAction_ROLLBACK_ACTION_CANCEL})
		}
		for began, ended := time.Now(), 0; ended < rollbacks; time.Sleep(5 * time.Second) {
			atWork := map[cluster.GroupID]int{}
			ended = 0
			for _, status := range via.listRollbacks() {
				if status.Counts.Derived == hops {
					ended++
				} else if status.Tracing != nil {
					atWork[w.layout.GroupOf("_rollback/"+status.Id)]++
				}
			}
			for g, n := range atWork {
				if n > 4 { // two long ones, a short one, and one that is stopping
					t.Fatalf("the leader of group %d drives %d traces at once", g, n)
				}
			}
			if time.Since(began) > 10*time.Minute {
				t.Fatalf("only %d traces have ended", ended)
			}
		}
	})
}

// After a restart they have all fallen behind, and their queue is longer than the node keeps its shared reading for.
func TestManyOldRollbacksComeToFollowTogetherAgain(t *testing.T) {
	slow.Test(t)
	const rollbacks = 110
	sh := farApart()
	sh.latency *= 2
	simulate(t, sh, func(w *world) {
		via := w.machines[0]
		bad := via.overwrite("job", "policy")
		var creating sync.WaitGroup
		for range rollbacks {
			creating.Go(func() { via.undoJob() })
		}
		creating.Wait()
		writeFor := func(d time.Duration) {
			for began := time.Now(); time.Since(began) < d; time.Sleep(time.Second) {
				via.overwrite("clerk", "unrelated")
			}
		}
		writeFor(30 * time.Second)
		for _, m := range w.machines {
			m.stop()
		}
		for _, m := range w.machines {
			m.start()
		}
		w.awaitHealth()
		writeFor(2 * time.Minute)

		late := via.overwrite("billing", "invoice", bad)
		writeFor(8 * time.Second)
		record, err := get(via, late.Key)
		if marks := record.GetOpenConflicts(); err != nil || len(marks) != rollbacks {
			t.Errorf("%d of %d rollbacks have marked a late write: %v", len(marks), rollbacks, err)
		}
	})
}
