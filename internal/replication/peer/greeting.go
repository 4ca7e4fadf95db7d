package peer

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/wait"
)

// Greeting is what a node tells a member who asks, even while it waits to leave an old format.
type Greeting struct {
	// Newest is its build's newest format. Releases up to 0.4.0 leave it out.
	Newest cluster.Format `json:"newest,omitempty"`
	// Upgraded says that it takes part in a format that its build writes, or that it has heard from all.
	Upgraded bool `json:"upgraded"`
	// Unwilling says that it needs an upgrade, and was not told to make one.
	Unwilling     bool   `json:"unwilling,omitempty"`
	LayoutVersion uint64 `json:"layout_version"`
	Epoch         string `json:"epoch,omitempty"`
	// Process is drawn at each start. It is zero while the node waits.
	Process uint64        `json:"process,omitempty"`
	Facts   cluster.Facts `json:"facts"`
	// Without names the members that the upgrade was told not to wait for.
	Without []string `json:"without,omitempty"`
}

const maxGreetingBytes = 128 << 10

// ErrFormat1 says that a node runs a build that knows only format 1.
var ErrFormat1 = errors.New("it runs release 0.1.0")

// AskGreeting returns another node's greeting.
func AskGreeting(ctx context.Context, dial DialFunc, own *tls.Config, node cluster.Node) (Greeting, error) {
	return exchangeGreeting(ctx, dial, own, node, dialTimeout, noReply)
}

func noReply(*tls.Conn, Greeting) error { return nil }

// meet allows for the pace of the link.
func (t *Transport) meet(ctx context.Context, node cluster.Node, reply func(*tls.Conn, Greeting) error) (Greeting, error) {
	return exchangeGreeting(ctx, t.Dial, t.tls, node, t.dialPatience(node.ID), reply)
}

func exchangeGreeting(ctx context.Context, dial DialFunc, own *tls.Config, node cluster.Node, patience time.Duration, reply func(*tls.Conn, Greeting) error) (g Greeting, err error) {
	err = converse(ctx, dial, own, node, greetProtocol, patience, func(conn *tls.Conn) error {
		if err := json.NewDecoder(io.LimitReader(conn, maxGreetingBytes)).Decode(&g); err != nil {
			g = Greeting{}
			return err
		}
		return reply(conn, g)
	})
	return g, err
}

// converse runs a short exchange on a connection of its own.
func converse(ctx context.Context, dial DialFunc, own *tls.Config, node cluster.Node, protocol string, patience time.Duration, talk func(*tls.Conn) error) error {
	conn, err := dialNode(ctx, dial, own, node, []string{protocol}, patience)
	if refusedProtocols(err) {
		return ErrFormat1
	} else if err != nil {
		return err
	}
	defer conn.NetConn().Close()
	defer context.AfterFunc(ctx, func() { conn.NetConn().Close() })()
	if err := conn.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	return talk(conn)
}

// Standby is a node that waits to leave an old format.
type Standby struct {
	Identity *cluster.Identity
	TLS      *tls.Config
	// View takes any layout that a member brings.
	View                *cluster.View
	HeardAll, Unwilling bool
	Compare             Comparer
	// Without returns what a greeting has under that name.
	Without func() []string
}

// Serve answers members with a greeting or a comparison, and with nothing else, until ctx ends. It closes the listener.
func (s Standby) Serve(ctx context.Context, listener net.Listener) {
	config := forPeers(s.TLS)
	config.ClientAuth, config.SessionTicketsDisabled = tls.RequireAndVerifyClientCert, true
	config.NextProtos = memberProtocols(cluster.Supported.Oldest, "") // to refuse one would say that this build is unfit
	var answering sync.WaitGroup
	defer answering.Wait()
	context.AfterFunc(ctx, func() { listener.Close() })
	defer listener.Close()
	for ctx.Err() == nil {
		raw, err := listener.Accept()
		if err != nil {
			wait.Sleep(ctx, redialAfter)
			continue
		}
		answering.Go(func() {
			defer raw.Close()
			defer context.AfterFunc(ctx, func() { raw.Close() })()
			handshake, cancel := context.WithTimeout(ctx, handshakeTimeout)
			defer cancel()
			switch conn := tls.Server(raw, config); { // after an error, the asker tries again
			case conn.HandshakeContext(handshake) != nil:
			case conn.ConnectionState().NegotiatedProtocol == compareProtocol:
				_ = s.Compare.serve(ctx, conn)
			case conn.ConnectionState().NegotiatedProtocol == greetProtocol:
				_ = Greeting{Upgraded: s.HeardAll, Unwilling: s.Unwilling, Without: s.Without()}.serve(conn, s.Identity, s.View)
			}
		})
	}
}
