package client_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

func TestBatchesThatWaitForALeaderLeaveRoomForSingleCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFake(t)
		f.amend = func(_ int, routes *recantpb.RoutesResponse) {
			for _, group := range routes.Groups {
				group.Leaderless = true
			}
		}
		f.delay = func(req *recantpb.StreamRequest) time.Duration {
			if len(req.GetGet().GetKeys()) > 1 {
				return 400 * time.Millisecond
			}
			return 0
		}
		c := dial(t, f.config())
		mustPut(t, c, "k", "0")
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		var batches sync.WaitGroup
		for range 600 {
			batches.Go(func() { _, _ = c.GetMany(ctx, slices.Repeat([]string{"k"}, 20)) }) // each is given up
		}
		synctest.Wait()
		if _, err := c.Get(ctx, "k"); err != nil || ctx.Err() != nil {
			t.Errorf("a read of one record waited for the batches, and got %v", err)
		}
		batches.Wait()
		time.Sleep(time.Second)
	})
}
