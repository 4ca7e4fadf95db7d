package store

import (
	"runtime"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// A shorter value than leastLoanBytes is quicker to copy than to lend.
const leastLoanBytes = 1 << 10

// Loans are cached values that a reader holds where they lie, so that they go to its socket with no copy between.
// They hold up nobody, however long they last. The zero value has none.
type Loans struct {
	// PackIn, if it is set, is for the values that nobody has needed whole. Those may then come as Record.Packed.
	PackIn Room
	// ForJob says that a job is reading.
	ForJob  bool
	cache   *valueCache
	entries []*valueEntry
}

// Return ends the loans.
func (l *Loans) Return() {
	for _, e := range l.entries {
		e.giveBack()
	}
	runtime.KeepAlive(l.cache)
	*l = Loans{}
}

// Borrow is Newest for a whole value, which may be lent and not kept. Nobody may change it.
func (b Batch) Borrow(loans *Loans, keep Keep, i int) (Record, error) {
	values := b.group.store.values
	b.fetchEntries(i)
	b.fetchValueUnder(i+1, leastLoanBytes)
	if version, trusted, known := b.head(i); known {
		if record, e, ok := values.borrow(keep, loans.PackIn, b.hashes[i], version, trusted); ok {
			if e != nil {
				if loans.entries == nil {
					loans.cache, loans.entries = values, make([]*valueEntry, 0, len(b.keys)-i)
				}
				loans.entries = append(loans.entries, e)
			}
			return record, nil
		}
	}
	return readRecord(b.group, keep, loans, b.keys[i], hlc.Max)
}

// borrow is get, but lends a long value, and then returns its entry too. With packIn, a value may come packed.
func (c *valueCache) borrow(keep Keep, packIn Room, hash keyHash, version hlc.Timestamp, trusted writerID) (record Record, lent *valueEntry, ok bool) {
	record, ok = c.take(hash, version, trusted, fullLives, packIn != nil, func(e *valueEntry, value []byte) []byte {
		switch {
		case len(value) >= leastLoanBytes:
			e.lend()
			lent = e
			return value
		case e.content == packedValue:
			return append(packIn(len(value)), value...)
		}
		return keep(value)
	})
	return record, lent, ok
}
