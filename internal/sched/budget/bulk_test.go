package budget

import (
	"context"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestARunawayJobDelaysAndDisplacesOnlyItself(t *testing.T) {
	bubble(t, func(t *testing.T) {
		b := simulated(1)
		var mu sync.Mutex
		var order strings.Builder
		var refused sync.Map
		send := func(caller string, batches int) {
			for range batches {
				go func() {
					if err := b.Bulk(InLane(t.Context(), Lane{Caller: caller}), func() error { mu.Lock(); order.WriteString(caller); mu.Unlock(); b.compute(itemLength); return nil }); err != nil {
						refused.Store(caller, true)
					}
				}()
				synctest.Wait()
			}
		}
		send("R", 1)
		time.Sleep(itemLength / 2)
		send("R", maxBulkWaiting)
		send("a", 3)
		send("b", 2)
		time.Sleep(time.Second)
		mu.Lock()
		defer mu.Unlock()
		if got := order.String(); !strings.HasPrefix(got, "RabRabRaRR") || len(got) != 1+maxBulkWaiting {
			t.Errorf("%d ran, starting with %.20s", len(got), got)
		}
		refused.Range(func(caller, _ any) bool {
			if caller != "R" {
				t.Errorf("%s was refused", caller)
			}
			return true
		})
	})
}

func TestAbandonedTurnsLeaveNothingBehind(t *testing.T) {
	bubble(t, func(t *testing.T) {
		b, random := simulated(2), rand.New(rand.NewPCG(1, 1))
		var running atomic.Int32
		var batches sync.WaitGroup
		for i := range 2000 {
			ctx, cancel := context.WithTimeout(InLane(t.Context(), Lane{Caller: "abcde"[i%5:]}), time.Duration(random.IntN(300))*time.Millisecond)
			batches.Go(func() {
				defer cancel()
				_ = b.Bulk(ctx, func() error { // most are refused, or give up
					if running.Add(1) > 2 {
						t.Error("more run than there are cores")
					}
					b.compute(time.Millisecond)
					running.Add(-1)
					return nil
				})
			})
		}
		batches.Wait()
		b.checkEmpty(t)
	})
}

func TestBatchesThatWaitForTheDiskLetOthersStartUpToABound(t *testing.T) {
	bubble(t, func(t *testing.T) {
		b, disk := simulated(1), make(chan struct{})
		var waiting, done atomic.Int64
		for range 20 {
			go func() {
				if b.Bulk(t.Context(), func() error { b.Aside(func() { waiting.Add(1); <-disk }); return nil }) == nil {
					done.Add(1)
				}
			}()
			synctest.Wait()
		}
		time.Sleep(itemLength)
		if n := waiting.Load(); n != startedPerCore {
			t.Errorf("%d batches wait for the disk", n)
		}
		close(disk)
		if b.checkEmpty(t); done.Load() != 20 {
			t.Errorf("%d batches ended", done.Load())
		}
	})
}

func TestABatchThatIsBackFromTheDiskGoesBeforeNewOnes(t *testing.T) {
	bubble(t, func(t *testing.T) {
		b, began := simulated(1), time.Now()
		b.saturate(t.Context())
		for range 5 {
			if err := b.Bulk(t.Context(), func() error {
				b.Aside(func() { time.Sleep(itemLength / 2); began = time.Now() })
				return nil
			}); err != nil || time.Since(began) > itemLength {
				t.Errorf("it went on after %v, with the error %v", time.Since(began), err)
			}
		}
	})
}

func TestJobsShareByTheirTimeAndNotByTheirTurns(t *testing.T) {
	bubble(t, func(t *testing.T) {
		b := simulated(1)
		var worked [3]atomic.Int64
		job := func(i int, caller string, length time.Duration) func(context.Context) {
			return func(ctx context.Context) {
				var sessions sync.WaitGroup
				for range 4 {
					sessions.Go(func() {
						for ctx.Err() == nil {
							_ = b.Bulk(InLane(ctx, Lane{Caller: caller}), func() error { b.compute(length); worked[i].Add(int64(length)); return nil })
						}
					})
				}
				sessions.Wait()
			}
		}
		during(t, 1, job(0, "other", itemLength), job(1, CallerFor("app", "heavy"), 4*itemLength), job(2, CallerFor("app", "light"), itemLength/2))
		for i, want := range []time.Duration{10 * time.Second, 5 * time.Second, 5 * time.Second} {
			if got := time.Duration(worked[i].Load()); !near(got, want) {
				t.Errorf("job %d worked for %v, not %v", i, got, want)
			}
		}
	})
}
