package peer

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
)

// network is a cluster's nodes on pipes. None runs until it is started.
type network struct {
	t          *testing.T
	layout     *cluster.Layout
	identities []*cluster.Identity
	listeners  sync.Map
	// beforeDial, if set, may delay a dial.
	beforeDial  func(ctx context.Context)
	open        atomic.Int32
	frames      atomic.Int32
	disconnects atomic.Int32
}

func newNetwork(t *testing.T, size, replicas int) *network {
	var nodes []cluster.Node
	for i := range size {
		name := fmt.Sprint("n", i+1)
		nodes = append(nodes, cluster.Node{Name: name, HTTP: name + ":1", GRPC: name + ":2", Peer: name + ":3"})
	}
	n := &network{t: t}
	var err error
	if n.layout, err = cluster.NewLayout(nodes, 0, replicas, 0); err == nil {
		n.identities, err = cluster.NewIdentities(n.layout)
	}
	if err != nil {
		t.Fatal(err)
	}
	return n
}

type dialedConn struct {
	net.Conn
	closed func()
}

func (c dialedConn) Close() error { c.closed(); return c.Conn.Close() }

func (n *network) dial(ctx context.Context, address string) (net.Conn, error) {
	if n.beforeDial != nil {
		n.beforeDial(ctx)
	}
	listener, up := n.listeners.Load(address)
	if !up {
		<-ctx.Done()
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	near, far := net.Pipe()
	select {
	case listener.(*handoverListener).conns <- far:
		n.open.Add(1)
		return dialedConn{near, sync.OnceFunc(func() { n.open.Add(-1) })}, nil
	case <-listener.(*handoverListener).closed.Done():
		return nil, net.ErrClosed
	}
}

func (n *network) transport(id cluster.NodeID) *Transport {
	tr, err := New(Config{
		Identity: n.identities[id-1], View: cluster.NewView(n.layout), Clock: hlc.NewClock(), Wall: time.Now, Dial: n.dial, Log: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		n.t.Fatal(err)
	}
	return tr
}

func (n *network) start(tr *Transport) (stop func()) {
	listener := newHandoverListener(&net.TCPAddr{})
	n.listeners.Store(n.layout.Node(tr.Identity.Self).Peer, listener)
	ctx, cancel := context.WithCancel(n.t.Context())
	var running sync.WaitGroup
	running.Go(func() { tr.Run(ctx, listener, n) })
	stop = func() { cancel(); running.Wait() }
	n.t.Cleanup(stop)
	return stop
}

func (n *network) Receive(cluster.NodeID, Kind, []byte) error { n.frames.Add(1); return nil }
func (n *network) Silenced(cluster.NodeID)                    { n.disconnects.Add(1) }
func (n *network) Fail(err error)                             { n.t.Error(err) }

func TestTwoPeersShareOneConnectionAndReportOnlyRealLosses(t *testing.T) {
	for _, restarted := range []cluster.NodeID{1, 2} {
		synctest.Test(t, func(t *testing.T) {
			n, other := newNetwork(t, 2, 1), 3-restarted
			n.beforeDial = func(ctx context.Context) { wait.Sleep(ctx, time.Millisecond) }
			steady := n.transport(other)
			n.start(steady)
			for losses := range int32(3) {
				tr := n.transport(restarted)
				stop := n.start(tr)
				time.Sleep(2 * dialTimeout)
				tr.Send(other, Raft, func(buf []byte) []byte { return buf })
				steady.Send(restarted, Raft, func(buf []byte) []byte { return buf })
				time.Sleep(time.Minute)
				if open, frames, lost := n.open.Load(), n.frames.Swap(0), n.disconnects.Load(); open != 1 || frames != 2 || lost != losses {
					t.Fatalf("after %d restarts of node %d: %d connections, %d frames and %d losses", losses, restarted, open, frames, lost)
				}
				stop()
			}
		})
	}
}

func TestOneCoreReachesEveryLiveNodeOfALargeCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, handshakeTime = 200, 9 * time.Millisecond
		n, core := newNetwork(t, size, 1), make(chan struct{}, 1)
		dead := func(id cluster.NodeID) bool { return id%10 == 0 }
		caller := n.transport(1)
		defer caller.closeConns()
		for id := cluster.NodeID(2); id <= size; id++ {
			if server := n.transport(id); !dead(id) {
				server.Dial = func(ctx context.Context, _ string) (net.Conn, error) { <-ctx.Done(); return nil, ctx.Err() }
				n.start(server)
			}
		}
		n.beforeDial = func(ctx context.Context) {
			core <- struct{}{}
			wait.Sleep(ctx, handshakeTime)
			<-core
		}
		var calls sync.WaitGroup
		for id := cluster.NodeID(2); id <= size; id++ {
			for range 3 {
				calls.Go(func() {
					if err := caller.Call(t.Context(), id, func(context.Context, *grpc.ClientConn) error { return nil }); (err != nil) != dead(id) {
						t.Errorf("node %d: %v", id, err)
					}
				})
			}
		}
		calls.Wait()
	})
}
