// Package rawio reads and writes TCP sockets without telling Go's scheduler.
//
// The runtime takes any system call for one that may block. So the call wakes the runtime's monitor, which then looks every
// 20 µs, and gives the processor to another thread if it sees the same call twice. A socket's calls never block, and a write
// takes about that long. See journal/single-calls.md.
package rawio

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

// maxCallBytes keeps one call short, as the collector cannot stop a goroutine during it.
const maxCallBytes = 256 << 10

type conn struct {
	*net.TCPConn
	in, out direction
}

// direction makes one system call at a time.
type direction struct {
	name string
	// poll calls try whenever the socket may be ready, until that is done.
	poll func(try func(fd uintptr) (done bool)) error
	try  func(fd uintptr) (done bool)

	// mu is held for a whole Read or Write, and guards the call's argument and results.
	mu    sync.Mutex
	bytes []byte
	moved int
	err   error
}

// Conn returns a connection that behaves as c does. That is c itself, unless it is the system's own TCP.
func Conn(c net.Conn) net.Conn {
	tcp, ok := c.(*net.TCPConn)
	if !ok || !supported {
		return c
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return c
	}
	made := &conn{TCPConn: tcp}
	made.in.init("read", raw.Read, read)
	made.out.init("write", raw.Write, Write)
	return made
}

func (d *direction) init(name string, poll func(func(uintptr) bool) error, call func(uintptr, []byte) (int, error)) {
	d.name, d.poll = name, poll
	d.try = func(fd uintptr) bool {
		for {
			if d.moved, d.err = call(fd, d.bytes); d.err != syscall.EINTR { //nolint:errorlint // it is never wrapped
				return d.err != syscall.EAGAIN //nolint:errorlint // likewise
			}
		}
	}
}

// move moves some of p. Its errors have the form of net.TCPConn's, by which net/http tells that a client has left.
func (c *conn) move(d *direction, p []byte) (int, error) {
	d.bytes = p[:min(len(p), maxCallBytes)]
	err := d.poll(d.try)
	if d.bytes = nil; err == nil && d.err == nil {
		return d.moved, nil
	}
	if err == nil {
		err = os.NewSyscallError(d.name, d.err)
	} else if failure, ok := errors.AsType[*net.OpError](err); ok {
		err = failure.Err
	}
	return 0, &net.OpError{Op: d.name, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}

func (c *conn) Read(p []byte) (int, error) {
	c.in.mu.Lock()
	defer c.in.mu.Unlock()
	n, err := c.move(&c.in, p)
	if n == 0 && err == nil && len(p) > 0 {
		err = io.EOF
	}
	return n, err
}

func (c *conn) Write(p []byte) (sent int, _ error) {
	c.out.mu.Lock()
	defer c.out.mu.Unlock()
	for {
		n, err := c.move(&c.out, p[sent:])
		if sent += n; sent == len(p) || err != nil {
			return sent, err
		}
	}
}

// WriteBuffers is buffers.WriteTo, which would tell the scheduler of its calls.
func WriteBuffers(c net.Conn, buffers *net.Buffers) (int64, error) {
	if own, ok := c.(interface {
		writeBuffers(*net.Buffers) (int64, error)
	}); ok {
		return own.writeBuffers(buffers)
	}
	return buffers.WriteTo(c)
}
