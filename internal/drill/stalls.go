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
