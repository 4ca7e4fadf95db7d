package peer

import (
	"context"
	"crypto/tls"
	"encoding/pem"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	grpcpeer "google.golang.org/grpc/peer"
	"google.golang.org/grpc/tap"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/cork"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/recantpb"
)

const handshakeTimeout = 5 * time.Second

// serverTLS asks for a certificate unless the caller has come to join. That caller is shown the authority too.
func (t *Transport) serverTLS() *tls.Config {
	members, joiners := forPeers(t.tls), forPeers(t.tls)
	members.ClientAuth = tls.RequireAndVerifyClientCert
	members.SessionTicketsDisabled = true                    // nobody reads them on a link
	authority, _ := pem.Decode([]byte(t.Identity.Authority)) // Identity.TLS has parsed it
	own := t.tls.Certificates[0]
	own.Certificate = append(slices.Clip(own.Certificate), authority.Bytes)
	joiners.Certificates, joiners.NextProtos, joiners.SessionTicketsDisabled = []tls.Certificate{own}, []string{joinProtocol}, true
	members.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.Contains(hello.SupportedProtos, joinProtocol) {
			return joiners, nil
		}
		config := members.Clone()
		config.NextProtos = memberProtocols(t.View.Layout().ActiveFormat(), t.side.Load().suffix)
		return config, nil
	}
	return members
}

func (t *Transport) accept(ctx context.Context, listener net.Listener, calls *handoverListener) {
	config := t.serverTLS()
	var wg sync.WaitGroup
	defer wg.Wait()
	for ctx.Err() == nil {
		raw, err := listener.Accept()
		if err != nil {
			wait.Sleep(ctx, redialAfter) // out of file descriptors, or stopping
			continue
		}
		wg.Go(func() { t.serve(ctx, tls.Server(cork.Under(raw), config), calls) })
	}
}

func (t *Transport) serve(ctx context.Context, conn *tls.Conn, calls *handoverListener) {
	handshake, cancel := context.WithTimeout(ctx, handshakeTimeout)
	err := conn.HandshakeContext(handshake)
	cancel()
	state := conn.ConnectionState()
	if err == nil && callProtocol.is(state.NegotiatedProtocol) {
		calls.hand(namedConn{t.forCalls(conn), &caller{Addr: conn.RemoteAddr(), name: nameOn(conn)}})
		return
	}
	defer conn.NetConn().Close()
	defer context.AfterFunc(ctx, func() { conn.NetConn().Close() })()
	switch {
	case err != nil:
	case state.NegotiatedProtocol == joinProtocol:
		err = t.serveJoin(ctx, conn)
	case state.NegotiatedProtocol == greetProtocol:
		err = Greeting{Upgraded: true, Process: t.process, Without: t.UpgradeWithout}.serve(conn, t.Identity, t.View)
	case state.NegotiatedProtocol == compareProtocol:
		err = t.onCompare.serve(ctx, conn)
	case state.NegotiatedProtocol == recoverProtocol:
		err = t.serveRecovery(ctx, conn)
	case linkProtocol.is(state.NegotiatedProtocol):
		err = t.serveLink(ctx, conn)
	}
	if err != nil {
		t.Log.Debug("refused a peer connection", "from", conn.RemoteAddr(), "error", err)
	}
}

func nameOn(conn *tls.Conn) string {
	return conn.ConnectionState().PeerCertificates[0].Subject.CommonName
}

func errRemoved(name string) error {
	return recantpb.Errorf(recantpb.Code_CODE_FORBIDDEN, "node %s has been removed from the cluster", name)
}

// serveLink keeps a link with any member that asks, as their layouts may differ for a while.
func (t *Transport) serveLink(ctx context.Context, conn *tls.Conn) error {
	node, err := t.View.Layout().Named(nameOn(conn))
	if err != nil {
		return err
	}
	if node.State == cluster.Removed {
		return errRemoved(node.Name)
	}
	t.endBackoff(node.ID)
	l := t.ensureLink(ctx, node)
	if l.dials() {
		wait.Nudge(l.knocked)
		return l.answerKnock(conn)
	}
	process, err := l.admit(conn)
	if err == nil {
		l.carry(conn, process)
	}
	return err
}

// namedConn passes the name in a caller's certificate through gRPC, as part of its address.
type namedConn struct {
	net.Conn
	caller *caller
}

type caller struct {
	net.Addr
	name string
	id   atomic.Uint32 // once it is known
}

func (c namedConn) RemoteAddr() net.Addr { return c.caller }

// admitCall lets a removed node do nothing but learn that it was removed. A node that joined after
// this one's layout has the authority's word for it.
func (t *Transport) admitCall(ctx context.Context, call *tap.Info) (context.Context, error) {
	if call.FullMethodName == wire.Layouts_Since_FullMethodName {
		return ctx, nil
	}
	return ctx, t.CheckCaller(ctx)
}

// CheckCaller fails if the node that made a call has been removed. Each call is checked as it starts, so this is for streams that last.
func (t *Transport) CheckCaller(ctx context.Context) error {
	from, _ := grpcpeer.FromContext(ctx)
	c, layout := from.Addr.(*caller), t.View.Layout()
	if c.id.Load() == 0 {
		node, _ := layout.Named(c.name)
		c.id.Store(uint32(node.ID))
	}
	if id := cluster.NodeID(c.id.Load()); id != 0 && layout.Node(id).State == cluster.Removed {
		return errRemoved(c.name)
	}
	return nil
}

// handoverListener gives the gRPC server the connections that chose its protocol.
type handoverListener struct {
	addr   net.Addr
	conns  chan net.Conn
	closed context.Context
	close  context.CancelFunc
}

func newHandoverListener(addr net.Addr) *handoverListener {
	closed, cancel := context.WithCancel(context.Background())
	return &handoverListener{addr, make(chan net.Conn), closed, cancel}
}

func (l *handoverListener) hand(conn net.Conn) {
	select {
	case l.conns <- conn:
	case <-l.closed.Done():
		conn.Close()
	}
}

func (l *handoverListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed.Done():
		return nil, net.ErrClosed
	}
}

func (l *handoverListener) Close() error   { l.close(); return nil }
func (l *handoverListener) Addr() net.Addr { return l.addr }
