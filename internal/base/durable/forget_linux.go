package durable

import "golang.org/x/sys/unix"

// Forget drops the clean pages of a part of a file from the system's cache, so that the next read shows
// what the disk holds. A length of zero means all the rest.
func Forget(fd uintptr, offset, length int64) {
	_ = unix.Fadvise(int(fd), offset, length, unix.FADV_DONTNEED) // it is only advice
}
