package store

import (
	"cmp"
	"slices"
	"sync"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// follow takes maxFollowed changes at once, or as many as have maxFollowedBytes of records.
const maxFollowed, maxFollowedBytes = 4096, 2 << 20

// followedRun is some changes in a row, for which follow builds kits. It is their group's history as a reader's source, but has
// their own revisions and change records from one scan. To look each up would unpack its block again, and flush the caches.
type followedRun struct {
	*Group
	versions []hlc.Timestamp
	// orders and records go with versions. An order is zero if a later one of the run has replaced it.
	orders  []kitOrder
	records [][columnCount][]byte
	memory  []byte
}

var followedRuns = sync.Pool{New: func() any { return new(followedRun) }}

func (f *followedRun) release() {
	f.Group = nil
	followedRuns.Put(f)
}

// scan takes the first changes in a range, and returns how far they reach. It notes what they replaced, so it needs the following turn.
func (f *followedRun) scan(span Range) (reached hlc.Timestamp, _ error) {
	clear(f.records)
	f.versions, f.orders, f.records, f.memory = f.versions[:0], f.orders[:0], f.records[:0], f.memory[:0]
	revisions, changes := f.columns[dataColumn].Scan(span.After+1), f.columns[metaColumn].Scan(span.After+1)
	for revisions.Next() && revisions.Version() <= span.UpTo {
		if n := len(f.versions); n == maxFollowed || len(f.memory) >= maxFollowedBytes {
			return f.versions[n-1], nil
		}
		l, err := decodeRevision(revisions.Version(), revisions.Record())
		if err != nil {
			return 0, err
		}
		if !changes.Next() || changes.Version() != l.version {
			return 0, cmp.Or(changes.Err(), dangling(noVersion(l.version)))
		}
		c := kitOrder{l.version, l.prev, l.restores()}
		if i, replaced := f.place(l.prev); replaced {
			c.earlier, c.restores = f.orders[i].earlier, c.restores || f.orders[i].restores
			f.orders[i] = kitOrder{}
		}
		if l.prev != 0 {
			f.live.replaced = append(f.live.replaced, replacement{l.version, l.prev})
		}
		f.versions, f.orders = append(f.versions, l.version), append(f.orders, c)
		f.records = append(f.records, [columnCount][]byte{dataColumn: f.keep(revisions.Record()), metaColumn: f.keep(changes.Record())})
	}
	return span.UpTo, revisions.Err()
}

func (f *followedRun) keep(record []byte) []byte {
	f.memory = append(f.memory, record...)
	return f.memory[len(f.memory)-len(record):]
}

func (f *followedRun) place(version hlc.Timestamp) (i int, found bool) {
	if len(f.versions) == 0 || version < f.versions[0] {
		return 0, false
	}
	return slices.BinarySearch(f.versions, version)
}

// newest returns each key's last change. It may be called once after a scan.
func (f *followedRun) newest() []kitOrder {
	return slices.DeleteFunc(f.orders, func(c kitOrder) bool { return c.version == 0 })
}

func (f *followedRun) record(dst []byte, column int, version hlc.Timestamp) ([]byte, error) {
	if i, found := f.place(version); found && column != copyColumn {
		return append(dst, f.records[i][column]...), nil
	}
	return f.Group.record(dst, column, version)
}
