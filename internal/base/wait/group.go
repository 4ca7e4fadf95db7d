package wait

import "sync"

// Group is a sync.WaitGroup to which work may be offered while it is being waited for. Its zero value is ready for use.
type Group struct {
	mu     sync.Mutex
	closed bool
	wg     sync.WaitGroup
}

// Go starts work unless the group is closed, and reports whether it did.
func (g *Group) Go(work func()) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.closed {
		g.wg.Go(work)
	}
	return !g.closed
}

// Do is Go, and waits for the work.
func (g *Group) Do(work func()) {
	done := make(chan struct{})
	if g.Go(func() { defer close(done); work() }) {
		<-done
	}
}

// Close returns once all the work has ended.
func (g *Group) Close() {
	g.mu.Lock()
	g.closed = true
	g.mu.Unlock()
	g.wg.Wait()
}

// Closed reports whether Close has been called.
func (g *Group) Closed() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.closed
}
