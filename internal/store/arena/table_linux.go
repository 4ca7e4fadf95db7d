package arena

import (
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/harbor-mutual/recant/internal/sched/cpu"
)

// joinRest is how many times as long as a page took to join the rest after it is.
const joinRest = 3

// joinPages moves memory that is in use to huge pages. Before Linux 6.1 it only asks the kernel to do so in its own time.
// A page that stays small is only slower, so nothing here can fail.
func joinPages(memory []byte) {
	advisePages(memory, true)
	spare := NewLog(2 * hugePageBytes)
	scratch := wholeHugePages(spare.Bytes)[:hugePageBytes]
	for rest := wholeHugePages(memory); len(rest) > 0; rest = rest[hugePageBytes:] {
		began := time.Now()
		// Whoever uses a page that is being joined must wait, even for the new one's first touch. So that is done
		// beforehand, on a page that the kernel will most likely hand out again.
		spare.touch(scratch)
		_ = unix.Madvise(scratch, unix.MADV_DONTNEED)
		_ = unix.Madvise(rest[:hugePageBytes], unix.MADV_COLLAPSE)
		// Not on a simulation's clock, which could stop first.
		pause := unix.NsecToTimespec(int64(joinRest * time.Since(began)))
		_, _ = cpu.Block(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&pause)), 0, 0, 0, 0)
	}
	runtime.KeepAlive(spare)
}

func wholeHugePages(memory []byte) []byte {
	memory = memory[-uintptr(unsafe.Pointer(&memory[0]))%hugePageBytes:]
	return memory[:len(memory)/hugePageBytes*hugePageBytes]
}
