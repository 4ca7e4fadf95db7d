package route

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// A call to a leader is given up once that node is silent and one of the call's groups has another leader.
// Its own pings would take a second to find that. A node that holds none of those groups may have no link to
// the leader, and so no way to tell. It asks their other replicas, as a client does.
const (
	// A call that has taken watchAfter is looked at every watchEvery.
	watchAfter, watchEvery = 100 * time.Millisecond, 20 * time.Millisecond
	// askWithin keeps a replica that is lost too from holding up the question to the next.
	askWithin = 150 * time.Millisecond
)

// lateCalls are those to one node that have taken watchAfter. One goroutine watches them all.
type lateCalls struct {
	// ended counts all calls to the node. While it rises, nobody is asked about it.
	ended atomic.Uint64

	mu    sync.Mutex
	calls map[*watchedCall]bool
	// endWatch is set while there are calls. So the goroutine outlasts none of them.
	endWatch context.CancelFunc
}

type watchedCall struct {
	ctx    context.Context
	cancel context.CancelFunc
	parts  []*wire.Part
	// awaited says that a caller waits for it, and that it should be quick.
	awaited bool
}

func (rt *Router) callsTo(node cluster.NodeID) *lateCalls {
	entry, ok := rt.late.Load(node)
	if !ok {
		entry, _ = rt.late.LoadOrStore(node, &lateCalls{calls: map[*watchedCall]bool{}})
	}
	return entry.(*lateCalls)
}

// untilReplaced returns a context for a call to a leader.
func (rt *Router) untilReplaced(ctx context.Context, node cluster.NodeID, parts []*wire.Part, awaited bool) (context.Context, context.CancelFunc) {
	late, call := rt.callsTo(node), &watchedCall{parts: parts, awaited: awaited}
	call.ctx, call.cancel = context.WithCancel(ctx)
	timer := time.AfterFunc(watchAfter, func() {
		if watching := late.add(call); watching != nil {
			rt.watch(watching, node, late)
		}
	})
	return call.ctx, func() {
		if call.ctx.Err() == nil {
			late.ended.Add(1)
		}
		call.cancel()
		if !timer.Stop() {
			late.remove(call)
		}
	}
}

// add returns a context if the caller must start to watch.
func (l *lateCalls) add(call *watchedCall) (watching context.Context) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if call.ctx.Err() != nil { // remove may have come first
		return nil
	}
	if l.calls[call] = true; l.endWatch == nil {
		watching, l.endWatch = context.WithCancel(context.Background())
	}
	return watching
}

func (l *lateCalls) remove(call *watchedCall) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if delete(l.calls, call); len(l.calls) == 0 && l.endWatch != nil {
		l.endWatch()
		l.endWatch = nil
	}
}

func (l *lateCalls) waiting() []*watchedCall {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Collect(maps.Keys(l.calls))
}

func (rt *Router) watch(ctx context.Context, node cluster.NodeID, late *lateCalls) {
	replaced := func(p *wire.Part) bool {
		r := rt.host.Replica(cluster.GroupID(p.Group))
		return r == nil || replaces(r, node) // for all that this node can know
	}
	foreign := func(c *watchedCall) bool {
		return c.awaited && rt.host.Replica(cluster.GroupID(c.parts[0].Group)) == nil
	}
	for look, ended := 0, late.ended.Load(); ctx.Err() == nil; look++ {
		calls := late.waiting()
		silent := rt.host.Peers.Silent(node)
		if i := slices.IndexFunc(calls, foreign); !silent && i >= 0 && look > 0 && late.ended.Load() == ended {
			silent = rt.askIfLost(ctx, node, cluster.GroupID(calls[i].parts[0].Group), look)
		}
		for _, c := range calls {
			if silent && slices.ContainsFunc(c.parts, replaced) {
				c.cancel()
			}
		}
		ended = late.ended.Load()
		wait.Sleep(ctx, watchEvery)
	}
}

func replaces(r *replica.Replica, node cluster.NodeID) bool {
	return r.Following() && r.Leader() != node
}

// askIfLost asks a group's other replicas in turn.
func (rt *Router) askIfLost(ctx context.Context, node cluster.NodeID, g cluster.GroupID, turn int) bool {
	others := cluster.Without(rt.Layout().Holders(g), node)
	if len(others) == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, askWithin+rt.host.Peers.Slowest().Trip)
	defer cancel()
	reply, err := rt.lost.CallOn(ctx, others[turn%len(others)], g, &wire.Loss{Node: uint32(node)})
	return err == nil && reply.Lost
}

// serveLoss needs another leader too, since a replica that is cut off itself calls every node silent.
func (rt *Router) serveLoss(_ context.Context, r *replica.Replica, req *wire.Loss) (*wire.Loss, error) {
	node := cluster.NodeID(req.Node)
	return &wire.Loss{Node: req.Node, Lost: rt.host.Peers.Silent(node) && replaces(r, node)}, nil
}
