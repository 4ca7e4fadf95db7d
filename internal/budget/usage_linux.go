package budget

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

func readThreadUsage() threadUsage {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// Neither call can fail. The times in usage advance only at the kernel's ticks.
	var usage unix.Rusage
	var cpu unix.Timespec
	_, _ = unix.Getrusage(unix.RUSAGE_THREAD, &usage), unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &cpu)
	return threadUsage{unix.Gettid(), time.Duration(cpu.Nano()), int64(usage.Inblock)} //nolint:unconvert // it is narrower on some machines
}
