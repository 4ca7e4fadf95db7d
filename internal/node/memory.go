package node

import (
	"os"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// largestDefaultCache holds about a million of Harbor's records. Larger caches are for an operator to ask for.
	largestDefaultCache = 4 << 30
	// A busy node's live heap is about typicalHeap: mostly the end of its log, and rows that await a checkpoint.
	typicalHeap                   = 256 << 20
	leastGCPercent, mostGCPercent = 50, 300
)

// memoryBytes returns the memory of this machine or container.
var memoryBytes = memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)

// DefaultCacheBytes returns the cache for each of the nodes that share this machine or container:
// a quarter of its memory in all, as history that is not cached is read through the kernel's cache.
func DefaultCacheBytes(nodes int) (int64, error) {
	memory, err := memoryBytes()
	return int64(min(memory/4/uint64(nodes), largestDefaultCache)), err
}

// HeapLimit returns the most that the heap should take beside a cache, on each of the nodes that share the memory.
func HeapLimit(nodes int, cacheBytes int64) (int64, error) {
	memory, err := memoryBytes()
	own := int64(memory / uint64(nodes))
	return max(own/8*7-cacheBytes, own/4), err
}

// tuneCollector lets garbage grow to about a quarter of the size of the caches, which lie outside the heap.
// It has the collector work harder before the heap and the caches would fill the memory.
func tuneCollector(cacheBytes int64) {
	percent := min(max(100*cacheBytes/4/typicalHeap, leastGCPercent), mostGCPercent)
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(int(percent))
		holdHeapSize(percent)
	}
	if limit, err := HeapLimit(1, cacheBytes); err == nil && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(limit)
	}
	// A busy node never gives back the lower three quarters of its heap. Above them, each new huge page would stop a core for milliseconds.
	useHugePages(min(debug.SetMemoryLimit(-1)/2, typicalHeap*(100+percent)/100*3/4))
}
