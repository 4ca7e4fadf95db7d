//go:build unix

package backup

import (
	"os"
	"syscall"
)

// tryLock takes a file's lock until the file is closed, or the process ends. Not every file system has locks.
func tryLock(file *os.File) error {
	return syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
}
