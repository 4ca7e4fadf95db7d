package budget

import "time"

// quietAfter its last read or write, a node has nobody to protect.
const quietAfter = time.Second

// traffic tells whether a node is serving reads or writes. Background work alone makes threads wait
// for a core: slices that return from the disk queue behind each other, and behind the encoding of
// their own pages. Without this, an export would hold itself at its floor on an idle node.
type traffic struct {
	count   func() uint64
	last    uint64
	changed time.Time
}

// Protect names a count that rises with the node's reads and writes. While it stands still, the spare
// time does not shrink. It is called under the budget's lock, so it must not wait.
func (b *Budget) Protect(count func() uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.traffic.count = count
}

func (t *traffic) recent(now time.Time) bool {
	if t.count == nil {
		return true
	}
	if count := t.count(); count != t.last {
		t.last, t.changed = count, now
	}
	return now.Sub(t.changed) < quietAfter
}
