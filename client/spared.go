package client

import (
	"context"
	"sync"
	"time"
)

// A channel gives up a silent node within a second, so that its calls can go elsewhere. A call that is past
// RetryFor has nowhere to go, and the node may only have stalled. So that one is spared: the connection stays
// open for it alone, until the node has been silent for as long as any probe may take.

// unaryAttempt is one in flight on a channel.
type unaryAttempt struct {
	// finalFrom is when it becomes too late for another.
	finalFrom time.Time
	// signsBefore is the channel's signsOfLife at its start. A node that has given none since is not known to work on it.
	signsBefore uint64
	cancel      context.CancelFunc
}

type unaryAttempts struct {
	mu  sync.Mutex
	all map[*unaryAttempt]bool
}

func (l *channel) signsOfLife() uint64 { return l.replies.Load() + l.probesAnswered.Load() }

// enrol returns an attempt's context. It comes before expect, so that a channel which fails cannot miss the attempt.
func (l *channel) enrol(ctx context.Context, finalFrom time.Time) (_ context.Context, done func()) {
	ctx, cancel := context.WithCancel(ctx)
	a, u := &unaryAttempt{finalFrom, l.signsOfLife(), cancel}, &l.unary
	u.mu.Lock()
	defer u.mu.Unlock()
	u.all[a] = true
	return ctx, func() {
		cancel()
		u.mu.Lock()
		defer u.mu.Unlock()
		delete(u.all, a)
	}
}

// A get or a write is spared only if its node has lived for longWork since it was sent. On a busy stream any request soon sees
// another's reply, and a caller who does its own retries must be able to leave a lost node as quickly as the client would.
const longWork = 500 * time.Millisecond

func (l *channel) noteAlive() { l.aliveAt.Store(new(time.Now())) }

// spareFinal ends the attempts that are not spared, and reports whether any is left.
func (l *channel) spareFinal() bool {
	now, alive := time.Now(), l.aliveAt.Load()
	streamed := l.stream.failAllBut(nil, func(req request, p *part) bool {
		final := !p.finalFrom.IsZero() && !now.Before(p.finalFrom)
		return final && !p.withdrawn && alive != nil && alive.Sub(req.sent) >= longWork
	})
	return l.spareUnary() || streamed
}

func (l *channel) spareUnary() bool {
	u := &l.unary
	u.mu.Lock()
	defer u.mu.Unlock()
	for a := range u.all {
		if time.Now().Before(a.finalFrom) || a.signsBefore == l.signsOfLife() {
			a.cancel()
			delete(u.all, a)
		}
	}
	return len(u.all) > 0
}

// awaitSpared returns once a failed channel has no attempt left, or its node is lost.
func (l *channel) awaitSpared() {
	c := l.node.client
	for l.spareFinal() && isReply(c.probe(c.ctx, l.conn, probeTimeout<<maxStrikes)) {
		c.sleep(c.ctx, probeGap)
	}
}
