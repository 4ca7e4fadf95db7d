package kv

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/store/codec"
)

func TestATableThatIsCutShortWhileOpenIsDamage(t *testing.T) {
	const rows = 5000
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	key := func(i int) string { return fmt.Sprintf("%04d", i) }
	var reported atomic.Bool
	dir := t.TempDir()
	db, err := Open(vfs.Default, dir, Options{CacheBytes: 1 << 20, Log: slog.New(slog.DiscardHandler), OnDamage: func(error) { reported.Store(true) }})
	must(err)
	defer db.Close()
	batch, err := db.NewBatch()
	must(err)
	for i := range rows {
		must(batch.Set(0, key(i), fmt.Sprint(uint64(i+1)*0x9e3779b97f4a7c15)))
	}
	must(errors.Join(batch.Finish(), batch.Commit(), batch.Close()))
	_, err = db.Get(0, key(0))
	must(err)

	tables, err := filepath.Glob(filepath.Join(dir, "*.sst"))
	must(err)
	for _, table := range tables {
		must(os.Truncate(table, 100))
	}
	if _, err := db.Get(0, key(rows/2)); !errors.Is(err, codec.ErrDamaged) || !reported.Load() {
		t.Errorf("got %v, and the damage was reported: %v", err, reported.Load())
	}
}
