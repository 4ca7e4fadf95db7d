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

// Others hold all of that class's turns, so the first pass takes five hours. The node restarts each hour from then on.
func TestEachGroupIsScrubbedOnceADayAcrossRestarts(t *testing.T) {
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
			job := h.Budget.Start(budget.Scrub, "other")
			if job.Step(taking) != nil {
				stop()
				break
			}
			others = append(others, job)
		}
		running.Go(func() { _ = h.scrub(ctx) })
		time.Sleep(5 * time.Hour)
		for _, job := range others {
			job.Pause()
		}
		time.Sleep(time.Minute)
		cancel()
		running.Wait()
		passes := map[time.Time]bool{}
		for range 3 * 24 {
			hour, stop := context.WithTimeout(t.Context(), time.Hour)
			_ = h.scrub(hour)
			stop()
			for _, g := range []*store.Group{a, b} {
				if ended := g.Scrubbed(); ended.UnderWay || time.Since(ended.Since) > 24*time.Hour {
					t.Fatalf("at %v, a group was last scrubbed at %v", time.Now(), ended)
				}
			}
			passes[a.Scrubbed().Since] = true
		}
		if len(passes) != 4 {
			t.Errorf("the first pass and three days made %d", len(passes))
		}
	})
}
