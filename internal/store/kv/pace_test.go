package kv

import (
	"errors"
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble writes one layer's blocks in a goroutine of its own while the next is sorted. The race detector judges this.
func TestALayerIsSortedWhileAnotherIsWritten(t *testing.T) {
	const spaces, rows = 8, 5000
	db, err := Open(vfs.NewMem(), "rows", Options{CacheBytes: 1 << 20, Log: slog.New(slog.DiscardHandler), OnDamage: func(error) {}})
	if err != nil {
		t.Fatal(err)
	}
	layer := NewLayer()
	for i := range uint64(rows) {
		scattered := fmt.Sprintf("%016x", i*0x9e3779b97f4a7c15)
		layer.Defer(scattered, scattered)
	}
	batch, err := db.NewBatch()
	if err != nil {
		t.Fatal(err)
	}
	for space := range Space(spaces) {
		err = errors.Join(err, batch.AddLayer(space, layer))
	}
	if err := errors.Join(err, batch.Finish(), batch.Commit(), batch.Close(), db.Close()); err != nil {
		t.Fatal(err)
	}
}
