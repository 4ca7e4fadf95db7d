package drill

import (
	"fmt"
	"runtime/debug"

	"github.com/harbor-mutual/recant/internal/node"
)

// ballastBytes of memory are never touched. The values read make about 8 KB of garbage a change, so
// they put the collector's cycles some four seconds apart: too rare to reach the staff's p99.
func (o *Options) ballastBytes() int64 { return min(int64(o.harborRate())<<15, 4<<30) }

// limitHeap has the collector work harder before the memory is full. Go would let garbage grow as large as
// the log, and a long drill would be killed in its check. A lower limit, such as GOMEMLIMIT's, stays.
func limitHeap(untouchedBytes int64) (restore func(), _ error) {
	limit, err := node.HeapLimit(1, 0)
	if err != nil {
		return nil, fmt.Errorf("finding how much memory there is: %w", err)
	}
	before := debug.SetMemoryLimit(-1)
	debug.SetMemoryLimit(min(before, limit+untouchedBytes))
	return func() { debug.SetMemoryLimit(before) }, nil
}
