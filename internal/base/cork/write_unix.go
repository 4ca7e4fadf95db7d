//go:build unix

package cork

import "syscall"

// writeNow returns how many bytes the socket took without waiting. Send meets any lasting error again.
func writeNow(fd uintptr, p []byte) int {
	n, _ := syscall.Write(int(fd), p)
	return max(n, 0)
}
