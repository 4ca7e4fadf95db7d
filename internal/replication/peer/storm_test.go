package peer

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/base/wait"
)

// busyConn takes a part of one core's time for each of a handshake's writes.
type busyConn struct {
	net.Conn
	work   func()
	writes int
}

func (c *busyConn) Write(p []byte) (int, error) {
	if c.writes++; c.writes <= 2 {
		c.work()
	}
	return c.Conn.Write(p)
}

// While the node was cut off, all its connections failed, and each has been dialling again by itself since.
func TestOneCoreReachesALargeClusterAgainAfterACut(t *testing.T) {
	slow.Test(t)
	synctest.Test(t, func(t *testing.T) {
		// An eighth of the nodes and of the turns, each eight times as slow, stand for 400 nodes at 9 ms a handshake.
		const size, workTime = 50, 36 * time.Millisecond
		n, core := newNetwork(t, size, 1), make(chan struct{}, 1)
		var healed atomic.Bool
		caller := n.transport(1)
		caller.dialing, caller.redialing = make(chan struct{}, maxDialing/8), make(chan struct{}, maxDialing/8)
		defer time.Sleep(time.Minute) // for handshakes that still wait for the core
		defer caller.closeConns()
		caller.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			if !healed.Load() {
				<-ctx.Done()
			}
			conn, err := n.dial(ctx, address)
			if err != nil {
				return nil, err
			}
			return &busyConn{Conn: conn, work: func() {
				core <- struct{}{}
				time.Sleep(workTime)
				<-core
			}}, nil
		}
		for id := cluster.NodeID(2); id <= size; id++ {
			server := n.transport(id)
			server.Dial = func(ctx context.Context, _ string) (net.Conn, error) { <-ctx.Done(); return nil, ctx.Err() }
			n.start(server)
		}
		reached := func() int64 {
			var calls sync.WaitGroup
			var count atomic.Int64
			for id := cluster.NodeID(2); id <= size; id++ {
				calls.Go(func() {
					if caller.Ping(t.Context(), id) == nil {
						count.Add(1)
					}
				})
			}
			calls.Wait()
			return count.Load()
		}
		if reached() != 0 {
			t.Fatal("the node is not cut off")
		}
		healed.Store(true)
		for began := time.Now(); reached() < size-1 && !t.Failed(); wait.Sleep(t.Context(), time.Second) {
			if time.Since(began) > 10*time.Second {
				t.Errorf("10 s after the cut, it reaches %d of %d nodes", reached(), size-1)
			}
		}
	})
}
