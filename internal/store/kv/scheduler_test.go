package kv

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// stallingFS holds up compactions until it is released.
type stallingFS struct {
	vfs.FS
	began    func()
	released chan struct{}
}

func (fs stallingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == "pebble-compaction" {
		fs.began()
		<-fs.released
	}
	return fs.FS.Create(name, category)
}

// If Open waited, or the compaction were forgotten, the bubble would deadlock.
func TestOpenLeavesADueCompactionForLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, o := vfs.NewMem(), Options{CacheBytes: 1 << 20, Log: slog.New(slog.DiscardHandler), OnDamage: func(error) {}}
		db, err := Open(disk, "rows", o)
		if err != nil {
			t.Fatal(err)
		}
		db.opts.Experimental.CompactionScheduler.(*scheduler).damaged.Store(true) // as if killed before it had compacted
		for i := range 2 * compactSublevels {
			batch, err := db.NewBatch()
			if err != nil {
				t.Fatal(err)
			}
			if err := errors.Join(batch.Set(0, "a", fmt.Sprint(i)), batch.Set(0, "z", "z"), batch.Finish(), batch.Commit(), batch.Close()); err != nil {
				t.Fatal(err)
			}
		}
		if err := db.Close(); err != nil {
			t.Fatal(err)
		}

		began, released := make(chan struct{}), make(chan struct{})
		if db, err = Open(stallingFS{disk, sync.OnceFunc(func() { close(began) }), released}, "rows", o); err != nil {
			t.Fatal(err)
		}
		<-began
		close(released)
		if err := db.Close(); err != nil {
			t.Fatal(err)
		}
	})
}
