package replica

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
)

// Other upkeep holds all of that class's turns, so the first pass takes five hours.
func TestAScrubBeginsEachDayHoweverLongTheLastTook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		st, err := store.Open(vfs.NewMem(), "store", []cluster.GroupID{1, 2}, store.Options{CacheBytes: 1 << 20, Unpaced: true})
		if err != nil {
			t.Fatal(err)
		}
		defer st.Close()
		a, b := st.Group(1), st.Group(2)
		if err := errors.Join(a.ApplyMembers(1, 1, nil), b.ApplyMembers(1, 1, nil), st.Checkpoint()); err != nil {
			t.Fatal(err)
		}
		h := &Host{Config: Config{Store: st, Budget: budget.New(1), Log: slog.New(slog.DiscardHandler)}}
		h.holding.Store(&holding{sorted: []*Replica{{host: h, store: a}, {host: h, store: b}}})

		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		var others []*budget.Job
		for taking, stop := context.WithTimeout(ctx, time.Second); ; {
			job := h.Budget.Start(budget.Upkeep, "other")
			if job.Step(taking) != nil {
				stop()
				break
			}
			others = append(others, job)
		}
		running.Go(func() { _ = h.scrub(ctx) })
		day := time.Now()
		time.Sleep(5 * time.Hour)
		for _, job := range others {
			job.Pause()
		}
		for range 3 {
			day = day.Add(24 * time.Hour)
			if time.Sleep(time.Until(day) + time.Hour); a.Scrubbed().Before(day) || b.Scrubbed().Before(day) {
				t.Fatalf("at %v, the groups were last scrubbed at %v and %v", time.Now(), a.Scrubbed(), b.Scrubbed())
			}
		}
	})
}
