package kv

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const writebackBytes = 512 << 10

// Batch is a table that is being written, in order of space and then key. It must be closed.
type Batch struct {
	db     *DB
	path   string
	writer *sstable.Writer // nil once finished
	pacer  *pacer
	key    []byte
	value  []byte
}

// NewBatch starts a batch.
func (db *DB) NewBatch() (*Batch, error) {
	if err := db.enter(); err != nil {
		return nil, err
	}
	path := db.fs.PathJoin(db.incoming, fmt.Sprintf("%d.sst", db.tables.Add(1)))
	file, err := db.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		db.users.Done()
		return nil, err
	}
	pacer := db.newPacer()
	file = vfs.NewSyncingFile(pacedFile{file, pacer}, vfs.SyncingFileOptions{BytesPerSync: writebackBytes})
	opts := db.opts.MakeWriterOptions(0, db.pebble.TableFormat())
	return &Batch{db: db, path: path, pacer: pacer, writer: sstable.NewWriter(objstorageprovider.NewFileWritable(file), opts)}, nil
}

// Hurry has the table written with no rests. Between its bursts it only lets all else that can run go first. It precedes any Set.
func (b *Batch) Hurry() { b.pacer.hurried = true }

// Set adds one key or, given no value, deletes it.
func (b *Batch) Set(space Space, key, value string) error {
	b.key, b.value = space.appendKey(b.key[:0], key), append(b.value[:0], value...)
	if value == "" {
		return b.writer.Delete(b.key)
	}
	return b.writer.Set(b.key, b.value)
}

// AddLayer adds all of a layer, which must no longer change.
func (b *Batch) AddLayer(space Space, layer *Layer) error {
	// A range deletion hides only older tables' keys, so the layer's own keys in it stay.
	for _, span := range layer.dropped {
		if err := b.writer.DeleteRange(space.appendKey(nil, span.from), space.appendKey(nil, span.before)); err != nil {
			return err
		}
	}
	for key, value := range layer.all(b.db.newPacer().pace) {
		if err := b.Set(space, key, value); err != nil {
			return err
		}
	}
	return nil
}

// Finish syncs the table, which is the slow part of a commit. It precedes Commit or Replace.
func (b *Batch) Finish() error {
	writer := b.writer
	b.writer = nil
	return writer.Close()
}

// Commit adds the batch to the DB, atomically and durably.
func (b *Batch) Commit() error {
	b.db.behind.Store(b.db.pebble.Metrics().Levels[0].Sublevels >= behindSublevels)
	defer b.db.chooseFilters()
	return classify(b.db.pebble.Ingest(context.Background(), []string{b.path}))
}

// Replace makes the batch the whole content of a space, atomically and durably.
func (b *Batch) Replace(space Space) error {
	if err := b.db.checkEdges(space.span()); err != nil {
		return err
	}
	defer b.db.chooseFilters()
	_, err := b.db.pebble.IngestAndExcise(context.Background(), []string{b.path}, nil, nil, space.span())
	return classify(err)
}

// checkEdges reads the blocks on each side of a span. To cut the span out of a table, Pebble 2.1 seeks
// the nearest keys there. It takes a failed seek for "none", and drops that whole side of the table.
func (db *DB) checkEdges(span pebble.KeyRange) error {
	iter, err := db.pebble.NewIter(nil)
	if err != nil {
		return err
	}
	iter.SeekLT(span.Start)
	if iter.Error() == nil {
		iter.SeekGE(span.End)
	}
	return classify(iter.Close())
}

// Close releases the batch, and abandons it unless it was committed.
func (b *Batch) Close() error {
	defer b.db.users.Done()
	var err error
	if b.writer != nil {
		err = b.Finish()
	}
	return errors.Join(err, b.db.fs.RemoveAll(b.path))
}
