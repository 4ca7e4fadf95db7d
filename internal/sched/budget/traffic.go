package budget

import (
	"sync/atomic"
	"time"
)

// Most of an export's cost comes after its turns, and much of it on another node: pages are encoded, sent, decoded
// and merged, in steps of milliseconds that go as people's work does. So on a node that has people or jobs to
// serve, exports and upkeep take time beyond their reserves only while the process is within exportsPart of its cores.
const (
	exportsPart = 0.6
	// quietAfter its last read or batch, a node has nobody to protect.
	quietAfter = time.Second
)

// exportsQuota is nil until FollowQuota.
var exportsQuota atomic.Pointer[quota]

// traffic tells whether a node is serving reads or batches.
type traffic struct {
	fresh atomic.Bool
	last  time.Time // when fresh was last found set; needs the budget's lock
}

// NoteTraffic says that the node is serving a read.
func (b *Budget) NoteTraffic() {
	if !b.traffic.fresh.Load() { // a store each time would pass the cache line between cores
		b.traffic.fresh.Store(true)
	}
}

// quotaWait returns how long a class must wait for time beyond its reserve. It needs the lock.
func (b *Budget) quotaWait(c *class, now time.Time) time.Duration {
	if b.traffic.fresh.Swap(false) {
		b.traffic.last = now
	}
	wait := processQuota.Load().wait()
	if (c == &b.classes[Export] || c == &b.classes[Scrub] || c == &b.classes[Upkeep]) && now.Sub(b.traffic.last) < quietAfter {
		return max(wait, exportsQuota.Load().wait())
	}
	return wait
}
