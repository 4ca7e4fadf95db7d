package main

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// timing is the result of one closed-loop run.
type timing struct {
	items      int
	seconds    float64
	cpuSeconds float64         // the nodes'
	waits      []time.Duration // one for each call, sorted
}

func (t timing) rate() float64      { return float64(t.items) / t.seconds }
func (t timing) cpuMicros() float64 { return t.cpuSeconds * 1e6 / float64(t.items) }

func (t timing) waitMillis(quantile float64) float64 {
	return t.waits[int(quantile*float64(len(t.waits)-1))].Seconds() * 1e3
}

// measure has each caller make one call after another, at least once, until d has passed. A call
// returns how many items it handled. The clock stops when the last call has ended.
func (c *cluster) measure(ctx context.Context, callers int, d time.Duration, call func(ctx context.Context, caller int) (int, error)) (t timing, _ error) {
	cpuBefore, err := c.cpuSeconds(ctx)
	if err != nil {
		return t, err
	}
	each, start := make([]timing, callers), time.Now()
	group, callCtx := errgroup.WithContext(ctx)
	for caller := range each {
		group.Go(func() error {
			for own, began := &each[caller], time.Now(); own.waits == nil || began.Sub(start) < d; began = time.Now() {
				items, err := call(callCtx, caller)
				if err != nil {
					return err
				}
				own.items, own.waits = own.items+items, append(own.waits, time.Since(began))
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return t, err
	}
	t.seconds = time.Since(start).Seconds()
	cpuAfter, err := c.cpuSeconds(ctx)
	t.cpuSeconds = cpuAfter - cpuBefore
	for _, own := range each {
		t.items, t.waits = t.items+own.items, append(t.waits, own.waits...)
	}
	slices.Sort(t.waits)
	return t, err
}
