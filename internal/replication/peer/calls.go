package peer

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/rawio"
	"github.com/harbor-mutual/recant/internal/base/vtcodec"
	"github.com/harbor-mutual/recant/internal/base/wait"
)

const (
	// A call that has taken lateAfter is given up if its node then fails to answer a ping in pingTimeout and two round trips.
	lateAfter   = 300 * time.Millisecond
	pingTimeout = 700 * time.Millisecond
	// A ping queues behind replies, so it is excused if flowingBytes of them arrived meanwhile. It also queues behind
	// requests, so while the node answers on another connection, one is excused for each flowingBytes that may be ahead of it.
	flowingBytes = 64 << 10
	// A connection on which TCP has resent staleResends times has heard nothing for over a second, and TCP's next
	// try is further off than that. After a partition it may be minutes off, while a new connection works at once.
	staleResends = 3
	// idleAfter closes the connections that one audit or status opened to every node.
	idleAfter = 2 * time.Minute
	// maxDialing handshakes finish within dialTimeout on one busy core. A thousand at once all fail.
	maxDialing = 64
)

// UnreachableError says that a call was certainly not sent.
type UnreachableError struct{ Node string }

func (e UnreachableError) Error() string { return fmt.Sprintf("node %s cannot be reached", e.Node) }

// callConn is the connection for calls to one node.
type callConn struct {
	*grpc.ClientConn
	receivedBytes, sentBytes atomic.Int64
	// settledBytes of those sent are known to have arrived, or have excused a ping.
	settledBytes atomic.Int64
	pinging      atomic.Bool
	// patience is the dialPatience with which it was made.
	patience time.Duration
	// socket is the last that was dialled.
	socket atomic.Pointer[net.Conn]
}

// stale finds what no ping has: a call that is given up before it is late leaves its bytes unsent, and nobody waiting.
func (c *callConn) stale() bool {
	socket := c.socket.Load()
	return socket != nil && rawio.Resends(*socket) >= staleResends
}

type countingConn struct {
	net.Conn
	of *callConn
}

func (c countingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.of.receivedBytes.Add(int64(n))
	return n, err
}

func (c countingConn) Write(p []byte) (int, error) {
	c.of.sentBytes.Add(int64(len(p)))
	return c.Conn.Write(p)
}

// Call runs a gRPC call on any node of the cluster. The call may take as long as it needs, but
// fails within about a second if the node is paused or cut off.
func (t *Transport) Call(ctx context.Context, to cluster.NodeID, call func(context.Context, *grpc.ClientConn) error) error {
	conn, err := t.conn(to)
	if err == nil && conn.stale() {
		t.dropConn(to, conn)
		conn, err = t.conn(to)
	}
	if err != nil {
		return UnreachableError{t.View.Layout().Node(to).Name}
	}
	return t.callOn(ctx, to, conn, call)
}

// Unreachable reports whether a node is silent or, if there is no link to it, whether it could not be dialled for the last call.
func (t *Transport) Unreachable(id cluster.NodeID) bool {
	if t.linkTo(id) != nil {
		return t.Silent(id)
	}
	return t.failedConn(id) != nil
}

// Ping fails unless a node can be called.
func (t *Transport) Ping(ctx context.Context, to cluster.NodeID) error {
	return t.Call(ctx, to, func(ctx context.Context, conn *grpc.ClientConn) error {
		_, err := grpc_health_v1.NewHealthClient(conn).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
		return err
	})
}

func (t *Transport) callOn(ctx context.Context, to cluster.NodeID, conn *callConn, call func(context.Context, *grpc.ClientConn) error) error {
	if !t.awaitReady(ctx, conn) {
		if t.dialPatience(to) > conn.patience*3/2 { // the link has slowed, and this one may never connect in time
			t.dropConn(to, conn)
		}
		return UnreachableError{t.View.Layout().Node(to).Name}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watch := time.AfterFunc(lateAfter, func() {
		for ; ctx.Err() == nil; wait.Sleep(ctx, lateAfter) {
			if conn.silent(func() time.Duration { return t.pingPatience(to) }, func() bool { return t.greets(to) }) {
				t.dropConn(to, conn)
			}
		}
	})
	defer watch.Stop()
	return conn.settling(func() error { return call(ctx, conn.ClientConn) })
}

func (t *Transport) pingPatience(id cluster.NodeID) time.Duration {
	patience := pingTimeout + 2*t.PaceOf(id).Trip
	if t.allSilent() {
		return max(patience, shortestPatience+SuddenDelay)
	}
	return patience
}

func (t *Transport) greets(id cluster.NodeID) bool {
	ctx, cancel := wait.WithPatience(context.Background(), dialTimeout)
	defer cancel()
	return !t.LongSilent(id) && t.processAt(ctx, t.View.Layout().Node(id)) != 0
}

// settling notes that a call which succeeds was behind all that had been sent before it.
func (c *callConn) settling(call func() error) error {
	sent := c.sentBytes.Load()
	err := call()
	if err == nil && sent > c.settledBytes.Load() {
		c.settledBytes.Store(sent)
	}
	return err
}

// silent pings the node, unless another late call is doing so. With a ping for each, a node that has
// fallen behind would get more work, and the slowest of them would cut off every call.
func (c *callConn) silent(patience func() time.Duration, answersElsewhere func() bool) bool {
	if c.pinging.Swap(true) {
		return false
	}
	defer c.pinging.Store(false)
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() { // the patience may grow meanwhile
		defer cancel()
		for waited, limit := time.Duration(0), patience(); waited < limit && ctx.Err() == nil; waited, limit = limit, patience() {
			rest, end := wait.WithPatience(ctx, limit-waited)
			<-rest.Done()
			end()
		}
	}()
	before := c.receivedBytes.Load()
	err := c.settling(func() error {
		_, err := grpc_health_v1.NewHealthClient(c).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
		return err
	})
	if err == nil || c.receivedBytes.Load()-before >= flowingBytes {
		return false
	}
	return c.settledBytes.Add(flowingBytes) > c.sentBytes.Load() || !answersElsewhere()
}

// awaitReady opens a connection in its turn, and gives it its patience from then. One that has failed
// redials by itself, so a dead node takes a turn only once.
func (t *Transport) awaitReady(ctx context.Context, conn *callConn) bool {
	state := conn.GetState()
	if state == connectivity.Ready {
		return true
	}
	if state == connectivity.Idle {
		select {
		case t.dialing <- struct{}{}:
		case <-ctx.Done():
			return false
		}
		if state = conn.GetState(); state == connectivity.Idle {
			defer func() { <-t.dialing }()
		} else { // another call has had the turn
			<-t.dialing
		}
	}
	ctx, cancel := context.WithTimeout(ctx, conn.patience)
	defer cancel()
	for ; state == connectivity.Idle || state == connectivity.Connecting; state = conn.GetState() {
		if conn.Connect(); !conn.WaitForStateChange(ctx, state) {
			return false
		}
	}
	return state == connectivity.Ready
}

func (t *Transport) conn(to cluster.NodeID) (*callConn, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.conns == nil {
		return nil, net.ErrClosed
	}
	if conn := t.conns[to]; conn != nil {
		return conn, nil
	}
	conn, err := t.newConn(to, callWindowBytes)
	if err == nil {
		t.conns[to] = conn
	}
	return conn, err
}

// newConn returns a connection that dials on first use. Each reply on it may be windowBytes ahead of its reader.
func (t *Transport) newConn(to cluster.NodeID, windowBytes int32) (*callConn, error) {
	node := t.View.Layout().Node(to)
	if node.Peer == "" || node.State == cluster.Removed {
		return nil, UnreachableError{node.Name}
	}
	conn := &callConn{patience: t.dialPatience(to)}
	var failed atomic.Bool
	dial := func(ctx context.Context, _ string) (net.Conn, error) {
		if failed.Load() {
			if err := t.awaitRedial(ctx); err != nil {
				return nil, err
			}
			defer func() { <-t.redialing }()
		}
		secure, err := t.dial(ctx, node, callProtocol)
		if failed.Store(err != nil); err != nil {
			return nil, err
		}
		conn.socket.Store(new(secure.NetConn()))
		return countingConn{t.forCalls(secure), conn}, nil
	}
	var err error
	conn.ClientConn, err = grpc.NewClient("passthrough:///"+node.Peer,
		grpc.WithContextDialer(dial),
		grpc.WithTransportCredentials(insecure.NewCredentials()), // the dialer has done TLS already
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: redialAfter, Multiplier: 1, MaxDelay: redialAfter},
			MinConnectTimeout: 2 * conn.patience,
		}),
		grpc.WithIdleTimeout(idleAfter),
		grpc.WithStaticStreamWindowSize(windowBytes), grpc.WithStaticConnWindowSize(4*windowBytes),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(vtcodec.Codec{Strict: true}), grpc.MaxCallRecvMsgSize(maxMessageBytes)))
	return conn, err
}

// awaitRedial takes a turn for a connection whose last dial failed. Those have their own turns, or dead nodes would keep
// new connections waiting. It waits only while that leaves the dial its time, within gRPC's limit on both together.
func (t *Transport) awaitRedial(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	select {
	case t.redialing <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// endBackoff is for a node that has just connected. Calls to it would otherwise go on failing until gRPC's next attempt.
func (t *Transport) endBackoff(to cluster.NodeID) {
	if conn := t.failedConn(to); conn != nil {
		t.dropConn(to, conn)
	}
}

func (t *Transport) failedConn(to cluster.NodeID) *callConn {
	t.mu.Lock()
	conn := t.conns[to]
	t.mu.Unlock()
	if conn != nil && conn.GetState() == connectivity.TransientFailure {
		return conn
	}
	return nil
}

// dropConn fails every call on a connection. The next call dials again.
func (t *Transport) dropConn(to cluster.NodeID, conn *callConn) {
	t.mu.Lock()
	if t.conns[to] == conn {
		delete(t.conns, to)
	}
	t.mu.Unlock()
	conn.Close()
}

func (t *Transport) closeConns() {
	t.mu.Lock()
	conns := t.conns
	t.conns = nil
	t.mu.Unlock()
	for _, conn := range conns {
		conn.Close()
	}
}
