package kv

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestLookUpsUseOnlyTheFiltersThatFitTheCache(t *testing.T) {
	const rows = 8000 // whose filters take 10,000 bytes
	db, err := Open(vfs.NewMem(), "rows", Options{CacheBytes: filtersFromBytes, Unpaced: true, Log: slog.New(slog.DiscardHandler), OnDamage: func(error) {}})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	// The first commit lands in the last level, and the second, a tenth as large, above it.
	for _, every := range []int{2, 20} {
		batch, err := db.NewBatch()
		for i := 0; i < 2*rows && err == nil; i += every {
			err = batch.Set(1, fmt.Sprintf("%05d", i), fmt.Sprint(every))
		}
		if err := errors.Join(err, batch.Finish(), batch.Commit(), batch.Close()); err != nil {
			t.Fatal(err)
		}
	}
	keys, want := []string{"0000", "00002", "00003", "00020", "99999"}, []string{"", "2", "", "20", ""}
	for cache, consulted := range map[int64]int64{100_000: 2, 5000: 1, 100: 0} {
		db.cacheBytes = cache
		db.chooseFilters()
		if got, err := db.GetMany(1, keys); err != nil || !slices.Equal(got, want) {
			t.Errorf("with a cache of %d, GetMany gave %q, %v", cache, got, err)
		}
		for i, key := range keys {
			if got, err := db.Get(1, key); err != nil || got != want[i] {
				t.Errorf("with a cache of %d, Get(%s) gave %q, %v", cache, key, got, err)
			}
		}
		before := db.pebble.Metrics().Filter
		_, err := db.GetMany(1, []string{"00005"})
		if after := db.pebble.Metrics().Filter; err != nil || after.Hits+after.Misses-before.Hits-before.Misses != consulted {
			t.Errorf("with a cache of %d, a look-up went from %+v to %+v, with the error %v; want %d more", cache, before, after, err, consulted)
		}
	}
}
