package peer

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/recovery"
	"github.com/harbor-mutual/recant/internal/base/wait"
)

// Links and calls join only nodes that are on one side: in the same epoch, and either both fenced or neither. The side is
// part of the protocols' names, so the handshake itself refuses any other. All that crosses is the recovery protocol.

// side lasts until the node changes to another, which ends its connections.
type side struct {
	// suffix is empty on the side of a cluster that has never been recovered.
	suffix string
	ctx    context.Context
	end    context.CancelFunc
	links  wait.Group
}

func newSide(epoch string, fenced bool) *side {
	s := &side{}
	if epoch != "" || fenced {
		s.suffix = fmt.Sprintf("@%.16x", sha256.Sum256(fmt.Append(nil, epoch, fenced)))
	}
	s.ctx, s.end = context.WithCancel(context.Background())
	return s
}

// TakeSide puts the node in its view's epoch. It returns once no frame from another side can be delivered.
func (t *Transport) TakeSide(fenced bool) {
	if next := newSide(t.View.Layout().Epoch, fenced); next.suffix != t.side.Load().suffix {
		old := t.side.Swap(next)
		old.end()
		old.links.Close()
	}
}

// sideOf returns the side on which a connection was made. If the node has left that, it has ended.
func (t *Transport) sideOf(conn *tls.Conn) *side {
	s, name := t.side.Load(), conn.ConnectionState().NegotiatedProtocol
	if plain, _, _ := strings.Cut(name, "@"); name != plain+s.suffix {
		s = newSide("", false)
		s.end()
		s.links.Close()
	}
	return s
}

// sidedConn carries calls until its side ends.
type sidedConn struct {
	net.Conn
	release func() bool
}

func (t *Transport) forCalls(conn *tls.Conn) net.Conn {
	return sidedConn{corked(conn), context.AfterFunc(t.sideOf(conn).ctx, func() { conn.NetConn().Close() })}
}

func (c sidedConn) Close() error {
	c.release()
	return c.Conn.Close()
}

// Recoverer is a node's part in recoveries.
type Recoverer interface {
	// Answer takes a request of AskRecoverer, from the node with a name. It is JSON.
	Answer(ctx context.Context, from string, request []byte, reply io.Writer) error
	// Estranged hints that a node is on another side. It must not block.
	Estranged(node cluster.NodeID)
}

// OnRecovery sets the recoverer, before Run.
func (t *Transport) OnRecovery(r Recoverer) { t.recoverer = r }

func (t *Transport) estranged(node cluster.NodeID) {
	if t.recoverer != nil {
		t.recoverer.Estranged(node)
	}
}

// AskRecoverer sends a request to a node on any side, and waits for the reply until ctx ends.
func AskRecoverer(ctx context.Context, dial DialFunc, own *tls.Config, node cluster.Node, request any, read func(reply io.Reader) error) error {
	err := converse(ctx, dial, own, node, recoverProtocol, handshakeTimeout, func(conn *tls.Conn) error {
		if err := errors.Join(json.NewEncoder(conn).Encode(request), conn.SetDeadline(time.Time{})); err != nil {
			return err
		}
		return read(conn)
	})
	if errors.Is(err, ErrFormat1) {
		return fmt.Errorf("node %s %w", node.Name, recovery.ErrEarlierRelease)
	}
	return err
}

func (t *Transport) serveRecovery(ctx context.Context, conn *tls.Conn) error {
	var request json.RawMessage
	if err := conn.SetReadDeadline(time.Now().Add(handshakeTimeout)); err != nil || t.recoverer == nil {
		return err
	}
	if err := json.NewDecoder(io.LimitReader(conn, maxMessageBytes)).Decode(&request); err != nil {
		return err
	}
	return t.recoverer.Answer(ctx, nameOn(conn), request, conn)
}
