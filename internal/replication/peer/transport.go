// Package peer connects a node to the others, always over mutual TLS. Nodes that share a group keep
// a link for small, ordered, droppable frames: Raft's messages and heartbeats. Everything else is
// gRPC on connections of its own, so bulk data never delays a vote. Both use one port.
package peer

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/cork"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/vtcodec"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/wire"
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
	// TrustWall lets that clock start the cluster's time alone, if no peer has kept it.
	TrustWall bool
	Dial      DialFunc
	Log       *slog.Logger
	// UpgradeWithout is passed on to the members that have yet to leave an old format.
	UpgradeWithout []string
}

// Receiver takes what arrives on links. Its methods must not block.
type Receiver interface {
	// Receive may keep payload only until it returns.
	Receive(from cluster.NodeID, kind Kind, payload []byte) error
	// Silenced hints that a peer has gone: its connection has closed, or it has just become Silent.
	Silenced(from cluster.NodeID)
	// Fail says that the transport has stopped by itself, and that the node must.
	Fail(err error)
}

// Transport is a node's end of all its peer connections.
type Transport struct {
	// Odometer is shared with the peers once it has started.
	Odometer hlc.Odometer

	Config
	tls       *tls.Config
	agreement *hlc.Agreement
	awake     awakeClock
	links     atomic.Pointer[linkSet] // replaced under mu
	running   sync.WaitGroup
	receiver  Receiver
	onJoin    JoinHandler
	onCompare Comparer
	hangs     func() bool
	strained  func() bool
	recoverer Recoverer
	side      atomic.Pointer[side]
	server    *grpc.Server
	// process tells this start of the node from any other. stop ends Run.
	process uint64
	stop    context.CancelCauseFunc
	// draining ends when Drain begins.
	draining context.Context
	drain    context.CancelFunc
	// dialing holds a token for each connection that a call is opening, and redialing for each that is trying again by itself.
	dialing, redialing chan struct{}
	unfit              rate.Sometimes

	// speed has only what this node's hellos say of its round trips and syncs. sharesGroupsWith belongs to greet.
	speed            atomic.Pointer[wire.Heartbeat]
	syncWait         syncWait
	syncs            recent
	syncPace         syncPace
	slowest          atomic.Pointer[Pace]
	sharesGroupsWith []cluster.NodeID
	saysStrained     atomic.Bool
	strainedAmong    atomic.Int64

	mu    sync.Mutex
	conns map[cluster.NodeID]*callConn // nil once closed
}

// New returns a transport that does nothing until Run.
func New(c Config) (*Transport, error) {
	config, err := c.Identity.TLS()
	if err != nil {
		return nil, err
	}
	t := &Transport{Config: c, tls: config, conns: map[cluster.NodeID]*callConn{}, dialing: make(chan struct{}, maxDialing), redialing: make(chan struct{}, maxDialing), process: rand.Uint64() | 1}
	t.draining, t.drain = context.WithCancel(context.Background())
	t.server = grpc.NewServer(
		grpc.ForceServerCodecV2(vtcodec.Codec{Strict: true}), grpc.MaxRecvMsgSize(maxMessageBytes), grpc.WaitForHandlers(true),
		grpc.StaticStreamWindowSize(callWindowBytes), grpc.StaticConnWindowSize(4*callWindowBytes), grpc.InTapHandle(t.admitCall),
		// Stop waits for a connection that has yet to greet, by default for two minutes.
		grpc.ConnectionTimeout(2*dialTimeout),
		// A copy to a node that has gone silent would hold its files, and keep the log long.
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: callerSilence, Timeout: callerSilence}))
	grpc_health_v1.RegisterHealthServer(t.server, health.NewServer())
	t.links.Store(&linkSet{})
	t.side.Store(newSide(c.View.Layout().Epoch, false))
	t.unfit.Interval = time.Minute
	t.agreement = hlc.NewAgreement(c.Clock, c.Wall, hlc.NodeID(c.Identity.Self))
	return t, nil
}

// Services is where gRPC services for peers are registered, before Run.
func (t *Transport) Services() grpc.ServiceRegistrar { return t.server }

// WallOffset returns this node's wall clock less the agreed time.
func (t *Transport) WallOffset() time.Duration { return t.agreement.WallOffset() }

// Run serves peers on the listener and keeps the links up, until ctx ends or the process proves to be a twin.
func (t *Transport) Run(ctx context.Context, listener net.Listener, receiver Receiver) {
	ctx, t.stop = context.WithCancelCause(ctx)
	defer t.stop(nil)
	t.receiver = receiver
	var wg sync.WaitGroup
	calls := newHandoverListener(listener.Addr())
	wg.Go(func() { _ = t.server.Serve(calls) }) // it fails only once it is stopped
	wg.Go(func() { t.accept(ctx, listener, calls) })
	wg.Go(func() { t.seekStragglers(ctx) })
	t.watchAddress(ctx)
	t.greet(ctx)

	listener.Close()
	t.closeConns()
	t.server.Stop()
	wg.Wait()
	t.running.Wait()
	if err := context.Cause(ctx); errors.Is(err, ErrTwin) {
		receiver.Fail(err)
	}
}

func (t *Transport) dial(ctx context.Context, node cluster.Node, p protocol) (*tls.Conn, error) {
	conn, err := dialNode(ctx, t.Dial, t.tls, node, p.names(t.View.Layout().ActiveFormat(), t.side.Load().suffix), t.dialPatience(node.ID))
	if refusedProtocols(err) {
		t.estranged(node.ID)
		t.unfit.Do(func() {
			t.Log.Warn("a peer is fenced or in another epoch, or its build shares no format with this one, so they do not connect; see `recant cluster status`",
				"peer", node.Name, "this_build", cluster.Supported.String(), "active_format", t.View.Layout().ActiveFormat())
		})
	} else if errors.As(err, new(x509.UnknownAuthorityError)) {
		t.unfit.Do(func() {
			t.Log.Warn("a peer's certificate is from another authority, so they do not connect; "+
				"one of the two has another cluster's node.json, or one from before the authority was replaced", "peer", node.Name)
		})
	}
	return conn, err
}

func dialNode(ctx context.Context, dial DialFunc, own *tls.Config, node cluster.Node, protocols []string, patience time.Duration) (*tls.Conn, error) {
	ctx, cancel := wait.WithPatience(ctx, patience)
	defer cancel()
	raw, err := dial(ctx, node.Peer)
	if err != nil {
		return nil, err
	}
	config := forPeers(own)
	config.ServerName, config.NextProtos = node.TLSName(), protocols
	conn := tls.Client(cork.Under(raw), config)
	if err := conn.HandshakeContext(ctx); err != nil {
		raw.Close()
		return nil, err
	}
	return conn, nil
}

// forPeers returns a copy of a node's configuration that does not look at the machine's clock.
func forPeers(own *tls.Config) *tls.Config {
	config := own.Clone()
	config.Time = cluster.CertificateTime
	return config
}

func corked(conn *tls.Conn) net.Conn { return cork.Over(conn, conn.NetConn()) }

// Drain takes no more calls from peers, and waits for those in progress, or until ctx ends. Links stay up.
func (t *Transport) Drain(ctx context.Context) {
	defer context.AfterFunc(ctx, t.server.Stop)()
	t.drain()
	t.server.GracefulStop()
}

// Draining is closed once Drain has begun. A stream that would otherwise last must then end.
func (t *Transport) Draining() <-chan struct{} { return t.draining.Done() }
