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
