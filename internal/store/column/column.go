// Package column keeps an append-only sequence of records, addressed by rising versions, in
// segment files of checksummed blocks.
//
// Blocks and segments are cut by raw byte counts alone, so replicas that append the same records
// hold the same files. A column has no recovery of its own: its owner stores a State once a
// later Sync has returned, and Open ignores everything written after that. A read returns
// the bytes that were appended or an error that wraps codec.ErrDamaged.
//
// One goroutine at a time may call Append, State, Install and Close. Reads, Writeback and Sync are
// safe beside them. Append never touches the disk.
package column

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/minio/minlz"

	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

const (
	// MaxSegmentBytes bounds Options.SegmentBytes.
	MaxSegmentBytes = 256 << 20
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
	// Bypass, while it is set and true, has Gather and long scans read past the system's cache.
	Bypass *atomic.Bool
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
	tail       []byte
	tailFirst  hlc.Timestamp

	// Only the appender uses these.
	last          hlc.Timestamp
	rawBytes      int64
	packed, frame []byte

	output output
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

// storeTail adds the tail to the open segment, and seals that with its index once it is full.
// Readers go on finding it as the tail until Append starts the next.
func (c *Column) storeTail() error {
	packing, payload := packedPlain, c.tail
	if c.opts.Compress {
		packed, err := minlz.Encode(c.packed[:cap(c.packed)], c.tail, minlz.LevelFastest)
		if err != nil {
			return err
		}
		c.packed, packing, payload = packed, packedMinLZ, packed
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	seg := c.openSegment()
	if seg == nil {
		seg = c.newSegment(len(c.segments), Segment{First: c.tailFirst, Generation: c.generation})
		seg.extend([]byte(fileHeader))
		c.segments = append(c.segments, seg)
	}
	c.index = append(c.index, blockRef{c.tailFirst, seg.Size})
	c.frame = appendFrame(c.frame[:0], c.tailFirst, packing, payload)
	seg.extend(c.frame)
	if c.rawBytes += int64(len(c.tail)); c.rawBytes >= c.opts.SegmentBytes {
		seg.IndexAt = seg.Size
		seg.extend(appendFrame(nil, seg.First, packedPlain, appendIndex(nil, c.index)))
		c.index, c.rawBytes = make([]blockRef, 0, len(c.index)), 0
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

func (c *Column) newSegment(number int, desc Segment) *segment {
	name := fmt.Sprintf("%s-%06d-%d.seg", c.opts.Name, number, desc.Generation)
	return &segment{Segment: desc, path: c.fs.PathJoin(c.opts.Dir, name), files: c.opts.Files, written: desc.Size}
}

// State returns the column as it is now, which is good to open it with once a later Sync has returned.
func (c *Column) State() State {
	state := State{Generation: c.generation, RawBytes: c.rawBytes, Tail: slices.Clone(c.tail), Segments: make([]Segment, len(c.segments))}
	for i, seg := range c.segments {
		state.Segments[i] = seg.Segment
	}
	return state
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
