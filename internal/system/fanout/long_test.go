package fanout

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/internal/base/wait"
)

type workers struct{ sync.WaitGroup }

func (w *workers) Go(work func()) bool {
	w.WaitGroup.Go(work)
	return true
}

func TestLongWorkOutlastsItsCallsAndNotItsCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var long Long[int]
		var running workers
		starts := 0
		call := func() (int, bool, error) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			return long.Do(ctx, t.Context(), &running, "walk", func(ctx context.Context) (int, error) {
				starts++
				wait.Sleep(ctx, time.Hour)
				return starts, ctx.Err()
			})
		}
		got, done, err := call()
		for ; !done && err == nil; got, done, err = call() {
			time.Sleep(time.Second)
		}
		if got != 1 || err != nil {
			t.Errorf("the work was started %d times: %v", got, err)
		}

		began := time.Now()
		if _, done, err := call(); done || err != nil {
			t.Errorf("the next call should start it again: %t, %v", done, err)
		}
		if running.Wait(); time.Since(began) > time.Minute {
			t.Errorf("it went on for nobody for %v", time.Since(began))
		}
	})
}
