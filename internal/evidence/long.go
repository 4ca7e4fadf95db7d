package evidence

import (
	"context"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/base/contain"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/recantpb"
)

// A call may take a minute. One waits for a check for less, and the check ends if no other comes soon after.
const checkPatience, checkUnwantedAfter = 45 * time.Second, time.Minute

var errStillChecking = recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "it is still comparing its derived files with its history")

// longChecks runs at most one check of each replica, for as long as calls keep coming for it.
type longChecks struct {
	mu      sync.Mutex
	running map[*replica.Replica]*longCheck
	closed  bool
	workers sync.WaitGroup
}

type longCheck struct {
	stop   context.CancelFunc
	expiry *time.Timer
	// waiting counts the calls, and needs longChecks.mu.
	waiting int
	// err is set before done is closed.
	done chan struct{}
	err  error
}

// await returns the error of a replica's check, which it begins unless one is under way, or else errStillChecking.
func (l *longChecks) await(ctx context.Context, r *replica.Replica, run func(context.Context) error) error {
	c := l.join(r, run)
	if c == nil {
		return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "the node is stopping")
	}
	select {
	case <-c.done:
		l.leave(r, c, true)
		return c.err
	case <-ctx.Done():
		l.leave(r, c, true)
		return ctx.Err()
	case <-time.After(checkPatience):
		l.leave(r, c, false)
		return errStillChecking
	}
}

func (l *longChecks) join(r *replica.Replica, run func(context.Context) error) *longCheck {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return nil
	}
	c := l.running[r]
	if c == nil {
		ctx, stop := context.WithCancel(context.Background())
		c = &longCheck{stop: stop, done: make(chan struct{})}
		c.expiry = time.AfterFunc(checkUnwantedAfter, func() {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.endIfUnwanted(r, c)
		})
		l.workers.Go(func() {
			defer close(c.done)
			defer contain.Panic(&c.err)
			c.err = run(ctx)
		})
		l.running[r] = c
	}
	c.waiting++
	c.expiry.Reset(checkUnwantedAfter)
	return c
}

// leave ends a call, and with forGood the check too, so that no later verification gets its result.
func (l *longChecks) leave(r *replica.Replica, c *longCheck, forGood bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.waiting--; forGood {
		l.endIfUnwanted(r, c)
	} else {
		c.expiry.Reset(checkUnwantedAfter)
	}
}

func (l *longChecks) endIfUnwanted(r *replica.Replica, c *longCheck) {
	if c.waiting == 0 && l.running[r] == c {
		c.stop()
		c.expiry.Stop()
		delete(l.running, r)
	}
}

// Close ends the checks. It must be called before the store is closed.
func (n *Notary) Close() {
	l := &n.checks
	l.mu.Lock()
	for _, c := range l.running {
		c.stop()
		c.expiry.Stop()
	}
	l.closed = true
	l.mu.Unlock()
	l.workers.Wait()
}
