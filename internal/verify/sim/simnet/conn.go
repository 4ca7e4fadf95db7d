package simnet

import (
	"bytes"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/harbor-mutual/recant/internal/base/wait"
)

// packet is bytes on their way, or with err, the end of them.
type packet struct {
	arrives time.Time
	data    []byte
	err     error
}

// conn is one end of a connection. The network's lock guards it.
type conn struct {
	stack *Stack
	route route // from this end to the other
	peer  *conn
	woken chan struct{}

	inbound []packet
	// answered is when the other end's machine last acknowledged a write, and answers when it will the later ones.
	answered time.Time
	answers  []time.Time
	deadline time.Time
	err      error // fails all further reads and writes
}

func (n *Network) newPair(a, b *Stack) (near, far *conn) {
	near = &conn{stack: a, route: route{a.host, b.host}, woken: make(chan struct{}, 1)}
	far = &conn{stack: b, route: route{b.host, a.host}, woken: make(chan struct{}, 1)}
	near.peer, far.peer = far, near
	n.conns = append(slices.DeleteFunc(n.conns, func(c *conn) bool { return c.err != nil }), near, far)
	return near, far
}

func (c *conn) wake() { wait.Nudge(c.woken) }

func (c *conn) fail(err error) {
	c.err, c.inbound = err, nil
	c.wake()
}

func (c *conn) close(tellPeer bool) {
	if c.err == nil && tellPeer {
		c.send(packet{err: io.EOF})
	}
	c.fail(net.ErrClosed)
}

func (c *conn) send(p packet) {
	p.arrives = c.stack.network.arrival(c.route)
	if c.peer.inbound = append(c.peer.inbound, p); len(c.peer.inbound) == 1 {
		c.peer.wake()
	}
}

func (c *conn) Write(data []byte) (int, error) {
	n := c.stack.network
	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case c.err != nil:
		return 0, c.err
	case c.peer.err == nil:
		n.writes++
		n.sent[c.route] += len(data)
		c.send(packet{data: bytes.Clone(data)})
		if c.takeAnswers(); n.answers(c.route.from, c.route.to) {
			c.answers = append(c.answers, time.Now().Add(n.longest(c.route)+n.longest(c.peer.route)))
		}
	case n.answers(c.route.from, c.route.to):
		c.peer.send(packet{err: syscall.ECONNRESET})
	}
	return len(data), nil
}

func (c *conn) takeAnswers() {
	for len(c.answers) > 0 && !c.answers[0].After(time.Now()) {
		c.answered, c.answers = c.answers[0], c.answers[1:]
	}
}

// Unanswered is for rawio.Unanswered.
func (c *conn) Unanswered() time.Duration {
	c.stack.network.mu.Lock()
	defer c.stack.network.mu.Unlock()
	c.takeAnswers()
	return time.Since(c.answered)
}

func (c *conn) Read(buf []byte) (int, error) {
	for {
		n, until, err := c.take(buf)
		if n > 0 || err != nil || len(buf) == 0 {
			return n, err
		}
		var timeout <-chan time.Time
		if !until.IsZero() {
			timeout = time.After(time.Until(until))
		}
		select {
		case <-c.woken:
		case <-timeout:
		}
	}
}

// take returns what has arrived. If nothing has, it returns when to look again, or zero for "when woken".
func (c *conn) take(buf []byte) (taken int, until time.Time, err error) {
	n := c.stack.network
	n.mu.Lock()
	defer n.mu.Unlock()
	now := time.Now()
	if c.err != nil {
		return 0, until, c.err
	}
	if until = c.deadline; !until.IsZero() && !until.After(now) {
		return 0, until, os.ErrDeadlineExceeded
	}
	for len(c.inbound) > 0 && taken < len(buf) && n.cuts[c.peer.route]+n.stalls[c.route.from]+n.stalls[c.route.to] == 0 {
		p := &c.inbound[0]
		if p.arrives.After(now) {
			if until.IsZero() || p.arrives.Before(until) {
				until = p.arrives
			}
			break
		}
		if p.err != nil {
			if taken == 0 {
				err = p.err
			}
			break
		}
		copied := copy(buf[taken:], p.data)
		if taken, p.data = taken+copied, p.data[copied:]; len(p.data) == 0 {
			c.inbound = c.inbound[1:]
		}
	}
	return taken, until, err
}

func (c *conn) Close() error {
	c.stack.network.mu.Lock()
	defer c.stack.network.mu.Unlock()
	c.close(true)
	return nil
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.stack.network.mu.Lock()
	defer c.stack.network.mu.Unlock()
	c.deadline = t
	c.wake()
	return nil
}

func (c *conn) SetDeadline(t time.Time) error    { return c.SetReadDeadline(t) }
func (c *conn) SetWriteDeadline(time.Time) error { return nil }
func (c *conn) LocalAddr() net.Addr              { return c.route.from }
func (c *conn) RemoteAddr() net.Addr             { return c.route.to }
