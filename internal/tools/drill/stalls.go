package drill

import (
	"context"
	"syscall"
	"time"

	"github.com/harbor-mutual/recant/internal/node"
)

// dumpEvery lets a stall's many late calls share one dump.
const dumpEvery = 10 * time.Second

// allow limits the time for some work. By its end the nodes have given the work up too, so what
// it waits for is noted after a third of that time.
func (c *cluster) allow(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	late := time.AfterFunc(limit/3, func() { c.dumps.Do(c.dumpGoroutines) })
	return ctx, func() { late.Stop(); cancel() }
}

// allowEach is allow for work of any length, with the limit counted from the last call of stepped.
func (c *cluster) allowEach(ctx context.Context, limit time.Duration) (_ context.Context, stepped func(), _ context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	over := time.AfterFunc(limit, cancel)
	late := time.AfterFunc(limit/3, func() { c.dumps.Do(c.dumpGoroutines) })
	return ctx, func() { over.Reset(limit); late.Reset(limit / 3) }, func() { over.Stop(); late.Stop(); cancel() }
}

// dumpGoroutines leaves the drill's goroutines and each node's beside the logs, if the cluster is the
// drill's own. Failing to is no reason to end the drill.
func (c *cluster) dumpGoroutines() {
	if c.ownDir == "" {
		return
	}
	for _, n := range c.processes.Nodes {
		_ = c.processes.Signal(n.Name, syscall.SIGUSR1)
	}
	_, _ = node.DumpGoroutines(c.ownDir)
}
