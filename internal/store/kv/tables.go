package kv

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/store/direct"
)

// CheckTables reads from the disk, past Pebble's cache and the system's, each table that has rows of a space, and checks its
// blocks' checksums. It calls step after each stepBytes, and stops at its error.
func (db *DB) CheckTables(space Space, step func() error) error {
	rows, err := db.NewCursor(space) // it keeps the DB open
	if err != nil {
		return err
	}
	defer rows.Close()
	span := space.span()
	levels, err := db.pebble.SSTables(pebble.WithKeyRangeFilter(span.Start, span.End))
	if err != nil {
		return classify(err)
	}
	for _, tables := range levels {
		for _, table := range tables {
			file, err := db.opts.FS.Open(db.fs.PathJoin(db.fs.PathDir(db.incoming), fmt.Sprint(table.BackingSSTNum, ".sst")))
			if errors.Is(err, fs.ErrNotExist) { // a compaction has replaced it
				continue
			} else if err == nil {
				err = db.checkTable(&steppedFile{File: file, step: step})
			}
			if pebble.IsCorruptionError(err) {
				db.onDamage(classify(err))
			}
			if err != nil {
				return classify(err)
			}
		}
	}
	return nil
}

// checkTable closes the file.
func (db *DB) checkTable(file vfs.File) error {
	direct.Forget(file, 0, 0)
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, db.opts.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}

const stepBytes = 128 << 10

type steppedFile struct {
	vfs.File
	step func() error
	read int
}

func (f *steppedFile) ReadAt(data []byte, offset int64) (int, error) {
	if f.read += len(data); f.read >= stepBytes {
		f.read = 0
		if err := f.step(); err != nil {
			return 0, err
		}
	}
	return f.File.ReadAt(data, offset)
}
