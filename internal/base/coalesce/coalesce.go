// Package coalesce lets requests that wait together share one call.
package coalesce

import (
	"context"
	"sync"
	"time"
)

// Line is the requests on their way to one place. One goes at once, by itself, unless a window of calls is in flight.
// It then leaves, with all that wait beside it, when the window has room, when they are Most, or after a hold.
// So a call always begins after each of its requests has. Set the exported fields before the first use.
type Line[Req any, Resp comparable] struct {
	Window func() int
	Hold   func() time.Duration
	Most   int
	// Call returns a response for each request, or zero for one that must be made alone.
	Call func(context.Context, []Req) []Resp
	// After Patience a call's context ends, and all but the goroutine that makes it go on alone.
	Patience time.Duration

	mu       sync.Mutex
	inFlight int
	// Invariant: while waiting is not nil, hold is running.
	waiting *batch[Req, Resp]
	hold    *time.Timer
}

// batch is the requests of one call, which the first of them makes once leaving is closed.
type batch[Req, Resp any] struct {
	reqs          []Req
	leaving, done chan struct{}
	ending        sync.Once
	// resps is set before done is closed, unless the call is late.
	resps []Resp
}

// Do returns the response to req, from a shared call or else from alone.
func (l *Line[Req, Resp]) Do(req Req, alone func() Resp) (none Resp) {
	b, place := l.join(req)
	if b == nil {
		defer l.finish()
		return alone()
	}
	if place == 0 {
		<-b.leaving
		l.call(b)
	}
	if <-b.done; b.resps == nil || b.resps[place] == none {
		return alone()
	}
	return b.resps[place]
}

// join returns nil if the request may go at once.
func (l *Line[Req, Resp]) join(req Req) (_ *batch[Req, Resp], place int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting == nil {
		if l.inFlight < l.Window() {
			l.inFlight++
			return nil, 0
		}
		l.open()
	}
	b := l.waiting
	if b.reqs = append(b.reqs, req); len(b.reqs) == l.Most {
		l.launch()
	}
	return b, len(b.reqs) - 1
}

func (l *Line[Req, Resp]) open() {
	l.waiting = &batch[Req, Resp]{reqs: make([]Req, 0, l.Most/2), leaving: make(chan struct{}), done: make(chan struct{})}
	if l.hold != nil {
		l.hold.Reset(l.Hold())
		return
	}
	l.hold = time.AfterFunc(l.Hold(), func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.launch()
	})
}

func (l *Line[Req, Resp]) launch() {
	if l.waiting != nil {
		l.hold.Stop()
		close(l.waiting.leaving)
		l.waiting, l.inFlight = nil, l.inFlight+1
	}
}

func (l *Line[Req, Resp]) finish() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.inFlight--; l.inFlight < l.Window() {
		l.launch()
	}
}

func (l *Line[Req, Resp]) call(b *batch[Req, Resp]) {
	ctx, cancel := context.WithTimeout(context.Background(), l.Patience)
	defer cancel()
	defer context.AfterFunc(ctx, func() { l.end(b, nil) })()
	l.end(b, l.Call(ctx, b.reqs))
}

func (l *Line[Req, Resp]) end(b *batch[Req, Resp], resps []Resp) {
	b.ending.Do(func() {
		b.resps = resps
		close(b.done)
		l.finish()
	})
}
