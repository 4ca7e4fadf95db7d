// Package column keeps an append-only sequence of records, addressed by rising versions, in
// segment files of checksummed blocks.
//
// Blocks and segments are cut by raw byte counts alone, so replicas that append the same records
// hold the same files. A column has no recovery of its own: its owner stores a State once the
// Snapshot that gave it is synced, and Open ignores everything written after that. A read returns
// the bytes that were appended or an error that wraps codec.ErrDamaged.
//
// One goroutine at a time may call Append, Snapshot, Install and Close. Reads are safe beside them.
package column

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/minio/minlz"

	"github.com/harbor-mutual/recant/internal/durable"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

const (
	// MaxSegmentBytes bounds Options.SegmentBytes.
	MaxSegmentBytes = 256 << 20
	// writeBytes is how much is gathered for one write to the file.
	writeBytes = 64 << 10
	// maxRecordOverhead is the most that a block adds to a record: a version and a length.
	maxRecordOverhead = binary.MaxVarintLen64 + binary.MaxVarintLen32
)

// Options configure a column.
type Options struct {
	// Dir exists already. Name starts the names of the column's files in it.
	Dir, Name string
	// BlockBytes bounds a raw block, unless it holds a single record.
	BlockBytes int
	// SegmentBytes is the count of raw bytes at which a segment is sealed.
	SegmentBytes int64
	Compress     bool
	Cache        *Cache
	Files        *Files
	// Arrivals, if set, returns received segments by number. Those of the next generation are not strays.
	Arrivals func() map[int]Segment
}

// Column is one sequence of records.
type Column struct {
	opts Options
	fs   vfs.FS

	// The appender changes these under mu, and may read them without it.
	mu         sync.RWMutex
	cacheID    uint64
	generation uint64
	segments   []*segment
	index      []blockRef // of the open segment
	unwritten  []byte     // the end of the open segment, which is not yet in its file
	tail       []byte
	tailFirst  hlc.Timestamp
	syncFile   vfs.File // a second handle on the open segment: one handle may not write and sync at once

	// Only the appender uses these.
	last      hlc.Timestamp
	rawBytes  int64
	writeFile vfs.File
	unsynced  []vfs.File // segments sealed since the last Snapshot
	newFiles  bool
	packed    []byte
}

var cacheIDs atomic.Uint64

// Append adds a record, whose version must be above all earlier ones, and returns the first
// version of the block that holds it. After an error the column must not be appended to.
func (c *Column) Append(version hlc.Timestamp, record []byte) (block hlc.Timestamp, err error) {
	if version <= c.last {
		return 0, fmt.Errorf("version %v is not above %v in %s", version, c.last, c.opts.Name)
	}
	full := len(c.tail) > 0 && len(c.tail)+len(record)+maxRecordOverhead > c.opts.BlockBytes
	if full {
		if err := c.storeTail(); err != nil {
			return 0, err
		}
	}
	c.mu.Lock()
	if full || len(c.tail) == 0 {
		c.tail, c.tailFirst, c.last = c.tail[:0], version, 0
	}
	c.tail = codec.AppendBytes(binary.AppendUvarint(c.tail, uint64(version-c.last)), record)
	c.mu.Unlock()
	c.last = version
	return c.tailFirst, nil
}

// storeTail adds the tail to the open segment. Readers go on finding it as the tail until Append
// starts the next.
func (c *Column) storeTail() error {
	packing, payload := packedPlain, c.tail
	if c.opts.Compress {
		packed, err := minlz.Encode(c.packed[:cap(c.packed)], c.tail, minlz.LevelFastest)
		if err != nil {
			return err
		}
		c.packed, packing, payload = packed, packedMinLZ, packed
	}
	if c.writeFile == nil {
		if err := c.startSegment(); err != nil {
			return err
		}
	}
	c.mu.Lock()
	c.index = append(c.index, blockRef{c.tailFirst, c.openSegment().Size})
	c.extend(appendFrame(c.unwritten, c.tailFirst, packing, payload))
	c.mu.Unlock()

	if c.rawBytes += int64(len(c.tail)); c.rawBytes >= c.opts.SegmentBytes {
		return c.seal()
	}
	if len(c.unwritten) >= writeBytes {
		return c.write()
	}
	return nil
}

// openSegment returns the segment that is being appended to, or nil.
func (c *Column) openSegment() *segment {
	if n := len(c.segments); n > 0 && !c.segments[n-1].Sealed() {
		return c.segments[n-1]
	}
	return nil
}

// extend takes a longer c.unwritten, and counts what was added.
func (c *Column) extend(unwritten []byte) {
	seg, added := c.openSegment(), unwritten[len(c.unwritten):]
	seg.Size += int64(len(added))
	seg.Sum = crc32.Update(seg.Sum, crc32.IEEETable, added)
	c.unwritten = unwritten
}

func (c *Column) startSegment() error {
	seg := c.newSegment(len(c.segments), Segment{First: c.tailFirst, Generation: c.generation})
	if err := c.openForAppend(seg); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.segments = append(c.segments, seg)
	c.extend(append(c.unwritten, fileHeader...))
	return nil
}

func (c *Column) newSegment(number int, desc Segment) *segment {
	name := fmt.Sprintf("%s-%06d-%d.seg", c.opts.Name, number, desc.Generation)
	return &segment{Segment: desc, path: c.fs.PathJoin(c.opts.Dir, name), files: c.opts.Files}
}

func (c *Column) openForAppend(seg *segment) error {
	writeFile, err := c.fs.OpenReadWrite(seg.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	syncFile, err := c.fs.OpenReadWrite(seg.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return errors.Join(err, writeFile.Close())
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.writeFile, c.syncFile, c.newFiles = writeFile, syncFile, true
	return nil
}

func (c *Column) write() error {
	if len(c.unwritten) == 0 {
		return nil
	}
	if _, err := c.writeFile.WriteAt(c.unwritten, c.openSegment().Size-int64(len(c.unwritten))); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unwritten = c.unwritten[:0]
	return nil
}

// seal ends the open segment with its index. The next Snapshot syncs it.
func (c *Column) seal() error {
	if err := c.write(); err != nil {
		return err
	}
	seg := c.openSegment()
	footer := appendFrame(nil, seg.First, packedPlain, appendIndex(nil, c.index))
	if _, err := c.writeFile.WriteAt(footer, seg.Size); err != nil {
		return err
	}
	writeFile := c.writeFile
	c.unsynced = append(c.unsynced, c.syncFile)

	c.mu.Lock()
	indexAt := seg.Size
	c.extend(footer)
	seg.IndexAt = indexAt
	c.index, c.unwritten, c.rawBytes, c.writeFile, c.syncFile = nil, nil, 0, nil, nil
	c.mu.Unlock()
	return writeFile.Close()
}

// Snapshot is the column at one moment.
type Snapshot struct {
	// State is good to open the column with once Sync has returned.
	State State

	column   *Column
	open     vfs.File
	sealed   []vfs.File
	newFiles bool
}

// Snapshot captures the column without waiting for the disk. The caller must call Sync on the
// result before it calls Snapshot, Writeback, Install or Close.
func (c *Column) Snapshot() (*Snapshot, error) {
	if err := c.write(); err != nil {
		return nil, err
	}
	s := &Snapshot{
		State:  State{Generation: c.generation, RawBytes: c.rawBytes, Tail: slices.Clone(c.tail)},
		column: c, open: c.syncFile, sealed: c.unsynced, newFiles: c.newFiles,
	}
	for _, seg := range c.segments {
		s.State.Segments = append(s.State.Segments, seg.Segment)
	}
	c.unsynced, c.newFiles = nil, false
	return s, nil
}

// Sync makes the snapshot's files durable. Appends may go on meanwhile.
func (s *Snapshot) Sync() error {
	var err error
	for _, file := range s.sealed {
		err = errors.Join(err, file.SyncData(), file.Close())
	}
	if s.open != nil {
		err = errors.Join(err, s.open.SyncData())
	}
	if s.newFiles {
		err = errors.Join(err, durable.SyncDir(s.column.fs, s.column.opts.Dir))
	}
	return err
}

// Writeback asks the system to start writing the open segment out, so that the next Sync has little
// to do. It may run beside Append, but not beside Sync, Install or Close.
func (c *Column) Writeback() error {
	c.mu.RLock()
	file, size := c.syncFile, int64(0)
	if seg := c.openSegment(); seg != nil {
		size = seg.Size - int64(len(c.unwritten))
	}
	c.mu.RUnlock()
	if file == nil || size == 0 {
		return nil
	}
	_, err := file.SyncTo(size)
	return err
}

// StoredBytes returns the size of the segments and the tail.
func (c *Column) StoredBytes() int64 {
	c.mu.RLock()
	defer c.mu.RUnlock()
	total := int64(len(c.tail))
	for _, seg := range c.segments {
		total += seg.Size
	}
	return total
}
