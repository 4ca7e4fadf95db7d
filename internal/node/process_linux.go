package node

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// timeSlice replaces the kernel's default of about 3 ms. A save passes through a dozen threads on
// three nodes, and on busy cores each may wait for another thread's slice to end.
const timeSlice = 300 * time.Microsecond

// shortenTimeSlices asks for short slices for every thread, and new threads inherit that. It is only
// a hint: Linux honours it from version 6.12, and a sandbox may refuse it.
func shortenTimeSlices() {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if attr, err := unix.SchedGetAttr(id, 0); err == nil {
			attr.Runtime = uint64(timeSlice)
			_ = unix.SchedSetAttr(id, attr, 0)
		}
	}
}
