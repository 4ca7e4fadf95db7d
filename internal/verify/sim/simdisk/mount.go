package simdisk

import (
	"errors"
	"os"
	"path"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Op is an operation that changes the disk.
type Op struct {
	Kind Kind
	Path string
}

// Kind is a kind of Op.
type Kind string

// The kinds.
const (
	Write Kind = "write"
	Sync  Kind = "sync"
	// Name creates, links, renames or removes a name.
	Name Kind = "name"
)

// OnLog reports whether the operation is on a file of the node's write-ahead log. The label and the stamp beside it are not.
func (op Op) OnLog() bool {
	return path.Base(path.Dir(op.Path)) == "log" && !strings.HasPrefix(path.Base(op.Path), "owner")
}

var errKilled = errors.New("the process was killed")

// mount is one process's view of some files. Pebble's errorfs would do, but it can hold no lock
// through an operation, and does not see writes to a reused file.
type mount struct {
	vfs.FS
	disk     *Disk
	killed   chan struct{}
	volatile bool
}

func (m *mount) do(op Op, run func() error) error {
	d := m.disk
	d.mu.Lock()
	trap, hang, pause := d.trap, d.hang, time.Duration(0)
	if m.volatile || m.killed != d.killed {
		trap, hang = nil, nil
	}
	if op.Kind == Sync && op.OnLog() {
		pause = d.syncTime/2 + time.Duration(d.rng.Int64N(int64(d.syncTime/2)+1))
	}
	d.mu.Unlock()

	if hang != nil && strings.HasPrefix(op.Path, hang.dir+"/") {
		hang.begin()
		<-m.killed
		return errKilled
	}
	if pause > 0 {
		select {
		case <-time.After(pause):
		case <-m.killed:
			return errKilled
		}
	}
	if trap != nil {
		if err := trap(op); err != nil {
			return &os.PathError{Op: string(op.Kind), Path: op.Path, Err: err}
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return run()
}

func (m *mount) wrap(name string, f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &file{File: f, mount: m, name: name}, nil
}

func (m *mount) create(name string, open func() (vfs.File, error)) (f vfs.File, err error) {
	err = m.do(Op{Name, name}, func() error { f, err = open(); return err })
	return m.wrap(name, f, err)
}

func (m *mount) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	return m.create(name, func() (vfs.File, error) { return m.FS.Create(name, c) })
}

func (m *mount) OpenReadWrite(name string, c vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return m.create(name, func() (vfs.File, error) { return m.FS.OpenReadWrite(name, c, opts...) })
}

func (m *mount) ReuseForWrite(from, to string, c vfs.DiskWriteCategory) (vfs.File, error) {
	return m.create(to, func() (vfs.File, error) { return m.FS.ReuseForWrite(from, to, c) })
}

func (m *mount) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := m.FS.Open(name, opts...)
	return m.wrap(name, f, err)
}

func (m *mount) OpenDir(name string) (vfs.File, error) {
	f, err := m.FS.OpenDir(name)
	return m.wrap(name, f, err)
}

func (m *mount) Link(from, to string) error {
	return m.withinVolume(from, to, m.FS.Link)
}

func (m *mount) Rename(from, to string) error {
	return m.withinVolume(from, to, m.FS.Rename)
}

func (m *mount) withinVolume(from, to string, name func(from, to string) error) error {
	return m.do(Op{Name, to}, func() error {
		if m.disk.volumeOf(from) != m.disk.volumeOf(to) {
			return &os.LinkError{Op: string(Name), Old: from, New: to, Err: syscall.EXDEV}
		}
		return name(from, to)
	})
}

func (m *mount) Remove(name string) error {
	return m.do(Op{Name, name}, func() error { return m.FS.Remove(name) })
}

func (m *mount) RemoveAll(name string) error {
	return m.do(Op{Name, name}, func() error { return m.FS.RemoveAll(name) })
}

func (m *mount) MkdirAll(name string, perm os.FileMode) error {
	return m.do(Op{Name, name}, func() error { return m.FS.MkdirAll(name, perm) })
}

func (m *mount) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	m.disk.mu.Lock()
	defer m.disk.mu.Unlock()
	free, own := m.disk.volumes[m.disk.volumeOf(dir)]
	if !own {
		free = m.disk.freeNow()
	}
	return vfs.DiskUsage{AvailBytes: free, TotalBytes: Capacity, UsedBytes: Capacity - free}, nil
}

type file struct {
	vfs.File
	mount *mount
	name  string
	// unsynced is the last WriteAt since a sync.
	unsynced span
}

func (f *file) ReadAt(p []byte, at int64) (int, error) {
	d := f.mount.disk
	d.mu.Lock()
	released := d.reads
	d.mu.Unlock()
	if released != nil && path.Ext(f.name) == ".seg" {
		select {
		case <-released:
		case <-f.mount.killed:
		}
	}
	return f.File.ReadAt(p, at)
}

func (f *file) Write(p []byte) (n int, err error) {
	err = f.mount.do(Op{Write, f.name}, func() error { n, err = f.File.Write(p); return err })
	return n, err
}

func (f *file) WriteAt(p []byte, at int64) (n int, err error) {
	err = f.mount.do(Op{Write, f.name}, func() error {
		if dropped := f.mount.disk.dropped; dropped[f.name].at == at {
			delete(dropped, f.name)
		}
		f.unsynced = span{at, int64(len(p))}
		n, err = f.File.WriteAt(p, at)
		return err
	})
	return n, err
}

func (f *file) Sync() error {
	err := f.mount.do(Op{Sync, f.name}, f.File.Sync)
	d := f.mount.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	if err != nil && !errors.Is(err, errKilled) && f.unsynced.size > 0 {
		d.dropped[f.name] = f.unsynced
	}
	f.unsynced = span{}
	return err
}

func (f *file) SyncData() error { return f.Sync() }
