// Package kv is the node's ordered key-value space: one Pebble with no log of its own, which is
// written only by ingesting whole tables, and in-memory layers for what is not in it yet.
//
// Each key belongs to a space. A commit is atomic and durable over all spaces. Corruption is
// reported as codec.ErrDamaged.
package kv

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/store/codec"
)

// Space is a range of keys that can be replaced as a whole.
type Space uint32

const spaceBytes = 4

func (s Space) appendKey(dst []byte, key string) []byte {
	return append(binary.BigEndian.AppendUint32(dst, uint32(s)), key...)
}

func (s Space) span() pebble.KeyRange {
	return pebble.KeyRange{Start: s.appendKey(nil, ""), End: (s + 1).appendKey(nil, "")}
}

// Options configure a DB.
type Options struct {
	CacheBytes int64
	// OpenTables bounds the tables that stay open, though not below 64. The default is 1,000.
	OpenTables int
	Unpaced    bool
	// Rest, if set, replaces time.Sleep between the bursts in which tables are written. It may return early.
	Rest func(time.Duration)
	Log  *slog.Logger
	// OnDamage is called when Pebble finds corruption, perhaps in the background. It must not block.
	OnDamage func(error)
}

// DB is the durable part of the key-value space.
type DB struct {
	fs       vfs.FS
	incoming string // the directory of tables that are being written
	opts     *pebble.Options
	pebble   *pebble.DB
	onDamage func(error)
	tables   atomic.Uint64
	behind   atomic.Bool
	rest     func(time.Duration)
	unpaced  atomic.Bool
	hurried  atomic.Int32

	cacheBytes int64
	filters    atomic.Int32 // a filterUse

	// Pebble panics when it is used during or after Close, so Close waits for its users.
	mu     sync.RWMutex
	closed bool
	users  sync.WaitGroup
}

// compactSublevels is how many commits gather in level 0. Each spans all the heads, so a compaction
// rewrites most of the DB, however few it merges.
const compactSublevels = 6

// Open opens or creates the DB in dir.
func Open(fs vfs.FS, dir string, o Options) (*DB, error) {
	compactions := newScheduler()
	opts := &pebble.Options{
		FS:                 fs,
		DisableWAL:         true,
		FormatMajorVersion: pebble.FormatColumnarBlocks,
		CacheSize:          o.CacheBytes,
		MemTableSize:       256 << 10, // it stays empty
		MaxOpenFiles:       cmp.Or(o.OpenTables, 1000),
		// Pebble counts each sublevel twice against this.
		L0CompactionThreshold: 2 * compactSublevels,
		Logger:                logger{o.Log},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				o.Log.Error("pebble: background error", "error", err)
				compactions.pace()
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				compactions.damaged.Store(true)
				o.OnDamage(codec.Damaged("%w", info.Details))
			},
		},
	}
	if o.CacheBytes >= filtersFromBytes {
		opts.Levels[0].FilterPolicy = bloom.FilterPolicy(filterBitsPerKey)
	}
	opts.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.MinLZCompression }
	// Reads must not start compactions: the heads that they want are about to be rewritten anyway.
	opts.Experimental.ReadSamplingMultiplier = -1
	opts.Experimental.CompactionScheduler = compactions
	opts.EnsureDefaults()

	db := &DB{fs: fs, incoming: fs.PathJoin(dir, "incoming"), opts: opts, onDamage: o.OnDamage, cacheBytes: o.CacheBytes}
	db.unpaced.Store(o.Unpaced)
	if db.rest = o.Rest; o.Rest == nil {
		db.rest = time.Sleep
	}
	opts.FS = pacedFS{manifestFS{tablesFS{opts.FS}}, db}
	err := removeOptionsFiles(fs, dir)
	if err != nil {
		return nil, err
	}
	if db.pebble, err = pebble.Open(dir, opts); err != nil {
		// Pebble does not mark a lost marker file or a table of the wrong size as corruption.
		if errors.Is(err, pebble.ErrDBNotPristine) || strings.Contains(err.Error(), "object size mismatch") {
			return nil, codec.Damaged("%w", err)
		}
		return nil, classify(err)
	}
	db.chooseFilters()
	compactions.start()
	if err := errors.Join(fs.RemoveAll(db.incoming), fs.MkdirAll(db.incoming, 0o700)); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return db, nil
}

// removeOptionsFiles deletes Pebble's note of its last options. It has no checksum and is written
// anew at each start, and since the options are fixed, all it can do is fail Open when it is damaged.
func removeOptionsFiles(fs vfs.FS, dir string) error {
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	names, err := fs.List(dir)
	for _, name := range names {
		if strings.HasPrefix(name, "OPTIONS-") {
			err = errors.Join(err, fs.Remove(fs.PathJoin(dir, name)))
		}
	}
	return err
}

// classify makes Pebble's reports of bad or missing files wrap codec.ErrDamaged.
func classify(err error) error {
	if pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) {
		return codec.Damaged("%w", err)
	}
	return err
}

// enter admits a user, who must call db.users.Done.
func (db *DB) enter() error {
	db.mu.RLock()
	defer db.mu.RUnlock()
	if db.closed {
		return fs.ErrClosed
	}
	db.users.Add(1)
	return nil
}

// Close waits for open cursors, and closes the DB.
func (db *DB) Close() error {
	db.mu.Lock()
	db.closed = true
	db.mu.Unlock()
	db.unpaced.Store(true) // Pebble waits for a compaction that is running
	db.users.Wait()
	return db.pebble.Close()
}

// Get returns a key's value, or "" if it has none.
func (db *DB) Get(space Space, key string) (string, error) {
	if db.filters.Load() == noFilters { // Pebble's Get always uses the upper ones
		values, err := db.GetMany(space, []string{key})
		if err != nil {
			return "", err
		}
		return values[0], nil
	}
	if err := db.enter(); err != nil {
		return "", err
	}
	defer db.users.Done()
	value, closer, err := db.pebble.Get(space.appendKey(make([]byte, 0, spaceBytes+len(key)), key))
	if errors.Is(err, pebble.ErrNotFound) {
		return "", nil
	} else if err != nil {
		return "", classify(err)
	}
	found := string(value)
	return found, closer.Close()
}

// LastKey returns the highest key from one up to another, or "".
func (db *DB) LastKey(space Space, from, before string) (key string, _ error) {
	if err := db.enter(); err != nil {
		return "", err
	}
	defer db.users.Done()
	iter, err := db.pebble.NewIter(&pebble.IterOptions{LowerBound: space.appendKey(nil, from), UpperBound: space.appendKey(nil, before)})
	if err != nil {
		return "", err
	}
	if iter.Last() {
		key = string(iter.Key()[spaceBytes:])
	}
	return key, classify(iter.Close())
}

// Clear deletes a whole space, atomically and durably.
func (db *DB) Clear(space Space) error {
	if err := db.enter(); err != nil {
		return err
	}
	defer db.users.Done()
	if err := db.checkEdges(space.span()); err != nil {
		return err
	}
	return classify(db.pebble.Excise(context.Background(), space.span()))
}

// StoredBytes returns the size of the live tables.
func (db *DB) StoredBytes() int64 {
	if db.enter() != nil {
		return 0
	}
	defer db.users.Done()
	return db.pebble.Metrics().Total().TablesSize
}

// SpaceBytes returns about how much of StoredBytes is one space's. It may read the disk.
func (db *DB) SpaceBytes(space Space) (int64, error) {
	if err := db.enter(); err != nil {
		return 0, err
	}
	defer db.users.Done()
	size, err := db.pebble.EstimateDiskUsage(space.span().Start, space.span().End)
	return int64(size), classify(err)
}

// logger passes Pebble's errors on, and drops its narration.
type logger struct{ log *slog.Logger }

func (logger) Infof(string, ...any) {}

func (l logger) Errorf(format string, args ...any) {
	l.log.LogAttrs(context.Background(), slog.LevelError, "pebble: "+fmt.Sprintf(format, args...))
}

// Fatalf must not return. Pebble calls it when it cannot write or sync its manifest, which stops the node as any failed write does.
func (logger) Fatalf(format string, args ...any) {
	fmt.Fprintf(os.Stderr, "recant: writing the rows: "+format+"\n", args...)
	os.Exit(1)
}
