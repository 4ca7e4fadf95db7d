//go:build unix && (!linux || race)

package rawio

import "syscall"

// These are the ordinary calls. Only from those does the race detector learn that a read follows a write.

const supported = true

func read(fd uintptr, p []byte) (int, error) { return syscall.Read(int(fd), p) }

// Write makes one write to a file that never blocks.
func Write(fd uintptr, p []byte) (int, error) {
	n, err := syscall.Write(int(fd), p)
	return max(n, 0), err
}
