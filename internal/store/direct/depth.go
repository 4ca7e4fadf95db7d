package direct

import (
	"context"
	"runtime"

	"golang.org/x/sync/semaphore"
)

// A disk serves its queue in order, so a person's read and the log's sync wait for all the reads that batches
// have asked for. Those wait here instead, where they can be passed. journal/storage-large.md has the figures.
const (
	// depthPerCore reads in flight give a core about as many values as it can use, even from a disk that takes a millisecond.
	depthPerCore, leastDepth = 12, 24
	// A read counts once more for each weightBytes, which take the disk about as long as another read.
	weightBytes = 32 << 10
	// fewReads or fewer never wait, as their caller may hold a lock.
	fewReads = 2
)

var (
	depth = int64(max(depthPerCore*runtime.NumCPU(), leastDepth))
	// A batch asks for waveDepth at a time, so that the disk has another's while it takes in its own. Each
	// request to the system costs as much as several reads, and a person's read may wait behind one.
	waveDepth = min(depth/2, leastDepth)
	inFlight  = semaphore.NewWeighted(depth)
)

// readInTurns is readDirectly, within the bound on all reads in flight. So many as are exempt pass it.
func readInTurns(ranges []Range, exempt int, visit Visitor) (rest []int) {
	if len(ranges) <= exempt {
		return readDirectly(ranges, visit)
	}
	for from, to := 0, 0; from < len(ranges); from = to {
		var weight int64
		for ; to < len(ranges) && weight < waveDepth; to++ {
			if r := ranges[to]; r.Direct != nil {
				weight += 1 + (r.End-r.Offset)/weightBytes
			}
		}
		if weight = min(weight, waveDepth); weight > 0 {
			_ = inFlight.Acquire(context.Background(), weight) // only its context could fail it
		}
		landed := func() { // the disk may have the next wave while this one is taken in
			if weight > 0 {
				inFlight.Release(weight)
				weight = 0
			}
		}
		for _, i := range readDirectly(ranges[from:to], func(i int, data []byte) { landed(); visit(from+i, data) }) {
			rest = append(rest, from+i)
		}
		landed()
	}
	return rest
}
