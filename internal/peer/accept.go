package peer

import (
	"bufio"
	"context"
	"crypto/tls"
	"net"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/hlc"
)

const (
	handshakeTimeout = 5 * time.Second
	// inboundSilence ends a link whose peer has gone without closing it.
	inboundSilence = 10 * time.Second
)

func (t *Transport) accept(ctx context.Context, listener net.Listener, calls *handoverListener, receiver Receiver) {
	config := t.tls.Clone()
	config.ClientAuth, config.NextProtos = tls.RequireAndVerifyClientCert, []string{linkProtocol, callProtocol}
	config.SessionTicketsDisabled = true // nobody reads them on a link
	var wg sync.WaitGroup
	defer wg.Wait()
	for ctx.Err() == nil {
		raw, err := listener.Accept()
		if err != nil {
			sleep(ctx, redialAfter) // out of file descriptors, or stopping
			continue
		}
		wg.Go(func() { t.serve(ctx, tls.Server(raw, config), calls, receiver) })
	}
}

func (t *Transport) serve(ctx context.Context, conn *tls.Conn, calls *handoverListener, receiver Receiver) {
	handshake, cancel := context.WithTimeout(ctx, handshakeTimeout)
	err := conn.HandshakeContext(handshake)
	cancel()
	state := conn.ConnectionState()
	if err == nil && state.NegotiatedProtocol == callProtocol {
		calls.hand(conn)
		return
	}
	defer conn.NetConn().Close()
	if err != nil || state.NegotiatedProtocol != linkProtocol {
		t.Log.Debug("refused a peer connection", "from", conn.RemoteAddr(), "error", err)
		return
	}
	defer context.AfterFunc(ctx, func() { conn.NetConn().Close() })()
	for _, l := range t.links {
		if l.node.Name != state.PeerCertificates[0].Subject.CommonName {
			continue
		}
		generation := l.inbound.Add(1)
		l.nudge()
		err := t.receive(conn, l, receiver)
		if ctx.Err() == nil && l.inbound.Load() == generation {
			t.Log.Info("lost a peer", "peer", l.node.Name, "error", err)
			l.heard.Store(nil)
			receiver.Disconnected(l.node.ID)
		}
	}
}

func (t *Transport) receive(conn net.Conn, l *link, receiver Receiver) error {
	frames := frameReader{in: bufio.NewReaderSize(conn, 64<<10)}
	for kind := hello; ; {
		if kind == hello {
			if err := conn.SetReadDeadline(time.Now().Add(inboundSilence)); err != nil {
				return err
			}
		}
		var clock hlc.Timestamp
		var payload []byte
		var err error
		if kind, clock, payload, err = frames.next(); err != nil {
			return err
		}
		t.Clock.Observe(clock)
		if kind == hello {
			err = t.receiveHello(l, payload)
		} else {
			err = receiver.Receive(l.node.ID, kind, payload)
		}
		if err != nil {
			return err
		}
	}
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

func (l *handoverListener) hand(conn *tls.Conn) {
	select {
	case l.conns <- conn:
	case <-l.closed.Done():
		conn.NetConn().Close()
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

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
