// Package simdisk is one machine's storage in memory, for use inside a testing/synctest bubble: a
// disk that forgets what was not synced when the power fails, and a tmpfs that forgets everything.
//
// A crash takes effect between two operations. The process that it ends keeps its old files, which
// nobody reads again, so it can wind down without touching what the next process finds.
package simdisk

import (
	"errors"
	"io"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Capacity is the size that a disk reports.
const Capacity = 10 << 30

// Disk is a machine's storage. Its methods are safe for concurrent use.
type Disk struct {
	// mu is held through each write, so that a copy of the files is of one instant.
	mu          sync.Mutex
	rng         *rand.Rand
	data, tmpfs *vfs.MemFS
	free        uint64
	// holding, unless it is zero, is the size of the files when free was set. Free space then follows them.
	holding, leastFree uint64
	// volumes has the free space of each folder that is a volume of its own.
	volumes  map[string]uint64
	syncTime time.Duration
	trap     func(Op) error
	// reads, unless it is nil, holds up the reads of history until it is closed.
	reads chan struct{}
	// hang, unless it is nil, holds up the changes under one folder.
	hang *hang
	// killed is closed when the present process ends.
	killed chan struct{}
	// dropped has, by file, the last write before a sync that failed. As on Linux, it can still be read, and
	// later syncs succeed, but it never reaches the disk unless it is written again.
	dropped map[string]span
}

type span struct{ at, size int64 }

type hang struct {
	dir   string
	begin func()
}

// New returns a disk that holds a durable copy of dir.
func New(seed uint64, from vfs.FS, dir string) *Disk {
	return &Disk{rng: rand.New(rand.NewPCG(seed, 0)), data: clone(from, dir), tmpfs: vfs.NewMem(), free: Capacity / 2, volumes: map[string]uint64{}, dropped: map[string]span{}}
}

func clone(from vfs.FS, dir string) *vfs.MemFS {
	to := vfs.NewCrashableMem()
	_, err := vfs.Clone(from, to, dir, "/", vfs.CloneSync)
	must(err)
	return to
}

// must is for operations on files in memory, which fail only if the simulation itself is wrong.
func must(err error) {
	if err != nil {
		panic(err)
	}
}

// Mount returns the disk and the tmpfs for a new process. The last one must have returned.
func (d *Disk) Mount() (data, tmpfs vfs.FS) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.killed = make(chan struct{})
	return &mount{FS: d.data, disk: d, killed: d.killed}, &mount{FS: d.tmpfs, disk: d, killed: d.killed, volatile: true}
}

// Kill ends the process. A sync that it is waiting for is abandoned, and what it wrote stays unsynced.
// It can still write until it returns, so this never interrupts a run of operations. KillAtOnce does.
func (d *Disk) Kill() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.kill()
}

func (d *Disk) kill() {
	if d.killed != nil {
		close(d.killed)
	}
	d.killed, d.trap, d.hang = nil, nil, nil
}

// KillAtOnce ends the process between two operations. All that it wrote reaches the disk.
func (d *Disk) KillAtOnce() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.kill()
	d.data, d.tmpfs = clone(d.data, "/"), clone(d.tmpfs, "/")
}

// LosePower ends the process, empties the tmpfs, and keeps that share of the unsynced blocks and names.
func (d *Disk) LosePower(keepPercent int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.kill()
	d.data, d.tmpfs = d.data.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keepPercent, RNG: d.rng}), vfs.NewMem()
	for name, lost := range d.dropped {
		if info, err := d.data.Stat(name); err == nil && info.Size() > lost.at {
			f, err := d.data.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
			must(err)
			_, err = f.WriteAt(make([]byte, min(lost.size, info.Size()-lost.at)), lost.at)
			must(errors.Join(err, f.Sync(), f.Close()))
		}
	}
	clear(d.dropped)
}

// Image is a disk's files at one instant.
type Image struct{ files *vfs.MemFS }

// Files returns what the image holds.
func (i Image) Files() vfs.FS { return i.files }

// Snapshot copies the disk, as a volume snapshot would.
func (d *Disk) Snapshot() Image {
	d.mu.Lock()
	defer d.mu.Unlock()
	return Image{clone(d.data, "/")}
}

// Restore swaps the disk for an image while no process runs. The tmpfs stays.
func (d *Disk) Restore(image Image) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.data = clone(image.files, "/")
	clear(d.dropped)
}

// RestoreFolder is Restore for one folder.
func (d *Disk) RestoreFolder(image Image, dir string) {
	d.Remove(dir)
	d.mu.Lock()
	defer d.mu.Unlock()
	_, err := vfs.Clone(image.files, d.data, dir, dir)
	must(err)
	d.data = clone(d.data, "/")
}

// Machine is a disk and a tmpfs that were left behind together.
type Machine struct{ data, tmpfs *vfs.MemFS }

// Move copies the files to a machine with an empty tmpfs, while no process runs, and returns the one that they were on.
func (d *Disk) Move() Machine {
	d.mu.Lock()
	defer d.mu.Unlock()
	left := Machine{clone(d.data, "/"), d.tmpfs}
	d.data, d.tmpfs = clone(d.data, "/"), vfs.NewMem()
	clear(d.dropped)
	return left
}

// SnapshotMachine copies the disk and the tmpfs, as a snapshot of a virtual machine would.
func (d *Disk) SnapshotMachine() Machine {
	d.mu.Lock()
	defer d.mu.Unlock()
	return Machine{clone(d.data, "/"), clone(d.tmpfs, "/")}
}

// Return undoes a Move, or goes back to such a snapshot, while no process runs. All that was written since is gone.
func (d *Disk) Return(to Machine) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.data, d.tmpfs = to.data, to.tmpfs
	clear(d.dropped)
}

// Files lists the files under dir that are not empty, in order.
func (d *Disk) Files(dir string) []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.files(dir)
}

func (d *Disk) files(name string) (found []string) {
	info, err := d.data.Stat(name)
	if err != nil || !info.IsDir() && info.Size() == 0 {
		return nil
	}
	if !info.IsDir() {
		return []string{name}
	}
	names, err := d.data.List(name)
	must(err)
	slices.Sort(names)
	for _, child := range names {
		found = append(found, d.files(path.Join(name, child))...)
	}
	return found
}

// Flip changes one bit of a file, durably. It does nothing if the file has gone.
func (d *Disk) Flip(name string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	info, err := d.data.Stat(name)
	if err != nil || info.Size() == 0 {
		return
	}
	f, err := d.data.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	must(err)
	at, b := d.rng.Int64N(info.Size()), []byte{0}
	_, err = f.ReadAt(b, at)
	must(err)
	b[0] ^= 1 << d.rng.IntN(8)
	_, err = f.WriteAt(b, at)
	must(errors.Join(err, f.Sync(), f.Close()))
}

// Read returns a file's bytes, even while a process runs.
func (d *Disk) Read(name string) []byte {
	d.mu.Lock()
	defer d.mu.Unlock()
	f, err := d.data.Open(name)
	must(err)
	text, err := io.ReadAll(f)
	must(errors.Join(err, f.Close()))
	return text
}

// Remove deletes a file or a folder, durably, while no process runs.
func (d *Disk) Remove(name string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	must(d.data.RemoveAll(name))
	dir, err := d.data.OpenDir(path.Dir(name))
	must(err)
	must(errors.Join(dir.Sync(), dir.Close()))
}

// SetFree sets the free space that the disk reports.
func (d *Disk) SetFree(bytes uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.free, d.holding = bytes, 0
}

// SetRoom is SetFree, but from now on the files take that space and give it back. A file with several names counts for each.
func (d *Disk) SetRoom(bytes uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.free, d.leastFree, d.holding = bytes, bytes, d.used()
}

// LeastFree returns the least free space that has been reported since SetRoom.
func (d *Disk) LeastFree() uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.leastFree
}

// freeNow and used need mu.
func (d *Disk) freeNow() uint64 {
	if d.holding == 0 {
		return d.free
	}
	free := d.free + d.holding - min(d.used(), d.free+d.holding)
	d.leastFree = min(d.leastFree, free)
	return free
}

func (d *Disk) used() (total uint64) {
	for _, name := range d.files("/") {
		info, err := d.data.Stat(name)
		must(err)
		total += uint64(info.Size())
	}
	return total
}

// SetVolume makes a folder a volume of its own, with so much free space. It cannot be renamed, and no link leads out of it.
func (d *Disk) SetVolume(dir string, free uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.volumes[dir] = free
}

// volumeOf returns "" for a name on the main volume. The caller holds mu.
func (d *Disk) volumeOf(name string) string {
	for dir := range d.volumes {
		if strings.HasPrefix(path.Join("/", name)+"/", dir+"/") {
			return dir
		}
	}
	return ""
}

// SetSyncTime makes each sync of a log file take between half of t and all of it. Other syncs take no
// time: their callers hold mutexes, and a bubble's clock stands still while anyone waits for one.
func (d *Disk) SetSyncTime(t time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.syncTime = t
}

// Trap has fn called before each operation that changes the disk, until the process ends. An error
// fails the operation. fn may call the disk's methods, and must not wait.
func (d *Disk) Trap(fn func(Op) error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.trap = fn
}

// HangReads has reads of history's segments wait until release is called, or the process ends.
func (d *Disk) HangReads() (release func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	released := make(chan struct{})
	d.reads = released
	return func() { close(released) }
}

// HangWrites has every change under dir wait until the process ends. The channel is closed once one waits.
func (d *Disk) HangWrites(dir string) <-chan struct{} {
	d.mu.Lock()
	defer d.mu.Unlock()
	begun := make(chan struct{})
	d.hang = &hang{dir, sync.OnceFunc(func() { close(begun) })}
	return begun
}
