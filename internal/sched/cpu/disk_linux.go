package cpu

import (
	"io/fs"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Disk is the system's files. Their syncs, and their reads of what is not in memory, go through Block.
var Disk vfs.FS = disk{vfs.Default}

type disk struct{ vfs.FS }

func (d disk) Unwrap() vfs.FS { return d.FS }

func (d disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return named(name).wrap(d.FS.Create(name, category))
}

func (d disk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return named(name).wrap(d.FS.Open(name, options...))
}

func (d disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return named(name).wrap(d.FS.OpenReadWrite(name, category, options...))
}

func (d disk) OpenDir(name string) (vfs.File, error) {
	dir, err := d.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return folder{dir, named(name)}, nil
}

func (d disk) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return named(name).wrap(d.FS.ReuseForWrite(old, name, category))
}

// named is a file's path.
type named string

func (n named) wrap(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return file{f, n}, nil
}

// control keeps f open during call. The files of vfs.Default embed an os.File.
func control(f vfs.File, call func(fd uintptr)) error {
	raw, err := f.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(call)
}

func (n named) sync(f vfs.File, trap uintptr) error {
	errno := unix.EINTR
	for errno == unix.EINTR {
		if err := control(f, func(fd uintptr) { _, errno = Block(trap, fd, 0, 0, 0, 0) }); err != nil {
			return &fs.PathError{Op: "sync", Path: string(n), Err: err}
		}
	}
	if errno != 0 {
		return &fs.PathError{Op: "sync", Path: string(n), Err: errno}
	}
	return nil
}

type folder struct {
	vfs.File
	path named
}

func (f folder) Sync() error { return f.path.sync(f.File, unix.SYS_FSYNC) }

type file struct {
	vfs.File
	path named
}

func (f file) Sync() error     { return f.path.sync(f.File, unix.SYS_FSYNC) }
func (f file) SyncData() error { return f.path.sync(f.File, unix.SYS_FDATASYNC) }

// ReadAt leaves the end of the file, and every error, for the plain read to meet and describe.
func (f file) ReadAt(data []byte, offset int64) (int, error) {
	var n uintptr
	if len(data) > 0 && offset >= 0 {
		_ = control(f.File, func(fd uintptr) {
			into := &unix.Iovec{Base: &data[0]}
			into.SetLen(len(data))
			low, high := uintptr(offset), uintptr(offset>>32) // a 64-bit kernel ignores the second
			var errno syscall.Errno
			n, _, errno = unix.Syscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(into)), 1, low, high, unix.RWF_NOWAIT)
			if errno == unix.EAGAIN || errno == 0 && int(n) < len(data) {
				n, _ = Block(unix.SYS_PREADV, fd, uintptr(unsafe.Pointer(into)), 1, low, high)
			}
		})
		if int(n) == len(data) {
			return len(data), nil
		}
	}
	return f.File.ReadAt(data, offset)
}
