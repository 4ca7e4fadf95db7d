package codec

import (
	"errors"
	"syscall"
)

// needsCleaning is Linux's EUCLEAN, with which a file system reports its own bad records.
const needsCleaning = syscall.Errno(117)

// IsBadSector reports whether the error of a read says that the disk cannot give those bytes.
func IsBadSector(err error) bool {
	return err != nil && (errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, needsCleaning))
}
