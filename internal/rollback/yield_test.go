package rollback_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestALargeRollbackMarksLateWritesWhileOthersKeepDeciding(t *testing.T) {
	if slow.Test(t); testing.Short() {
		t.Skip("it needs 100,000 targets")
	}
	t.Parallel()
	h := newHarness(t)
	bad := h.write(100_000, func(i int) *recantpb.Write { return put("job", fmt.Sprint("policy/", i), "1") })
	id := h.create(&recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Actors: []string{"job"}, AllTime: true}})
	h.await(id, complete)

	var others sync.WaitGroup
	defer others.Wait()
	ctx, stop := context.WithCancel(h.ctx)
	defer stop()
	others.Go(func() {
		for wait.Sleep(ctx, 300*time.Millisecond) { // one that fails only makes the test kinder
			_, _ = h.nodes[0].CreateRollback(ctx, &recantpb.CreateRollbackRequest{Select: &recantpb.Selector{Run: "none"}})
		}
	})
	h.undoJobs("small", 1)
	h.markLate("late/", []string{id}, bad[:1])
}
