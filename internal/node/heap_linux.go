//go:build !race

package node

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// heapPiece bounds what may be touched: Go clears a whole array if any page of it has been used before.
const heapPiece = 16 << 20

// useHugePages has the first so many bytes of Go's heap take huge pages, where the system gives them on request.
//
// Linux closes a killed process's connections only after it has freed its memory, which takes about 200 ms
// for each gigabyte of small pages. Until then the node's callers and peers cannot tell that it has gone.
//
// Go maps its heap as it grows, which drops any advice given beforehand, and never unmaps it. So the heap is
// grown at once, by arrays that are never touched and so take no memory. Go then reuses their addresses.
func useHugePages(bytes int64) {
	percent := debug.SetGCPercent(-1)
	pieces := make([][]byte, bytes/heapPiece)
	for i := range pieces {
		pieces[i] = make([]byte, heapPiece)
		_ = unix.Madvise(pieces[i], unix.MADV_HUGEPAGE) // without them it is only slower
	}
	runtime.KeepAlive(pieces)
	debug.FreeOSMemory()
	debug.SetGCPercent(percent)
}
