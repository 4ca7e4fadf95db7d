package kv

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// countingFS counts the files that are open for reading.
type countingFS struct {
	vfs.FS
	open atomic.Int64
}

type countedFile struct {
	vfs.File
	open *atomic.Int64
}

func (fs *countingFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, opts...)
	if err != nil {
		return nil, err
	}
	fs.open.Add(1)
	return countedFile{f, &fs.open}, nil
}

func (f countedFile) Close() error {
	f.open.Add(-1)
	return f.File.Close()
}

func TestOpenTablesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tables, most = 300, 100
		fs := &countingFS{FS: vfs.NewMem()}
		db, err := Open(fs, "rows", Options{CacheBytes: 1 << 20, OpenTables: most, Unpaced: true, Log: slog.Default()})
		if err != nil {
			t.Fatal(err)
		}
		defer db.Close()
		for space := range Space(tables) {
			batch, err := db.NewBatch()
			if err != nil {
				t.Fatal(err)
			}
			if err := errors.Join(batch.Set(space, "key", "value"), batch.Finish(), batch.Commit(), batch.Close()); err != nil {
				t.Fatal(err)
			}
			if value, err := db.Get(space, "key"); value != "value" {
				t.Fatal(value, err)
			}
		}
		if synctest.Wait(); fs.open.Load() > most {
			t.Errorf("%d files are open", fs.open.Load())
		}
	})
}
