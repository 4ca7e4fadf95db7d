package direct

import (
	"runtime"
	"sync/atomic"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/harbor-mutual/recant/internal/store/arena"
)

const (
	// sectorBytes is what offsets, lengths and memory must be multiples of, on any usual disk.
	sectorBytes = 4 << 10
	// A queue has queueReads in flight at most, within queueBytes.
	queueReads, queueBytes = 64, 4 * MaxBytes
	// maxQueues keep any disk busy. A process never closes them, since that takes tens of milliseconds.
	maxQueues = 16
)

// Open opens a file for Range.Direct alone. It returns nil if the file cannot be read that way.
func Open(fs vfs.FS, path string) vfs.File {
	file, err := fs.Open(path)
	if err != nil {
		return nil
	}
	if fd := file.Fd(); fd != vfs.InvalidFd {
		if _, err := unix.FcntlInt(fd, unix.F_SETFL, unix.O_DIRECT); err == nil {
			return file
		}
	}
	_ = file.Close() // it was not used
	return nil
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
	_              [16]byte
}

// outcome is Linux's struct io_event.
type outcome struct {
	id, _    uint64
	bytes, _ int64
}

// queue is a context of Linux's asynchronous I/O. Containers often forbid the newer io_uring, which was no faster.
type queue struct {
	context  uintptr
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
	q := new(queue)
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, queueReads, uintptr(unsafe.Pointer(&q.context)), 0); errno != 0 {
		return nil
	}
	q.memory = arena.Make[byte](q, queueBytes)
	for i := range q.pointers {
		q.pointers[i] = &q.requests[i]
	}
	return q
}

// readDirectly returns the indexes of the ranges that it did not read.
func readDirectly(ranges []Range, visit Visitor) (rest []int) {
	var q *queue
	var wave []int
	used := int64(0)
	flush := func() {
		rest, wave, used = append(rest, q.read(ranges, wave, visit)...), wave[:0], 0
	}
	for i, r := range ranges {
		suits := r.Direct != nil && r.End-r.Offset <= MaxBytes
		if suits && q == nil {
			q = takeQueue()
		}
		if !suits || q == nil {
			rest = append(rest, i)
			continue
		}
		start := r.Offset &^ (sectorBytes - 1)
		length := (r.End - start + sectorBytes - 1) &^ (sectorBytes - 1)
		if len(wave) == queueReads || used+length > queueBytes {
			flush()
		}
		q.requests[len(wave)] = request{
			id: uint64(len(wave)), fd: uint32(r.Direct.Fd()), offset: start,
			buffer: uint64(uintptr(unsafe.Pointer(&q.memory[used]))), length: uint64(length),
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
	for ended := uintptr(0); ended < sent; {
		n, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, q.context, sent-ended, sent-ended, uintptr(unsafe.Pointer(&q.outcomes[ended])), 0, 0)
		if errno == 0 {
			ended += n
		} else if errno != unix.EINTR {
			panic("direct: cannot wait for reads that are under way: " + errno.Error())
		}
	}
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
