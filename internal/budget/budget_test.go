package budget

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

// work runs jobs for ten seconds of fake time, and returns how long each worked.
func work(t *testing.T, b *Budget, keys ...accountKey) []time.Duration {
	const item = 125 * time.Microsecond
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	worked := make([]time.Duration, len(keys))
	var wg sync.WaitGroup
	for i, key := range keys {
		wg.Go(func() {
			// A sleep stands for computing here, which does not change threads as a wait does.
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			job := b.Start(key.class, key.caller)
			defer job.Pause()
			for ; job.Step(ctx) == nil; worked[i] += item {
				time.Sleep(item)
			}
		})
	}
	wg.Wait()
	return worked
}

// never, as the time of its last adjustment, fixes the spare time.
var never = time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC)

// fixed returns a budget with that much spare time, and next to no floors.
func fixed(cores float64) *Budget {
	b := New(2)
	b.cores = 1e-6
	b.slots, b.spare.cores, b.spare.adjusted = 1, cores, never
	for class := range b.floors {
		b.floors[class].cores = 1e-6
	}
	return b
}

func near(got, want time.Duration) bool { return (got - want).Abs() < want/10 }

func TestCallersShareTheAllowanceHoweverManyJobsTheyStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		greedy, modest := accountKey{Export, "greedy"}, accountKey{Export, "modest"}
		worked := work(t, fixed(0.2), modest, greedy, greedy, greedy)
		if !near(worked[0], time.Second) || !near(worked[1]+worked[2]+worked[3], time.Second) {
			t.Errorf("of 2 s, the jobs got %v", worked)
		}
	})
}

func TestARollbackOutweighsAnExport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		worked := work(t, fixed(0.5), accountKey{Rollback, ""}, accountKey{Export, ""})
		if !near(worked[0], 4*time.Second) || !near(worked[1], time.Second) {
			t.Errorf("of 5 s, the jobs got %v", worked)
		}
	})
}

func TestUnderPressureEachClassGetsItsOwnFloorAndNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(2)
		b.spare.cores, b.spare.adjusted = 1e-6, never
		keys := []accountKey{{Rollback, ""}, {Trace, ""}, {Export, ""}, {Upkeep, ""}}
		for i, worked := range work(t, b, keys...) {
			if want := time.Duration(2 * floors[keys[i].class] * float64(10*time.Second+floorSaves)); !near(worked, want) {
				t.Errorf("class %d worked for %v, not %v", keys[i].class, worked, want)
			}
		}
	})
}

func TestTheSpareTimeFollowsTheWaitForACoreAndNothingElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(10)
		// The slices come irregularly, as between calls over a jittery network.
		spareAfter := func(wait time.Duration) float64 {
			job := b.Start(Export, "")
			for i := range 1000 {
				for range 8 {
					b.pace.ofAll.note(wait)
				}
				if err := job.Step(t.Context()); err != nil {
					t.Fatal(err)
				}
				job.Pause()
				time.Sleep(time.Duration(i%30) * time.Millisecond)
			}
			return b.SpareCores()
		}
		if cores := spareAfter(2 * pressedWait); cores != 0.05 {
			t.Errorf("under pressure it is %v cores, not the least of 0.05", cores)
		}
		if cores := spareAfter(pressedWait / 2); cores != 5 {
			t.Errorf("at ease it is %v cores, not half of 10", cores)
		}
	})
}

func TestBatchesPastTheQueuesBoundAreRefusedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, release := New(2), make(chan struct{})
		for range b.bulk.slots * (1 + maxBulkWaiting) {
			go func() {
				if err := b.Bulk(t.Context(), func() error { <-release; return nil }); err != nil {
					t.Error(err)
				}
			}()
			synctest.Wait()
		}
		if err := b.Bulk(t.Context(), func() error { return nil }); recantpb.CodeOf(err) != recantpb.Code_CODE_OVERLOADED {
			t.Errorf("one more gets %v", err)
		}
		close(release)
		synctest.Wait()
	})
}

func TestAPageDoesNotWaitForAnExportsDebt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := fixed(0.05)
		export, page := b.Start(Export, ""), b.Start(Query, "")
		if err := export.Step(t.Context()); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * sliceLength)
		export.Pause()
		began := time.Now()
		if err := page.Step(t.Context()); err != nil || time.Since(began) > 0 {
			t.Errorf("it waited %v: %v", time.Since(began), err)
		}
		page.Pause()
	})
}
