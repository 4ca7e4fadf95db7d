package kv

import (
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
	iter, err := db.pebble.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return nil, err
	}
	values := make([]string, len(keys))
	var key []byte
	for i := 0; i < len(keys) && iter.Error() == nil; i++ {
		if key = space.appendKey(key[:0], keys[i]); iter.SeekPrefixGE(key) { // a prefix is a whole key
			values[i] = string(iter.Value())
		}
	}
	return values, classify(cmp.Or(iter.Error(), iter.Close()))
}
