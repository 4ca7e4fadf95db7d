package budget

import (
	"context"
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

func fixed(cores float64) *Budget {
	b := New(2)
	b.slots, b.share.cores, b.share.adjusting = 1, cores, true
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

func TestTheShareFollowsPressureBetweenItsBounds(t *testing.T) {
	s := share{total: 10, spare: mostSpare}
	for range 100 {
		s.adjust(true, 0.1)
	}
	if s.cores < 1 || s.cores > 1.1 {
		t.Errorf("under pressure it is %v cores, not the floor of 1", s.cores)
	}
	for range 1000 {
		s.adjust(false, 0.1)
	}
	if s.cores != 5 {
		t.Errorf("at ease it is %v cores, not half of 10", s.cores)
	}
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
