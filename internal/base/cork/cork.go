// Package cork sends all the TLS records of one write in one system call. crypto/tls makes a call,
// and so at least one packet, for every 16 KiB.
package cork

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/credentials"

	"github.com/harbor-mutual/recant/internal/base/rawio"
)

// maxHeldBytes is as much as gRPC writes at once.
const maxHeldBytes = 256 << 10

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// socket lies under TLS, which writes to it under a lock.
type socket struct {
	net.Conn
	// expected is the size of the write in progress, less the records seen so far. Records are larger
	// than what they hold, so it runs out by the last one, and nothing is held once the write returns.
	expected atomic.Int64
	held     *bytes.Buffer
	// outbox, once it is set, takes all records.
	outbox atomic.Pointer[Outbox]
}

// Under returns the connection on which to start TLS.
func Under(raw net.Conn) net.Conn { return &socket{Conn: rawio.Conn(raw)} }

// Unanswered is for rawio.Unanswered.
func (s *socket) Unanswered() time.Duration { return rawio.Unanswered(s.Conn) }

// Resends is for rawio.Resends.
func (s *socket) Resends() int { return rawio.Resends(s.Conn) }

func (s *socket) Write(record []byte) (int, error) {
	if outbox := s.outbox.Load(); outbox != nil {
		outbox.add(record)
		return len(record), nil
	}
	more := s.expected.Add(-int64(len(record))) > 0
	if s.held == nil {
		if !more {
			return s.Conn.Write(record)
		}
		s.held = buffers.Get().(*bytes.Buffer)
	}
	if s.held.Write(record); more && s.held.Len() < maxHeldBytes {
		return len(record), nil
	}
	_, err := s.Conn.Write(s.held.Bytes())
	s.held.Reset()
	buffers.Put(s.held)
	if s.held = nil; err != nil {
		return 0, err
	}
	return len(record), nil
}

type conn struct {
	net.Conn
	socket *socket
}

// Over returns the connection to use in place of secure, whose TLS runs on one from Under. It takes one Write at a time.
func Over(secure, under net.Conn) net.Conn { return conn{secure, under.(*socket)} }

func (c conn) Write(p []byte) (int, error) {
	c.socket.expected.Store(int64(len(p)))
	return c.Conn.Write(p)
}

// Credentials is credentials.NewTLS with corked connections.
func Credentials(config *tls.Config) credentials.TransportCredentials {
	return corked{credentials.NewTLS(config)}
}

type corked struct {
	credentials.TransportCredentials
}

func (c corked) ClientHandshake(ctx context.Context, authority string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	under := Under(raw)
	secure, info, err := c.TransportCredentials.ClientHandshake(ctx, authority, under)
	if err != nil {
		return nil, nil, err
	}
	return Over(secure, under), info, nil
}

func (c corked) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	under := Under(raw)
	secure, info, err := c.TransportCredentials.ServerHandshake(under)
	if err != nil {
		return nil, nil, err
	}
	return Over(secure, under), info, nil
}

func (c corked) Clone() credentials.TransportCredentials {
	return corked{c.TransportCredentials.Clone()}
}
