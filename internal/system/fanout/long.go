package fanout

import (
	"context"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/base/contain"
	"github.com/harbor-mutual/recant/internal/replication/replica"
)

const (
	// longWait is how long a call waits for long work, well within its own time limit.
	longWait = 10 * time.Second
	// abandonAfter is how long such work goes on while no call waits for it.
	abandonAfter = 10 * time.Second
)

// Runner starts work that the end of a term waits for.
type Runner interface {
	Go(work func()) bool
}

// Long runs the work of handlers that cannot always stop after CallWork, such as a walk through one key's
// millions of versions. The work outlasts the call that began it, and a repeat of that call waits for the same work.
// The zero Long is ready for use.
type Long[Resp any] struct {
	mu     sync.Mutex
	byName map[string]*longWork[Resp]
}

type longWork[Resp any] struct {
	cancel context.CancelFunc
	// These are under the lock. abandon runs only while nobody waits.
	waiting int
	abandon *time.Timer
	// done is closed once the result is set.
	done chan struct{}
	resp Resp
	err  error
}

// Do waits a while for the work with a name, which it starts unless it is under way or has a result that no call
// has taken. If it reports neither done nor an error, the caller should call again. The work ends with term.
func (l *Long[Resp]) Do(ctx, term context.Context, runner Runner, name string, work func(context.Context) (Resp, error)) (resp Resp, done bool, err error) {
	w := l.join(term, runner, name, work)
	if w == nil {
		return resp, false, replica.ErrNotLeader
	}
	patience := time.NewTimer(longWait)
	defer patience.Stop()
	select {
	case <-w.done:
		resp, done, err = w.resp, true, w.err
	case <-patience.C:
	case <-ctx.Done():
		err = ctx.Err()
	}
	if l.leave(name, w, done); err != nil && term.Err() != nil {
		err = replica.ErrNotLeader
	}
	return resp, done, err
}

func (l *Long[Resp]) join(term context.Context, runner Runner, name string, work func(context.Context) (Resp, error)) *longWork[Resp] {
	l.mu.Lock()
	defer l.mu.Unlock()
	w := l.byName[name]
	if w == nil {
		ctx, cancel := context.WithCancel(term)
		w = &longWork[Resp]{cancel: cancel, done: make(chan struct{})}
		started := runner.Go(func() {
			defer close(w.done)
			defer cancel()
			defer contain.Panic(&w.err)
			w.resp, w.err = work(ctx)
		})
		if !started {
			cancel()
			return nil
		}
		if l.byName == nil {
			l.byName = map[string]*longWork[Resp]{}
		}
		l.byName[name] = w
	}
	if w.waiting++; w.abandon != nil {
		w.abandon.Stop()
	}
	return w
}

func (l *Long[Resp]) leave(name string, w *longWork[Resp], done bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch w.waiting--; {
	case done:
		l.drop(name, w)
	case w.waiting == 0:
		w.abandon = time.AfterFunc(abandonAfter, func() {
			l.mu.Lock()
			defer l.mu.Unlock()
			if w.waiting == 0 {
				l.drop(name, w)
			}
		})
	}
}

func (l *Long[Resp]) drop(name string, w *longWork[Resp]) {
	if w.cancel(); l.byName[name] == w {
		delete(l.byName, name)
	}
}
