package kv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/internal/store/direct"
)

// CheckTables reads from the disk, past Pebble's cache and the system's, each table that has rows of a space, and checks its
// blocks' checksums. It calls step after each stepBytes, and stops at its error.
func (db *DB) CheckTables(space Space, step func() error) error {
	var tables []uint64
	err := db.whileOpen(func() (err error) {
		span := space.span()
		tables, err = db.tablesInUse(pebble.WithKeyRangeFilter(span.Start, span.End))
		return err
	})
	for i := 0; i < len(tables) && err == nil; i++ {
		err = db.whileOpen(func() error { return db.checkNumbered(tables[i], step) })
	}
	if errors.Is(err, codec.ErrDamaged) {
		db.onDamage(err)
	}
	return err
}

// whileOpen keeps the DB open during work. That also keeps every table that compactions replace, so work must be short.
func (db *DB) whileOpen(work func() error) error {
	rows, err := db.NewCursor(0)
	if err != nil {
		return err
	}
	defer rows.Close()
	return work()
}

// CheckFiles is CheckTables for all spaces, a part at a time. It goes down from a table's number for about some time, and
// returns where to go on, or zero at the end. Given zero, it begins with the manifest and the newest table.
// It only reports damage: if every replica has some, the open files may be the last chance of a backup.
func (db *DB) CheckFiles(below uint64, limit time.Duration, step func() error) (next uint64, err error) {
	rows, err := db.NewCursor(0) // it keeps the DB open
	if err != nil {
		return 0, err
	}
	defer rows.Close()
	// Pebble may replace the manifest between two looks at its folder.
	if below == 0 && db.checkManifest() != nil {
		if err := db.checkManifest(); err != nil {
			return 0, fmt.Errorf("the list of the files of rows would not serve for a restart: %w", err)
		}
	}
	tables, err := db.tablesInUse()
	began := time.Now()
	for _, table := range tables {
		if below != 0 && table >= below {
			continue
		}
		if err := db.checkNumbered(table, step); err != nil {
			return 0, fmt.Errorf("the file of rows %d: %w", table, err)
		} else if time.Since(began) >= limit {
			return table, nil
		}
	}
	return 0, err
}

// tablesInUse returns the numbers of the tables that are in use, newest first.
func (db *DB) tablesInUse(options ...pebble.SSTablesOption) (numbers []uint64, _ error) {
	levels, err := db.pebble.SSTables(options...)
	for _, table := range slices.Concat(levels...) {
		numbers = append(numbers, uint64(table.BackingSSTNum))
	}
	slices.SortFunc(numbers, func(a, b uint64) int { return cmp.Compare(b, a) })
	return slices.Compact(numbers), classify(err)
}

func (db *DB) dir() string { return db.fs.PathDir(db.incoming) }

func (db *DB) checkNumbered(table uint64, step func() error) error {
	file, err := db.opts.FS.Open(db.fs.PathJoin(db.dir(), fmt.Sprintf("%06d.sst", table)))
	if errors.Is(err, fs.ErrNotExist) { // Pebble deletes a table only after a compaction has replaced it
		if used, err := db.tablesInUse(); err != nil || !slices.Contains(used, table) {
			return err
		}
	} else if err == nil {
		err = db.checkTable(&steppedFile{File: file, step: step})
	}
	return classify(err)
}

// checkManifest requires one that begins soundly and has no bad record. Its last may still be on its way.
func (db *DB) checkManifest() error {
	found, err := pebble.Peek(db.dir(), db.fs)
	if err != nil {
		return err
	} else if !found.Exists {
		return errors.New("no file points to it")
	}
	file, err := db.fs.Open(found.ManifestFilename)
	if err != nil {
		return err
	}
	defer file.Close()
	direct.Forget(file, 0, 0)
	before, err := file.Stat()
	if err != nil {
		return err
	}
	for records, sound := record.NewReader(file, 0), 0; ; sound++ {
		edit, err := records.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, edit)
		}
		if err == nil {
			continue
		}
		if now, _ := file.Stat(); sound > 0 && (errors.Is(err, io.EOF) || now != nil && now.Size() > before.Size()) {
			return nil
		}
		return fmt.Errorf("%s, after %d records: %w", found.ManifestFilename, sound, err)
	}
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
