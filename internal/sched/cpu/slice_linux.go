package cpu

import (
	"time"

	"golang.org/x/sys/unix"
)

// timeSlice replaces the kernel's default of about 3 ms, for which a thread that shares a core would wait.
const timeSlice = 300 * time.Microsecond

// shortenTimeSlices is for every thread, and new threads inherit it.
func shortenTimeSlices() {
	for _, thread := range (linux{}).threads() {
		setSlice(thread, timeSlice)
	}
}

// setSlice is only a hint: Linux honours it from version 6.12, and a sandbox may refuse it. Thread zero is the caller's.
func setSlice(thread int, slice time.Duration) {
	if attr, err := unix.SchedGetAttr(thread, 0); err == nil {
		attr.Runtime = uint64(slice)
		_ = unix.SchedSetAttr(thread, attr, 0)
	}
}
