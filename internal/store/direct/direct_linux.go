package direct

import (
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/harbor-mutual/recant/internal/sched/cpu"
	"github.com/harbor-mutual/recant/internal/store/arena"
)

const (
	// A queue has queueReads in flight at most, within queueBytes.
	queueReads, queueBytes = 64, 4 * MaxBytes
	// maxQueues are more than the batches in flight and the people who wait at once. A process never closes them, since that takes tens of milliseconds.
	maxQueues = 48
)

// Open opens a file for Range.Direct alone. It returns nil if the file cannot be read that way.
func Open(fs vfs.FS, path string) vfs.File {
	file, err := fs.Open(path)
	if err != nil {
		return nil
	}
	if bypassCache(file) {
		return &alignedFile{file, uint32(file.Fd()), alignmentOf(file)}
	}
	_ = file.Close() // it was not used
	return nil
}

// alignedFile is read in multiples of alignment.
type alignedFile struct {
	vfs.File
	fd        uint32
	alignment int64
}

// alignmentOf is 512 on most disks. Linux tells it since 6.1.
func alignmentOf(file vfs.File) int64 {
	var stat unix.Statx_t
	err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &stat)
	if err != nil || stat.Mask&unix.STATX_DIOALIGN == 0 || stat.Dio_offset_align == 0 {
		return sectorBytes
	}
	return int64(min(max(stat.Dio_offset_align, stat.Dio_mem_align), sectorBytes))
}

// bypassCache makes a file's reads and writes direct, and reports whether it could.
func bypassCache(file vfs.File) bool {
	if file.Fd() == vfs.InvalidFd {
		return false
	}
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	return err == nil
}

// readCached fills data if that takes no wait for the disk.
func readCached(file vfs.File, data []byte, offset int64) bool {
	if file.Fd() == vfs.InvalidFd {
		return false
	}
	n, err := unix.Preadv2(int(file.Fd()), [][]byte{data}, offset, unix.RWF_NOWAIT)
	return err == nil && n == len(data)
}

// request is Linux's struct iocb for a read, whose opcode is zero. The two fields that change places
// with the byte order are zero too.
type request struct {
	id             uint64
	_              [12]byte
	fd             uint32
	buffer, length uint64
	offset         int64
	_              [8]byte
	flags, bell    uint32
}

// ringsBell is IOCB_FLAG_RESFD.
const ringsBell = 1

// outcome is Linux's struct io_event.
type outcome struct {
	id, _    uint64
	bytes, _ int64
}

// queue is a context of Linux's asynchronous I/O. Containers often forbid the newer io_uring, which was no faster.
type queue struct {
	context uintptr
	// bell is an eventfd that each read rings as it ends. Go's poller reports every ring, so it is never read, and no thread waits for the disk.
	bell     syscall.RawConn
	bellFd   uint32
	memory   []byte
	requests [queueReads]request
	pointers [queueReads]*request
	outcomes [queueReads]outcome
}

var (
	idleQueues = make(chan *queue, maxQueues)
	queuesMade atomic.Int64
)

// takeQueue returns nil if all are busy, or the system gives none.
func takeQueue() *queue {
	select {
	case q := <-idleQueues:
		return q
	default:
	}
	if queuesMade.Add(1) > maxQueues {
		return nil
	}
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil
	}
	q, bell := &queue{bellFd: uint32(fd)}, os.NewFile(uintptr(fd), "reads")
	q.bell, _ = bell.SyscallConn() // it fails only for a nil file
	// A file that the poller has not taken has no deadlines.
	if bell.SetDeadline(time.Time{}) != nil || !q.setUp() {
		_ = bell.Close() // it was not used
		return nil
	}
	q.memory = arena.Make[byte](q, queueBytes)
	for i := range q.pointers {
		q.pointers[i] = &q.requests[i]
	}
	return q
}

func (q *queue) setUp() bool {
	_, _, errno := unix.Syscall(unix.SYS_IO_SETUP, queueReads, uintptr(unsafe.Pointer(&q.context)), 0)
	return errno == 0
}

// readDirectly returns the indexes of the ranges that it did not read.
func readDirectly(ranges []Range, visit Visitor) (rest []int) {
	var q *queue
	wave := make([]int, 0, queueReads)
	used := int64(0)
	flush := func() {
		rest, wave, used = append(rest, q.read(ranges, wave, visit)...), wave[:0], 0
	}
	for i, r := range ranges {
		file, suits := r.Direct.(*alignedFile)
		suits = suits && r.End-r.Offset <= MaxBytes
		if suits && q == nil {
			q = takeQueue()
		}
		if !suits || q == nil {
			rest = append(rest, i)
			continue
		}
		start := r.Offset &^ (file.alignment - 1)
		length := (r.End - start + file.alignment - 1) &^ (file.alignment - 1)
		if len(wave) == queueReads || used+length > queueBytes {
			flush()
		}
		q.requests[len(wave)] = request{
			id: uint64(len(wave)), fd: file.fd, offset: start,
			buffer: uint64(uintptr(unsafe.Pointer(&q.memory[used]))), length: uint64(length),
			flags: ringsBell, bell: q.bellFd,
		}
		wave, used = append(wave, i), used+length
	}
	if q != nil {
		flush()
		idleQueues <- q
	}
	return rest
}

// read carries out the first requests, which are for the ranges that wave names, and returns those that failed.
func (q *queue) read(ranges []Range, wave []int, visit Visitor) (failed []int) {
	defer runtime.KeepAlive(q)
	sent, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, q.context, uintptr(len(wave)), uintptr(unsafe.Pointer(&q.pointers)))
	if errno != 0 {
		sent = 0
	}
	q.await(sent)
	for _, o := range q.outcomes[:sent] {
		i, asked := wave[o.id], &q.requests[o.id]
		from, to := ranges[i].Offset-asked.offset, ranges[i].End-asked.offset
		if o.bytes < to {
			failed = append(failed, i)
			continue
		}
		visit(i, q.memory[asked.buffer-q.requests[0].buffer:][from:to])
	}
	return append(failed, wave[sent:]...)
}

// await fills in the outcomes of the reads that are under way. Their memory cannot be used again before that, so it cannot give up.
func (q *queue) await(sent uintptr) {
	var ended uintptr
	var noWait unix.Timespec
	err := q.bell.Read(func(uintptr) bool {
		if ended < sent {
			n, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, q.context, 0, sent-ended, uintptr(unsafe.Pointer(&q.outcomes[ended])), uintptr(unsafe.Pointer(&noWait)), 0)
			if errno == 0 {
				ended += n
			} else if errno != unix.EINTR { // which it gives only if none had ended
				panic("direct: cannot wait for reads that are under way: " + errno.Error())
			}
		}
		return ended == sent
	})
	if err != nil {
		panic("direct: cannot wait for reads that are under way: " + err.Error())
	}
}

// writeDirectly is WriteAt for a file that bypasses the cache, where each write waits for the disk. It leaves
// any error for the plain write to meet and describe.
func writeDirectly(file vfs.File, data []byte, offset int64) (int, error) {
	from := &unix.Iovec{Base: &data[0]}
	from.SetLen(len(data))
	if n, errno := cpu.Block(unix.SYS_PWRITEV, file.Fd(), uintptr(unsafe.Pointer(from)), 1, uintptr(offset), uintptr(offset>>32)); errno == 0 && int(n) == len(data) {
		return len(data), nil
	}
	return file.WriteAt(data, offset)
}
