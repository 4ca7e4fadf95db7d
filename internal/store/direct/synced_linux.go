package direct

import (
	"os"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/harbor-mutual/recant/internal/sched/cpu"
)

// overwritesInPlace is true of the file systems on which a direct overwrite is known to be sound, and to cost less.
func overwritesInPlace(file vfs.File) bool {
	var fs unix.Statfs_t
	return file.Fd() != vfs.InvalidFd && unix.Fstatfs(int(file.Fd()), &fs) == nil && (fs.Type == unix.EXT4_SUPER_MAGIC || fs.Type == unix.XFS_SUPER_MAGIC)
}

// useCache undoes bypassCache.
func useCache(file vfs.File) error {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, 0)
	return os.NewSyscallError("fcntl", err)
}

// writeDurably returns once the sectors are on the disk, past any cache of the disk's own.
func writeDurably(file vfs.File, sectors []byte, offset int64) error {
	from := &unix.Iovec{Base: &sectors[0]}
	from.SetLen(len(sectors))
	n, errno := cpu.Block6(unix.SYS_PWRITEV2, file.Fd(), uintptr(unsafe.Pointer(from)), 1, uintptr(offset), uintptr(offset>>32), unix.RWF_DSYNC)
	if errno == 0 && int(n) == len(sectors) {
		return nil
	}
	switch errno {
	case 0, unix.EINTR, unix.EINVAL, unix.ENOSYS, unix.EOPNOTSUPP, unix.EPERM, unix.ENOSPC, unix.EDQUOT: // a plain write needs less of the system
		return errNotDirect
	default:
		return os.NewSyscallError("write and sync", errno)
	}
}
