package kv

import (
	"bytes"
	"cmp"

	"github.com/cockroachdb/pebble/v2"
)

// GetMany is Get for ascending keys, as of one moment. They share an iterator, which costs more to
// make than to move, and neighbours share their blocks.
func (db *DB) GetMany(space Space, keys []string) ([]string, error) {
	if err := db.enter(); err != nil {
		return nil, err
	}
	defer db.users.Done()
	filters, seek := db.filters.Load(), (*pebble.Iterator).SeekPrefixGE // a prefix is a whole key
	if filters == noFilters {
		seek = (*pebble.Iterator).SeekGE
	}
	iter, err := db.pebble.NewIter(&pebble.IterOptions{UseL6Filters: filters == allFilters})
	if err != nil {
		return nil, err
	}
	values := make([]string, len(keys))
	var key []byte
	for i := 0; i < len(keys) && iter.Error() == nil; i++ {
		if key = space.appendKey(key[:0], keys[i]); seek(iter, key) && bytes.Equal(iter.Key(), key) {
			values[i] = string(iter.Value())
		}
	}
	return values, classify(cmp.Or(iter.Error(), iter.Close()))
}
