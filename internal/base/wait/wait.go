// Package wait holds the steps that background loops share: a sleep that ends with its context, a
// timeout for judging other processes, and a wake-up that never blocks.
package wait

import (
	"context"
	"runtime"
	"time"
)

// Sleep reports whether d passed before ctx ended.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

// patienceStep is short enough that a timeout of half a second has more of them than a call has goroutines to pass through.
const patienceStep = 25 * time.Millisecond

// WithPatience is context.WithTimeout, but leaves out the time for which this process could not run,
// beyond a step at a time. A starved process would otherwise take its own delays for its peers'
// silence, and the reconnections and repeats that follow would keep it starved.
func WithPatience(ctx context.Context, left time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		defer cancel(context.DeadlineExceeded)
		for began := time.Now(); left > 0 && Sleep(ctx, min(left, patienceStep)); began = time.Now() {
			runtime.Gosched() // a timer's goroutine goes ahead of the queue in which a reply's would wait
			left -= min(time.Since(began), 2*patienceStep)
		}
	}()
	return ctx, func() { cancel(nil) }
}

// Nudge wakes whoever receives from c, which must have a buffer of one. Nudges that arrive while
// the receiver is busy count as one, and none is lost.
func Nudge(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
