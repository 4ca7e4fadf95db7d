package records

import (
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
)

// A value's size is not known until it has been built, so a read of a few keys can turn out to be a
// job's worth of work. A caller may read large values at 100 MiB a second, in bursts of 8 MiB. Past
// that, all its reads on this node take turns as batches do. Writes of large records have the same rule.
const (
	largeReadBytes = 256 << 10
	timePerMiB     = 10 * time.Millisecond
	burst          = 8 * timePerMiB
)

// readSizes holds, by a hash of the caller, the Unix nanosecond at which its large reads will be paid for.
type readSizes [256]atomic.Int64

func (a *readSizes) of(caller string) *atomic.Int64 {
	return &a[xxhash.Sum64String(caller)%uint64(len(a))]
}

func (a *readSizes) greedy(caller string) bool {
	return a.of(caller).Load() > time.Now().Add(burst).UnixNano()
}

// note charges a read. Two at once may count as one.
func (a *readSizes) note(caller string, bytes int) {
	if bytes >= largeReadBytes {
		paid, now := a.of(caller), time.Now()
		paid.Store(min(max(paid.Load(), now.UnixNano())+int64(timePerMiB)*int64(bytes)>>20, now.Add(4*burst).UnixNano()))
	}
}
