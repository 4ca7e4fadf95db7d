package cork

import (
	"net"
	"sync"
	"syscall"

	"github.com/harbor-mutual/recant/internal/base/rawio"
)

// keptBytes is the largest buffer that an outbox keeps for reuse.
const keptBytes = 2 * maxHeldBytes

// Outbox holds a connection's TLS records until they are sent. So a goroutine that must not wait for the
// network can write, and send what the socket takes at once, with no hand-off to another that may wait.
// TrySend and Send are for one goroutine at a time.
type Outbox struct {
	conn net.Conn
	// raw is nil if the connection is not the system's. TrySend then sends nothing.
	raw     syscall.RawConn
	tryOnce func(fd uintptr) (done bool)

	mu     sync.Mutex
	queued []byte

	// Invariant: taken[sent:] goes before queued.
	taken []byte
	sent  int
}

// Divert has all that is written to a connection from Under, from now on, wait in an outbox.
func Divert(under net.Conn) *Outbox {
	s := under.(*socket)
	o := &Outbox{conn: s.Conn}
	if conn, ok := s.Conn.(syscall.Conn); ok {
		o.raw, _ = conn.SyscallConn() // it fails only once the connection is closed, as Send then will
	}
	o.tryOnce = func(fd uintptr) bool {
		n, _ := rawio.Write(fd, o.taken[o.sent:]) // Send meets any lasting error again
		o.sent += n
		return true
	}
	s.outbox.Store(o)
	return o
}

func (o *Outbox) add(record []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.queued = append(o.queued, record...)
}

// next reports whether anything is left to send, and leaves the first of that in taken.
func (o *Outbox) next() bool {
	if o.sent < len(o.taken) {
		return true
	}
	if cap(o.taken) > keptBytes {
		o.taken = nil
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.taken, o.queued, o.sent = o.queued, o.taken[:0], 0
	return len(o.taken) > 0
}

// TrySend sends what the socket takes without waiting, and reports whether that was everything.
func (o *Outbox) TrySend() bool {
	if o.next() && o.raw != nil {
		_ = o.raw.Write(o.tryOnce) // as in tryOnce
	}
	return !o.next()
}

// Send sends everything.
func (o *Outbox) Send() error {
	for o.next() {
		n, err := o.conn.Write(o.taken[o.sent:])
		if o.sent += n; err != nil {
			return err
		}
	}
	return nil
}
