package budget

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAThreadThatReadTheDiskHasWaitedForIt(t *testing.T) {
	const elapsed = 4 * time.Millisecond
	start := threadUsage{thread: 7, cpu: time.Second, blocksRead: 100}
	for name, c := range map[string]struct {
		end  threadUsage
		want time.Duration
	}{
		"no reads":       {threadUsage{7, time.Second + time.Millisecond, 100}, 0},
		"reads":          {threadUsage{7, time.Second + time.Millisecond, 108}, elapsed - time.Millisecond},
		"another thread": {threadUsage{8, 0, 108}, 0},
	} {
		if got := c.end.diskWait(start, elapsed); got != c.want {
			t.Errorf("%s: waited %v, want %v", name, got, c.want)
		}
	}
}

func TestPeoplesPagesKeepUpWhenTheyNeedTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(2)
		b.spare.total, b.spare.cores = 1e-3, 1e-6 // as under pressure
		// Twenty pages a second for half a minute, of 20 ms each.
		const slices, allowed = 20 * 30 * 20, 30 * time.Second
		job, began := b.Start(Query, "auditor"), time.Now()
		for range slices {
			if err := job.Step(t.Context()); err != nil {
				t.Fatal(err)
			}
			job.disk.waited = 2 * sliceLength
			job.began = job.began.Add(-job.disk.waited)
			time.Sleep(sliceLength)
			job.Pause()
		}
		if took := time.Since(began); took > allowed {
			t.Errorf("%v of pages took %v", allowed, took)
		}
	})
}

func TestAReadThatEndsOnAnotherThreadIsChargedOnlyWhileTheDiskIsIdle(t *testing.T) {
	const took = 4 * sliceLength
	for cold, want := range map[bool]time.Duration{true: usualStretch, false: took} {
		synctest.Test(t, func(t *testing.T) {
			b := New(2)
			if cold {
				b.coldUntil = never
			}
			job := b.Start(Upkeep, "")
			if err := job.Step(t.Context()); err != nil {
				t.Fatal(err)
			}
			time.Sleep(took)
			job.disk.usage.thread = -1
			job.Pause()
			if got := job.account.used * weights[Upkeep]; got != want {
				t.Errorf("cold %v: charged %v, want %v", cold, got, want)
			}
		})
	}
}

func TestAFloodOfPagesGetsOnlyItsFloor(t *testing.T) {
	for name, c := range map[string]struct {
		cold Class
		part float64
	}{"cold pages": {Query, coldQueryFloor}, "cached pages beside a cold scrub": {Upkeep, floors[Query]}} {
		synctest.Test(t, func(t *testing.T) {
			b := New(2)
			b.spare.cores, b.spare.adjusted = 1e-6, never
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			go func() {
				for job := b.Start(c.cold, ""); job.Step(ctx) == nil; time.Sleep(coldFor / 2) {
					job.disk.waited, job.began = sliceLength, job.began.Add(-sliceLength)
					job.Pause()
				}
			}()
			worked := work(t, b, accountKey{Query, "flood"})[0]
			if want := time.Duration(2 * c.part * float64(10*time.Second+floorSaves)); !near(worked, want) {
				t.Errorf("%s: they took %v, not %v", name, worked, want)
			}
			cancel()
			time.Sleep(coldFor)
		})
	}
}
