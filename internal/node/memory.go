package node

import (
	"github.com/KimMachineGun/automemlimit/memlimit"
)

// largestDefaultCache holds about a million of Harbor's records. Larger caches are for an operator to ask for.
const largestDefaultCache = 4 << 30

// DefaultCacheBytes returns the cache for each of the nodes that share this machine or container:
// a quarter of its memory in all, as history that is not cached is read through the kernel's cache.
func DefaultCacheBytes(nodes int) (int64, error) {
	memory, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	return int64(min(memory/4/uint64(nodes), largestDefaultCache)), err
}
