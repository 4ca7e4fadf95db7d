//go:build !race

package rawio

import (
	"net"
	"sync"
	"syscall"
	"unsafe"
)

const (
	// maxPieces is the most that Linux takes in one call.
	maxPieces = 1024
	// maxPiecesBytes spares a second call for a list that ends a piece past maxCallBytes.
	maxPiecesBytes = 2 * maxCallBytes
)

var pieceLists = sync.Pool{New: func() any { return new([maxPieces]syscall.Iovec) }}

func (c *conn) writeBuffers(buffers *net.Buffers) (sent int64, _ error) {
	c.out.mu.Lock()
	defer c.out.mu.Unlock()
	var out direction
	out.init("writev", c.out.poll, func(fd uintptr, _ []byte) (int, error) { return writeSome(fd, buffers) })
	for len(*buffers) > 0 {
		n, err := c.move(&out, nil)
		if sent += int64(n); err != nil {
			return sent, err
		}
	}
	return sent, nil
}

// writeSome makes one call, and takes what it wrote from the front of buffers.
func writeSome(fd uintptr, buffers *net.Buffers) (int, error) {
	room := pieceLists.Get().(*[maxPieces]syscall.Iovec)
	defer pieceLists.Put(room)
	count, rest := 0, *buffers
	for size := 0; count < min(len(rest), maxPieces) && size < maxPiecesBytes; count++ {
		length := min(len(rest[count]), maxPiecesBytes-size)
		room[count].Base, size = unsafe.SliceData(rest[count]), size+length
		room[count].SetLen(length)
	}
	defer clear(room[:count])
	n, _, errno := syscall.RawSyscall(syscall.SYS_WRITEV, fd, uintptr(unsafe.Pointer(room)), uintptr(count))
	if errno != 0 {
		return 0, errno
	}
	left := int(n)
	for ; len(rest) > 0 && left >= len(rest[0]); rest = rest[1:] {
		left -= len(rest[0])
	}
	if *buffers = rest; left > 0 {
		rest[0] = rest[0][left:]
	}
	return int(n), nil
}
