package route

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/store/locks"
)

// lagPatience is how long a follower may take to apply what its leader has, before another replica is asked.
const lagPatience = 250 * time.Millisecond

var (
	errBehind = errors.New("the replica is behind")
	errLocked = fmt.Errorf("%w: some of its keys are in a transaction, and the shard that knows its outcome does not answer", ErrWithheld)
)

// Reach waits, inside a handler, until r holds every change that its group will ever have with a commit time at or
// below t. t must come from Now or have been admitted by the clock.
func (rt *Router) Reach(ctx context.Context, r *replica.Replica, t hlc.Timestamp) error {
	return rt.ReachScope(ctx, r, t, locks.Scope{})
}

// ReachKeys is Reach for the changes to some keys.
func (rt *Router) ReachKeys(ctx context.Context, r *replica.Replica, t hlc.Timestamp, keys ...string) error {
	return rt.ReachScope(ctx, r, t, locks.Scope{Keys: keys})
}

// ReachPrefix is Reach for the changes under a prefix.
func (rt *Router) ReachPrefix(ctx context.Context, r *replica.Replica, t hlc.Timestamp, prefix string) error {
	return rt.ReachScope(ctx, r, t, locks.Scope{Prefix: prefix})
}

// ReachPresent waits for the transactions that now have some keys locked or, with none, any. Others may have seen those commit.
func (rt *Router) ReachPresent(ctx context.Context, r *replica.Replica, keys []string) error {
	if !r.Store().HasLocks() {
		return nil
	}
	scope, present := locks.Scope{Keys: keys}, r.Store().Applied().Stamp
	return rt.await(ctx, r, func() bool { return r.Store().OldestLock(scope) > present }, errLocked)
}

// ReachScope is Reach for the changes in a scope.
func (rt *Router) ReachScope(ctx context.Context, r *replica.Replica, t hlc.Timestamp, scope locks.Scope) error {
	settled := func() bool { return r.Store().Settled(scope) >= t }
	if settled() {
		return nil
	}
	if err := rt.ReachStamp(ctx, r, t); err != nil {
		return err
	}
	defer rt.host.Budget.Hurry()()
	return rt.await(ctx, r, settled, errLocked)
}

// ReachStamp is Reach by versions, and so waits for no lock. Those rise along the log, so it is done when r has applied a stamp of at least t.
func (rt *Router) ReachStamp(ctx context.Context, r *replica.Replica, t hlc.Timestamp) error {
	applied := func() bool { return r.Store().Applied().Stamp >= t }
	if applied() {
		return nil
	}
	if !r.Following() {
		return errBehind
	}
	defer rt.host.Budget.Hurry()()
	if _, err := rt.barrier.Call(ctx, r.ID(), &wire.Stamp{At: uint64(t)}); errors.Is(err, ErrDivided) {
		return errBehind // the caller asks again until it has heard of the split
	} else if err != nil {
		return err
	}
	return rt.await(ctx, r, applied, errBehind)
}

func (rt *Router) await(ctx context.Context, r *replica.Replica, done func() bool, late error) error {
	if done() {
		return nil
	}
	for giveUp := time.After(rt.host.Peers.Stretch(lagPatience, 2)); ; {
		changed := r.Changed()
		if done() {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		case <-giveUp:
			return late
		}
	}
}
