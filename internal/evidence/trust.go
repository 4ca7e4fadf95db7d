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

// A disk is most easily changed while its node is down. So a replica that was on the disk at the start serves nothing until
// most of its group have confirmed its chain, however long that takes. Nor do the heirs that are made from it meanwhile.
// One that is disputed serves nothing until a majority agrees, since it cannot tell whether it is the sound one.

// The first comparison is repeated until enough have answered, after pauses that double from firstPause.
const firstPause, longestFirstPause = 10 * time.Millisecond, 100 * time.Millisecond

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
	// comparing says that compareFirst has been started.
	comparing atomic.Bool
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
		inherited := new(trust)
		if parent, newborn := w.router.Layout().Newborn(r.ID()); newborn {
			inherited.uncompared.Store(w.doubts(parent) && r.Store().Applied().Stamp != 0)
		}
		if t, known = w.trusts.LoadOrStore(r, inherited); !known && inherited.uncompared.Load() {
			wait.Nudge(w.distrusted)
		}
	}
	return t.(*trust) //nolint:forcetypeassert // the map holds nothing else
}

// doubts reports whether a group's replica here, if there is one, has yet to be confirmed.
func (w *Watch) doubts(g cluster.GroupID) bool {
	r := w.host.Replica(g)
	return r != nil && (w.trustOf(r).uncompared.Load() || w.Disputed(r))
}

// withholds is the router's gate. The calls that settle a doubt pass, as do those that show no history.
func (w *Watch) withholds(r *replica.Replica, method string) (err error) {
	switch t := w.trustOf(r); {
	case t.disputed.Load():
		err = errDisputed
	case !t.uncompared.Load():
	case !r.Following():
		err = errAlone
	default:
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

// compareNew runs compareFirst for each replica that needs it, until ctx ends.
func (w *Watch) compareNew(ctx context.Context) {
	var first sync.WaitGroup
	defer first.Wait()
	for {
		for _, r := range w.host.Replicas() {
			if t := w.trustOf(r); t.uncompared.Load() && !t.comparing.Swap(true) {
				first.Go(func() { w.compareFirst(ctx, r) })
			}
		}
		select {
		case <-w.distrusted:
		case <-ctx.Done():
			return
		}
	}
}

func (w *Watch) compareFirst(ctx context.Context, r *replica.Replica) {
	for pause := firstPause; !r.Dropped() && w.trustOf(r).uncompared.Load(); {
		changed, delay := r.Changed(), compareEvery
		if r.Following() {
			if w.compare(ctx, r) != unanswered {
				return
			}
			changed, delay, pause = nil, pause, min(2*pause, longestFirstPause)
		}
		select {
		case <-changed:
		case <-time.After(delay):
		case <-ctx.Done():
			return
		}
	}
}

func (w *Watch) forgetDropped() {
	for r := range w.trusts.Range {
		if r, ok := r.(*replica.Replica); ok && r.Dropped() {
			w.trusts.Delete(r)
		}
	}
}
