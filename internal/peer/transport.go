// Package peer connects a node to the others, always over mutual TLS. Nodes that share a group keep
// a link for small, ordered, droppable frames: Raft's messages and heartbeats. Everything else is
// gRPC on connections of its own, so bulk data never delays a vote. Both use one port.
package peer

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"

	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/cork"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/vtcodec"
	"github.com/harbor-mutual/recant/internal/wait"
)

// The protocols are told apart by ALPN. A change to the wire format changes their number.
const (
	linkProtocol = "recant-link/1"
	callProtocol = "recant-call/1"
	// joinProtocol is for nodes that have no certificate yet.
	joinProtocol = "recant-join/1"
)

const (
	dialTimeout = time.Second
	// maxMessageBytes fits a caller's largest batch, or the log entry that it turns into.
	maxMessageBytes = 128 << 20
	callWindowBytes = 8 << 20
	// A caller that is quiet for callerSilence is pinged, and dropped after as long again.
	callerSilence = 30 * time.Second
)

// DialFunc opens a connection to host:port.
type DialFunc func(ctx context.Context, address string) (net.Conn, error)

// Config is what a Transport needs.
type Config struct {
	Identity *cluster.Identity
	View     *cluster.View
	Clock    *hlc.Clock
	// Wall reads the machine's wall clock, which may be wrong.
	Wall func() time.Time
	Dial DialFunc
	Log  *slog.Logger
}

// Receiver takes what arrives on links. Its methods must not block.
type Receiver interface {
	// Receive may keep payload only until it returns.
	Receive(from cluster.NodeID, kind Kind, payload []byte) error
	// Disconnected hints that a peer's process has ended.
	Disconnected(from cluster.NodeID)
}

// Transport is a node's end of all its peer connections.
type Transport struct {
	Config
	tls       *tls.Config
	agreement *hlc.Agreement
	awake     awakeClock
	links     atomic.Pointer[linkSet] // replaced under mu
	running   sync.WaitGroup
	receiver  Receiver
	onJoin    JoinHandler
	server    *grpc.Server
	// dialing holds a token for each connection that a call is opening.
	dialing chan struct{}

	mu    sync.Mutex
	conns map[cluster.NodeID]*callConn // nil once closed
}

// New returns a transport that does nothing until Run.
func New(c Config) (*Transport, error) {
	config, err := c.Identity.TLS()
	if err != nil {
		return nil, err
	}
	t := &Transport{Config: c, tls: config, conns: map[cluster.NodeID]*callConn{}, dialing: make(chan struct{}, maxDialing)}
	t.server = grpc.NewServer(
		grpc.ForceServerCodecV2(vtcodec.Codec{}), grpc.MaxRecvMsgSize(maxMessageBytes), grpc.WaitForHandlers(true),
		grpc.StaticStreamWindowSize(callWindowBytes), grpc.StaticConnWindowSize(4*callWindowBytes), grpc.InTapHandle(t.admitCall),
		// Stop waits for a connection that has yet to greet, by default for two minutes.
		grpc.ConnectionTimeout(2*dialTimeout),
		// A copy to a node that has gone silent would hold its files, and keep the log long.
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: callerSilence, Timeout: callerSilence}))
	grpc_health_v1.RegisterHealthServer(t.server, health.NewServer())
	t.links.Store(&linkSet{})
	t.agreement = hlc.NewAgreement(c.Clock, c.Wall, c.View.Layout().Node(c.Identity.Self).Zone, nil)
	return t, nil
}

// Services is where gRPC services for peers are registered, before Run.
func (t *Transport) Services() grpc.ServiceRegistrar { return t.server }

// WallOffset returns this node's wall clock less the agreed time.
func (t *Transport) WallOffset() time.Duration { return t.agreement.WallOffset() }

// Run serves peers on the listener and keeps the links up, until ctx ends.
func (t *Transport) Run(ctx context.Context, listener net.Listener, receiver Receiver) {
	t.receiver = receiver
	var wg sync.WaitGroup
	calls := newHandoverListener(listener.Addr())
	wg.Go(func() { _ = t.server.Serve(calls) }) // it fails only once it is stopped
	wg.Go(func() { t.accept(ctx, listener, calls) })
	t.greet(ctx)

	listener.Close()
	t.closeConns()
	t.server.Stop()
	wg.Wait()
	t.running.Wait()
}

func (t *Transport) dial(ctx context.Context, node cluster.Node, protocol string) (*tls.Conn, error) {
	ctx, cancel := wait.WithPatience(ctx, dialTimeout)
	defer cancel()
	raw, err := t.Dial(ctx, node.Peer)
	if err != nil {
		return nil, err
	}
	config := t.tls.Clone()
	config.ServerName, config.NextProtos = node.TLSName(), []string{protocol}
	conn := tls.Client(cork.Under(raw), config)
	if err := conn.HandshakeContext(ctx); err != nil {
		raw.Close()
		return nil, err
	}
	return conn, nil
}

func corked(conn *tls.Conn) net.Conn { return cork.Over(conn, conn.NetConn()) }

// Drain takes no more calls from peers, and waits for those in progress, or until ctx ends. Links stay up.
func (t *Transport) Drain(ctx context.Context) {
	defer context.AfterFunc(ctx, t.server.Stop)()
	t.server.GracefulStop()
}
