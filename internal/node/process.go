package node

import (
	"os"
	"runtime"
	"runtime/debug"
)

const (
	// gcPercent spaces out the collector's cycles. The caches lie outside the heap, so it is small.
	gcPercent = 300
	// spareProcessors beyond the cores let a person's request start at once and compete in the kernel,
	// which favours threads that have been asleep, rather than wait its turn in Go's run queue. The
	// budget keeps batches and background work from filling them.
	spareProcessors = 4
)

// TuneProcess sets up the runtime for a process that runs one node on that many cores.
func TuneProcess(cores int) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	runtime.GOMAXPROCS(cores + spareProcessors)
	shortenTimeSlices()
}
