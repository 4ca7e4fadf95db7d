package tracer

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/sched/budget"
)

// Each trace has a part in 20 groups, so all but a few parts are always waiting for a turn.
func TestOldTracesTogetherGetNoMoreTimeThanANewOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const old, groups, turnsOfNew = 40, 20, 10
		b := budget.New(1)
		var parts sync.WaitGroup
		var mu sync.Mutex
		var order []bool // whether each turn went to an old trace
		for id := range old + 1 {
			req := &pb.StepRequest{Pass: &pb.Pass{Id: fmt.Sprint("rb-", id)}, AtRest: id < old}
			for range groups {
				parts.Go(func() {
					job := b.Start(budget.Trace, "")
					job.SetCaller(callerOf(req))
					for range turnsOfNew {
						if err := job.Step(t.Context()); err != nil {
							t.Error(err)
						}
						mu.Lock()
						order = append(order, req.GetAtRest())
						mu.Unlock()
						time.Sleep(time.Millisecond)
						job.Pause()
					}
				})
			}
		}
		parts.Wait()
		slices.Reverse(order)
		if ended := len(order) - slices.Index(order, false); ended > 4*groups*turnsOfNew {
			t.Errorf("the new trace needs %d turns, and had its last after %d", groups*turnsOfNew, ended)
		}
	})
}
