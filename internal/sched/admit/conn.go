package admit

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/internal/base/rawio"
)

// Conn is a connection behind a Gate. The methods that handlers call do nothing on a nil one.
type Conn struct {
	net.Conn
	gate   *Gate
	number int64
	owner  atomic.Pointer[string]

	mu sync.Mutex
	// Invariant: neither is negative, and their sum is part of the gate's waiting bytes until closed.
	// unsent is an estimate: framing counts as sent too, so a busy connection's drifts toward zero.
	unread, unsent int64
	closed         bool
	// forgiven is the part of unsent that was there at forgivenAt.
	forgiven   int64
	forgivenAt time.Time
}

// forgiveEvery ends the charge for replies to calls that were cancelled. gRPC drops those without a
// word, so they look like replies that wait, and would otherwise use up a share for good.
const forgiveEvery = 10 * time.Second

// localAddr carries a Conn to its handlers, past TLS and either server.
type localAddr struct {
	net.Addr
	conn *Conn
}

// LocalAddr returns an address that ConnAt recognizes.
func (c *Conn) LocalAddr() net.Addr { return localAddr{c.Conn.LocalAddr(), c} }

// ConnAt returns the connection with a local address, or nil if it is not behind a gate.
func ConnAt(local any) *Conn {
	addr, _ := local.(localAddr)
	return addr.conn
}

// Claim says whose connection this is. The first claim stands.
func (c *Conn) Claim(caller string) {
	if c != nil && c.owner.Load() == nil {
		c.owner.Store(new(caller))
	}
}

func (c *Conn) caller() string {
	if owner := c.owner.Load(); owner != nil {
		return *owner
	}
	return ""
}

// Hold says that a server keeps size more bytes of requests that no handler has taken or, if it is negative, so many fewer.
func (c *Conn) Hold(size int) { c.add(&c.unread, int64(size)) }

// Owe says that size bytes are queued for the client or, if it is negative, that they have been dropped.
func (c *Conn) Owe(size int) {
	if c != nil {
		c.add(&c.unsent, int64(size))
	}
}

func (c *Conn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.add(&c.unsent, -int64(n))
	return n, err
}

// WriteBuffers writes them all, in one system call if it can.
func (c *Conn) WriteBuffers(buffers *net.Buffers) error {
	n, err := rawio.WriteBuffers(c.Conn, buffers)
	c.add(&c.unsent, -n)
	return err
}

// CloseWrite lets the HTTP server get a refusal through to a client that is still sending.
func (c *Conn) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

func (c *Conn) add(counter *int64, n int64) {
	g := c.gate
	c.mu.Lock()
	if n = max(n, -*counter); n != 0 && !c.closed {
		*counter += n
		g.waiting.Add(n)
	}
	c.mu.Unlock()
	if n > 0 {
		g.shedPast(g.maxWaitingBytes, g.waiting.Load, "too many bytes are waiting", 0, (*Conn).waiting)
	}
}

// owed returns the unsent bytes that count in a caller's share.
func (c *Conn) owed() int64 {
	if c == nil {
		return 0
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.forgiven = min(c.forgiven, c.unsent); time.Since(c.forgivenAt) > forgiveEvery {
		c.forgiven, c.forgivenAt = c.unsent, time.Now()
	}
	return c.unsent - c.forgiven
}

func (c *Conn) waiting() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.unread + c.unsent
}

// Close closes the connection, and frees its place.
func (c *Conn) Close() error {
	c.mu.Lock()
	c.gate.waiting.Add(-c.unread - c.unsent)
	c.unread, c.unsent, c.closed = 0, 0, true
	c.mu.Unlock()
	c.gate.mu.Lock()
	delete(c.gate.conns, c)
	c.gate.mu.Unlock()
	return c.Conn.Close()
}
