package budget

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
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
	b := New()
	b.slots, b.share = 1, share{cores: cores, floor: cores, ceiling: cores}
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

func TestTheShareFollowsDelayBetweenItsBounds(t *testing.T) {
	s := newShare(4)
	for range 100 {
		s.adjust(2 * lateProbe)
	}
	if s.cores != s.floor {
		t.Errorf("under pressure it is %v, not the floor %v", s.cores, s.floor)
	}
	for range 1000 {
		s.adjust(0)
	}
	if s.cores != s.ceiling {
		t.Errorf("at ease it is %v, not the ceiling %v", s.cores, s.ceiling)
	}
}
