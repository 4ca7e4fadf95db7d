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

// Greeting is what a node tells a member who asks, even while it waits to leave format 1.
type Greeting struct {
	// Upgraded says that its folder has left format 1, or never was in it.
	Upgraded      bool   `json:"upgraded"`
	LayoutVersion uint64 `json:"layout_version"`
	// Process is drawn at each start. It is zero while the node waits.
	Process uint64 `json:"process,omitempty"`
}

const maxGreetingBytes = 4 << 10

// ErrFormat1 says that a node runs a build that knows only format 1.
var ErrFormat1 = errors.New("it runs release 0.1.0")

// AskGreeting returns another node's greeting.
func AskGreeting(ctx context.Context, dial DialFunc, own *tls.Config, node cluster.Node) (Greeting, error) {
	return exchangeGreeting(ctx, dial, own, node, func(*tls.Conn, Greeting) error { return nil })
}

func exchangeGreeting(ctx context.Context, dial DialFunc, own *tls.Config, node cluster.Node, reply func(*tls.Conn, Greeting) error) (g Greeting, err error) {
	conn, err := dialNode(ctx, dial, own, node, []string{greetProtocol})
	if refusedProtocols(err) {
		return g, ErrFormat1
	} else if err != nil {
		return g, err
	}
	defer conn.NetConn().Close()
	defer context.AfterFunc(ctx, func() { conn.NetConn().Close() })()
	if err := conn.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return g, err
	}
	if err := json.NewDecoder(io.LimitReader(conn, maxGreetingBytes)).Decode(&g); err != nil {
		return Greeting{}, err
	}
	return g, reply(conn, g)
}

// ServeGreetings answers members with a greeting, and with nothing else, until ctx ends. It closes the listener.
func ServeGreetings(ctx context.Context, listener net.Listener, own *tls.Config, g Greeting) {
	config := forPeers(own)
	config.ClientAuth, config.NextProtos, config.SessionTicketsDisabled = tls.RequireAndVerifyClientCert, []string{greetProtocol}, true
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
			handshake, cancel := context.WithTimeout(ctx, handshakeTimeout)
			defer cancel()
			if conn := tls.Server(raw, config); conn.HandshakeContext(handshake) == nil {
				_ = g.send(conn) // the asker tries again
			}
		})
	}
}

func (g Greeting) send(conn *tls.Conn) error { return json.NewEncoder(conn).Encode(g) }
