package grpcserve

import (
	"context"
	"sync/atomic"
	"time"
)

// lazyContext is a context with a deadline, unless that is zero. It sets no timer until somebody waits for it, as most calls never do.
type lazyContext struct {
	deadline time.Time
	made     atomic.Pointer[cancellable]
}

type cancellable struct {
	context.Context
	cancel context.CancelFunc
}

// cancelled stands for every context that was cancelled before it was made.
var cancelled = func() *cancellable {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return &cancellable{ctx, func() {}}
}()

func (l *lazyContext) force() *cancellable {
	if l.made.Load() == nil {
		c := new(cancellable)
		if l.deadline.IsZero() {
			c.Context, c.cancel = context.WithCancel(context.Background())
		} else {
			c.Context, c.cancel = context.WithDeadline(context.Background(), l.deadline)
		}
		if !l.made.CompareAndSwap(nil, c) {
			c.cancel()
		}
	}
	return l.made.Load()
}

func (l *lazyContext) cancel() {
	if !l.made.CompareAndSwap(nil, cancelled) {
		l.made.Load().cancel()
	}
}

// Deadline implements context.Context.
func (l *lazyContext) Deadline() (time.Time, bool) { return l.deadline, !l.deadline.IsZero() }

// Done implements context.Context.
func (l *lazyContext) Done() <-chan struct{} { return l.force().Done() }

// Err implements context.Context.
func (l *lazyContext) Err() error {
	if l.made.Load() == nil && (l.deadline.IsZero() || time.Until(l.deadline) > 0) {
		return nil
	}
	return l.force().Err()
}

// Value implements context.Context. Through it, a derived context finds one that it can follow with no goroutine.
func (l *lazyContext) Value(key any) any {
	if c := l.made.Load(); c != nil {
		return c.Value(key)
	}
	return nil
}
