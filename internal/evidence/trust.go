package evidence

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
)

// A disk is most easily changed while its node is down. So a replica that was on the disk at the start serves nothing until it
// has compared its chain. If too few answer, it serves only while it has a leader: most of its group then run, and may be
// healing. One that is disputed serves nothing until a majority agrees, since it cannot tell whether it is the sound one.

// The first comparison is repeated after firstPause until enough have answered, for firstPatience at most.
const firstPause, firstPatience = 10 * time.Millisecond, time.Second

var (
	errUncompared = fmt.Errorf("%w: it has just started, and is comparing its history with the others'", route.ErrWithheld)
	errAlone      = fmt.Errorf("%w: it has no leader, and since its start no majority has confirmed its history", route.ErrWithheld)
	errDisputed   = fmt.Errorf("%w: the replicas' histories differ, and no majority agrees; start the missing nodes, or run recant verify with a checkpoint", route.ErrWithheld)
)

// trust is what is known of one replica's history.
type trust struct {
	// judging is held while a comparison is acted on.
	judging              sync.Mutex
	uncompared, disputed atomic.Bool
	// tried says that the first comparison is over, though too few may have answered.
	tried atomic.Bool
	// outvoted is when it was first seen to differ from a majority, or zero. judging guards it.
	outvoted time.Time
}

// convicts is told that a replica differs from the majority, and reports whether to replace it. It may hold committed
// entries that its group has lost, and must then be kept. So it is first only withheld, while its leader's log shows that.
func (t *trust) convicts(r *replica.Replica) bool {
	t.disputed.Store(true)
	if t.outvoted.IsZero() || !r.Following() {
		t.outvoted = time.Now()
	}
	return time.Since(t.outvoted) >= firstComparisonAfter && !r.Fenced()
}

func (t *trust) clear() {
	t.uncompared.Store(false)
	t.disputed.Store(false)
	t.outvoted = time.Time{}
}

func (w *Watch) trustOf(r *replica.Replica) *trust {
	t, known := w.trusts.Load(r)
	if !known {
		t, _ = w.trusts.LoadOrStore(r, new(trust))
	}
	return t.(*trust) //nolint:forcetypeassert // the map holds nothing else
}

// withholds is the router's gate. The calls that settle a doubt pass, as do those that show no history.
func (w *Watch) withholds(r *replica.Replica, method string) (err error) {
	switch t := w.trustOf(r); {
	case t.disputed.Load():
		err = errDisputed
	case !t.uncompared.Load():
	case !r.Following():
		err = errAlone
	case !t.tried.Load():
		err = errUncompared
	}
	if err != nil && (strings.HasPrefix(method, "evidence.") || strings.HasPrefix(method, "route.")) {
		return nil
	}
	return err
}

// Disputed reports whether a replica serves nothing, as its history differs from another's and no majority decides.
func (w *Watch) Disputed(r *replica.Replica) bool { return w.trustOf(r).disputed.Load() }

// distrustAll is for the replicas that a node starts with.
func (w *Watch) distrustAll() {
	for _, r := range w.host.Replicas() {
		w.trustOf(r).uncompared.Store(r.ID() != cluster.ControlGroup && r.Store().Applied().Stamp != 0)
	}
}

func (w *Watch) compareFirst(ctx context.Context, r *replica.Replica) {
	defer w.trustOf(r).tried.Store(true)
	for changed := r.Changed(); !r.Following(); changed = r.Changed() {
		select {
		case <-changed:
		case <-time.After(compareEvery):
		case <-ctx.Done():
			return
		}
		if r.Dropped() {
			return
		}
	}
	ctx, cancel := context.WithTimeout(ctx, firstPatience)
	defer cancel()
	for w.compare(ctx, r) == unanswered && !r.Store().Damaged() && wait.Sleep(ctx, firstPause) {
		continue
	}
}

func (w *Watch) forgetDropped() {
	for r := range w.trusts.Range {
		if r, ok := r.(*replica.Replica); ok && r.Dropped() {
			w.trusts.Delete(r)
		}
	}
}
