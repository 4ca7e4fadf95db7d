package rawio

import (
	"math"
	"net"
	"syscall"
	"time"
)

// Never is Unanswered's result where the system cannot tell.
const Never = time.Duration(math.MaxInt64)

// Unanswered returns how long ago the machine at the other end of a connection last acknowledged anything. Its kernel
// does that even while its process gets no CPU. A connection that is not the system's may have a method of this name.
func Unanswered(c net.Conn) time.Duration {
	since := Never
	switch c := c.(type) {
	case interface{ Unanswered() time.Duration }:
		return c.Unanswered()
	case syscall.Conn:
		if raw, err := c.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { since = unanswered(fd) }) // it fails only once the connection is closed
		}
	}
	return since
}

// Resends returns how often in a row TCP has sent a connection's oldest bytes again, for want of an acknowledgement.
// It waits twice as long each time, for up to two minutes, and sends nothing else meanwhile. The result is zero where the
// system cannot tell. A connection that is not the system's may have a method of this name.
func Resends(c net.Conn) (count int) {
	switch c := c.(type) {
	case interface{ Resends() int }:
		return c.Resends()
	case syscall.Conn:
		if raw, err := c.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { count = resends(fd) }) // as above
		}
	}
	return count
}
