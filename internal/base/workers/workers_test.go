package workers_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/internal/base/workers"
)

// synctest fails the test if a goroutine is left.
func TestWorkNeverWaitsForOtherWorkAndAlwaysHasMostOfAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, brief := workers.New(3), workers.Brief{Stream: t.Context()}
		defer pool.Close()
		var ended atomic.Int64
		const requests = 100
		for range requests {
			ctx, began := brief.Context(), time.Now()
			pool.Go(func() {
				<-ctx.Done()
				if took := time.Since(began); took < 50*time.Second || took > time.Minute {
					t.Errorf("a request had %v", took)
				}
				ended.Add(1)
			})
			time.Sleep(1300 * time.Millisecond)
		}
		if time.Sleep(time.Minute); ended.Load() != requests {
			t.Errorf("%d of %d requests ran", ended.Load(), requests)
		}
	})
}
