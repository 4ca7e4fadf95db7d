package kv

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2"
)

// A table's Bloom filter is one block, of up to about 2 MB. If the cache cannot keep it, each look-up reads and checks all of
// it, which costs far more than the one block that it might save. So look-ups use only as many filters as fit.
const (
	// filtersFromBytes is the least cache for which tables get filters at all.
	filtersFromBytes = 16 << 20
	filterBitsPerKey = 10
	// leastRowBytes gives a count of rows for a table that Pebble has yet to count.
	leastRowBytes = 10
)

// filterUse says which levels' filters are used.
type filterUse = int32

const (
	noFilters filterUse = iota
	// upperFilters are all but the last level's, which has most of the rows.
	upperFilters
	allFilters
)

// chooseFilters is called whenever the tables have grown.
func (db *DB) chooseFilters() {
	levels, err := db.pebble.SSTables()
	if err != nil {
		return // only reading their properties could fail
	}
	use, room := noFilters, uint64(db.cacheBytes)
	upper := filterBytes(levels[:len(levels)-1]...)
	if upper+filterBytes(levels[len(levels)-1]) <= room/2 { // the last level's save one block at most, and so must leave room for those
		use = allFilters
	} else if upper <= room {
		use = upperFilters
	}
	db.filters.Store(use)
}

func filterBytes(levels ...[]pebble.SSTableInfo) (total uint64) {
	for _, tables := range levels {
		for _, t := range tables {
			total += cmp.Or(t.TableStats.NumEntries, t.Size/leastRowBytes) * filterBitsPerKey / 8
		}
	}
	return total
}
