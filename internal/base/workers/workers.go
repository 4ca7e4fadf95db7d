// Package workers runs requests on goroutines that it keeps. A request is often a few microseconds' work,
// and a new goroutine, whose stack must grow, or a timer of its own would cost more.
package workers

import (
	"context"
	"sync"
	"time"
)

// Pool is safe for concurrent use.
type Pool struct {
	mu sync.Mutex
	// idle is a stack, so that the next to work is the one whose memory is warmest.
	idle []chan func()
	// kept is how many may be idle.
	kept int
}

// New returns a pool that keeps up to that many idle goroutines.
func New(kept int) *Pool { return &Pool{kept: kept} }

// Go starts work, and never waits.
func (p *Pool) Go(work func()) {
	p.mu.Lock()
	last := len(p.idle) - 1
	if last < 0 {
		p.mu.Unlock()
		go p.run(work)
		return
	}
	worker := p.idle[last]
	p.idle = p.idle[:last]
	p.mu.Unlock()
	worker <- work
}

func (p *Pool) run(work func()) {
	for next := make(chan func(), 1); work != nil; work = <-next {
		work()
		if !p.keep(next) {
			return
		}
	}
}

func (p *Pool) keep(worker chan func()) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.idle) >= p.kept {
		return false
	}
	p.idle = append(p.idle, worker)
	return true
}

// Close ends the kept goroutines once their work is done. It does not wait for that.
func (p *Pool) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, worker := range p.idle {
		close(worker)
	}
	p.idle, p.kept = nil, 0
}

// A brief request has until briefLimit, less up to renewEvery.
const briefLimit, renewEvery = time.Minute, 10 * time.Second

// Brief has the contexts of a stream's requests that should take far less than a minute. It is for one goroutine at a time.
type Brief struct {
	Stream context.Context

	current context.Context
	renewAt time.Time
}

// Context returns one that ends after about a minute, or with the stream.
func (b *Brief) Context() context.Context {
	if now := time.Now(); !now.Before(b.renewAt) {
		ctx, cancel := context.WithTimeout(b.Stream, briefLimit)
		_ = cancel // requests may still hold the last one, which ends by itself or with the stream
		b.current, b.renewAt = ctx, now.Add(renewEvery)
	}
	return b.current
}
