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
	synctest.Test(t, func(t *testing.T) {
		b, release := New(2), make(chan struct{})
		b.bulk.slots = 1
		var order strings.Builder
		var refused sync.Map
		send := func(caller string, batches int) {
			for range batches {
				go func() {
					if err := b.Bulk(InLane(t.Context(), Lane{Caller: caller}), func() error { <-release; order.WriteString(caller); return nil }); err != nil {
						refused.Store(caller, true)
					}
				}()
				synctest.Wait()
			}
		}
		send("R", 1+maxBulkWaiting)
		send("a", 3)
		send("b", 2)
		close(release)
		synctest.Wait()
		if got := order.String(); !strings.HasPrefix(got, "RRabRabRaRR") || len(got) != 1+maxBulkWaiting {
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

func TestAbandonedTurnsLoseNoSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, random := New(2), rand.New(rand.NewPCG(1, 1))
		b.bulk.slots = 2
		var running atomic.Int32
		var batches sync.WaitGroup
		for i := range 2000 {
			ctx, cancel := context.WithTimeout(InLane(t.Context(), Lane{Caller: "abcde"[i%5:]}), time.Duration(random.IntN(300))*time.Millisecond)
			batches.Go(func() {
				defer cancel()
				_ = b.Bulk(ctx, func() error { // most are refused, or give up
					if running.Add(1) > 2 {
						t.Error("more run than there are slots")
					}
					time.Sleep(time.Millisecond)
					running.Add(-1)
					return nil
				})
			})
		}
		batches.Wait()
		if g := &b.bulk; g.busy != 0 || g.waiting != 0 || len(g.rota) != 0 || len(g.queues) != 0 {
			t.Errorf("left over: %d busy, %d waiting in %d queues", g.busy, g.waiting, len(g.queues))
		}
	})
}

func TestBatchesThatWaitForTheDiskLendTheirSlotsUpToABound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, disk := New(1), make(chan struct{})
		var waiting, done atomic.Int64
		for range 20 {
			go func() {
				if b.Bulk(t.Context(), func() error { b.Aside(func() { waiting.Add(1); <-disk }); return nil }) == nil {
					done.Add(1)
				}
			}()
			synctest.Wait()
		}
		if n := waiting.Load(); n != 1+maxAsidePerSlot {
			t.Errorf("%d batches wait for the disk", n)
		}
		close(disk)
		synctest.Wait()
		if g := &b.bulk; done.Load() != 20 || g.busy != 0 || g.aside != 0 {
			t.Errorf("%d batches ended, and left %d slots busy and %d lent", done.Load(), g.busy, g.aside)
		}
	})
}
