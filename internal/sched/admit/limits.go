package admit

import (
	"runtime/debug"
	"sync"
)

// byteLimits are in the data's own bytes. Copies and garbage take several times as much.
type byteLimits struct {
	// shares is for the requests being served.
	shares limit
	// waiting is for messages that have only partly arrived, and replies that are not being read.
	waiting int64
	// spare and queued are the two parts of each Pool.
	spare, queued int64
}

// limitsFor divides a heap. The floors let the largest request and the largest read through.
func limitsFor(heapBytes int64) byteLimits {
	part := func(divisor, leastMiB, mostMiB int64) int64 {
		return min(max(heapBytes/divisor, leastMiB<<20), mostMiB<<20)
	}
	return byteLimits{
		shares:  limit{caller: part(8, 128, 256), node: part(4, 256, 2048)},
		waiting: part(6, 128, 1024),
		spare:   part(12, 32, 256),
		queued:  part(24, 48, 128),
	}
}

// limits follows the process's memory limit, which a node sets before it serves.
var limits = sync.OnceValue(func() byteLimits { return limitsFor(debug.SetMemoryLimit(-1)) })
