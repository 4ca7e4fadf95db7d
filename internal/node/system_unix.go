//go:build unix

package node

import (
	"os"
	"os/signal"
	"syscall"
	"time"
)

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only on a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// openFileLimit returns the soft limit, which Go raises to the hard one as the program starts.
func openFileLimit() int {
	limit := syscall.Rlimit{Cur: ampleFiles}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // it fails only on a bad argument
	return int(min(limit.Cur, ampleFiles))
}

func notifyOfDumps(signals chan<- os.Signal) { signal.Notify(signals, syscall.SIGUSR1) }
