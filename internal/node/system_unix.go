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

func notifyOfDumps(signals chan<- os.Signal) { signal.Notify(signals, syscall.SIGUSR1) }
