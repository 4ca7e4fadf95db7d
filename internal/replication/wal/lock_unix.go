//go:build unix

package wal

import (
	"errors"
	"syscall"
)

// heldByAnother takes a file's lock, until the file is closed, unless another has it. Not every file system has locks.
func heldByAnother(fd uintptr) bool {
	return errors.Is(syscall.Flock(int(fd), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK)
}
