package node

import "runtime"

const (
	// spareProcessors beyond the cores let a person's request start at once and compete in the kernel,
	// which favours threads that have been asleep, rather than wait its turn in Go's run queue. The
	// budget keeps batches and background work from filling them.
	spareProcessors = 4
)

// TuneProcess sets up the runtime for a process that runs one node on that many cores, with that much cache.
func TuneProcess(cores int, cacheBytes int64) {
	tuneCollector(cacheBytes)
	runtime.GOMAXPROCS(cores + spareProcessors)
	shortenTimeSlices()
}
