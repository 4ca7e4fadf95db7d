package column

import (
	"errors"
	"io/fs"
	"sort"
	"sync"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// closedID is the cacheID of a closed column.
const closedID = 0

var bufferPool = sync.Pool{New: func() any { return new(buffers) }}

// place is where a block lies.
type place struct {
	id          blockID
	next        hlc.Timestamp // the following block's first version, or zero for the tail
	seg         *segment      // nil for the tail
	offset, end int64
}

// locate finds the last block that starts at or below version, or else the first block. If that is
// the tail, it calls inTail with the column locked.
func (c *Column) locate(version hlc.Timestamp, inTail func(raw []byte)) (place, error) {
	p, index, err := c.locateSegment(version, inTail)
	if err != nil || p.seg == nil {
		return p, err
	}
	var block, next blockRef
	var more bool
	if index == nil {
		packed, err := p.seg.sealedIndex()
		if err != nil {
			return p, err
		}
		p.end = p.seg.IndexAt
		block, next, more = packed.find(version)
	} else {
		i := blockAt(index, version)
		if block, more = index[i], i+1 < len(index); more {
			next = index[i+1]
		}
	}
	if p.id.first, p.offset = block.first, block.offset; more {
		p.next, p.end = next.first, next.offset
	}
	return p, nil
}

// locateSegment is the first half of locate. It returns the segment's index if that is the open one.
func (c *Column) locateSegment(version hlc.Timestamp, inTail func(raw []byte)) (_ place, openIndex []blockRef, err error) {
	c.mu.RLock()
	p := place{id: blockID{c.cacheID, c.tailFirst}}
	if c.cacheID == closedID {
		c.mu.RUnlock()
		return p, nil, fs.ErrClosed
	}
	// A segment that has just been started for the tail may have no block yet.
	segments := c.segments
	if n := len(segments); n > 0 && segments[n-1].First == c.tailFirst {
		segments = segments[:n-1]
	}
	if version >= c.tailFirst || len(segments)+c.extent.Listed == 0 {
		inTail(c.tail)
		c.mu.RUnlock()
		return p, nil, nil
	}
	if c.extent.Listed > 0 && version < c.segments[0].First {
		k := catalog{c.extent, c, c.cacheID, c.generation}
		p.seg = c.loadedOlder(version)
		c.mu.RUnlock()
		if p.seg == nil {
			if p.seg, err = c.loadOlder(k, version); err != nil {
				return p, nil, err
			}
		}
		p.next = p.seg.next
		return p, nil, nil
	}
	defer c.mu.RUnlock()
	i := max(sort.Search(len(segments), func(i int) bool { return segments[i].First > version })-1, 0)
	p.seg, p.next, p.end = segments[i], c.tailFirst, segments[i].Size
	if i+1 < len(segments) {
		p.next = segments[i+1].First
	}
	if p.seg.Sealed() {
		return p, nil, nil
	}
	return p, c.index, nil
}

// load reads a stored block, unless it is given its frame. The result lies in that, or in b.
func (c *Column) load(p place, frame []byte, b *buffers) ([]byte, error) {
	if frame == nil {
		b.stored = resize(b.stored, int(p.end-p.offset))
		if err := p.seg.readAt(b.stored, p.offset); err != nil {
			return nil, err
		}
		frame = b.stored
	}
	raw, err := b.unpack(frame, p.id.first)
	if err != nil {
		return nil, p.seg.damage(err)
	}
	return raw, nil
}

// Get appends the record for version to dst, through the cache.
func (c *Column) Get(dst []byte, version hlc.Timestamp) (_ []byte, found bool, err error) {
	for {
		out, found, err := c.get(dst, version)
		if !errors.Is(err, errReplaced) {
			return out, found, err
		}
	}
}

func (c *Column) get(dst []byte, version hlc.Timestamp) (_ []byte, found bool, err error) {
	p, err := c.locate(version, func(raw []byte) { dst, found = appendRecord(dst, raw, version, &bookmark{}) })
	if err != nil || p.seg == nil {
		return dst, found, err
	}
	dst, found, cached := c.opts.Cache.get(dst, p.id, version)
	if cached {
		return dst, found, nil
	}
	b := bufferPool.Get().(*buffers)
	defer bufferPool.Put(b)
	raw, err := c.load(p, nil, b)
	if err != nil {
		return dst, false, err
	}
	c.opts.Cache.put(p.id, raw)
	dst, found = appendRecord(dst, raw, version, &bookmark{})
	return dst, found, nil
}

// BlockOf returns the first version of the block in which a scan from version would begin, or zero
// if the column is empty.
func (c *Column) BlockOf(version hlc.Timestamp) (hlc.Timestamp, error) {
	for {
		// An audit from the beginning of time need not read the first segment's index, which may be in the archive.
		p, _, err := c.locateSegment(version, func([]byte) {})
		if err == nil && p.seg != nil && version <= p.seg.First {
			return p.seg.First, nil
		}
		p, err = c.locate(version, func([]byte) {})
		if !errors.Is(err, errReplaced) {
			return p.id.first, err
		}
	}
}

// Cursor reads records in order, a block at a time, and bypasses the cache. It holds no lock or
// file, so it needs no closing.
type Cursor struct {
	column  *Column
	buffers buffers
	ahead   readahead
	records records
	from    hlc.Timestamp
	next    hlc.Timestamp // where to look once records runs out, or zero at the end
	block   hlc.Timestamp
	err     error
}

// Scan returns a cursor placed before the first record at or above from.
func (c *Column) Scan(from hlc.Timestamp) *Cursor {
	cur := &Cursor{column: c}
	cur.Seek(from)
	return cur
}

// Seek places the cursor before the first record at or above from.
func (cur *Cursor) Seek(from hlc.Timestamp) {
	cur.from, cur.next, cur.records = from, max(from, 1), records{}
}

// Next moves to the next record. It returns false at the end, and on an error.
func (cur *Cursor) Next() bool {
	for !cur.NextInBlock() {
		if !cur.NextBlock() {
			return false
		}
	}
	return true
}

// NextInBlock is Next, but stops at the end of the block.
func (cur *Cursor) NextInBlock() bool {
	for cur.records.next() {
		if cur.records.version >= cur.from {
			return true
		}
	}
	return false
}

// NextBlock loads the next block, and stands before its first record.
func (cur *Cursor) NextBlock() bool {
	for cur.next != 0 && cur.err == nil {
		var raw []byte
		p, err := cur.column.locate(cur.next, func(tail []byte) {
			cur.buffers.raw = append(cur.buffers.raw[:0], tail...)
			raw = cur.buffers.raw
		})
		if err == nil && p.seg != nil {
			raw, err = cur.column.load(p, cur.ahead.before(p, cur.column.bypassing()), &cur.buffers)
		}
		if errors.Is(err, errReplaced) {
			continue
		}
		// A replaced column may be cut at other places, so nothing below cur.next may repeat.
		cur.from = max(cur.from, cur.next)
		cur.records, cur.block, cur.next, cur.err = recordsOf(raw), p.id.first, p.next, err
		return err == nil
	}
	return false
}

// Version returns the current record's version.
func (cur *Cursor) Version() hlc.Timestamp { return cur.records.version }

// Record returns the current record, which is valid until the cursor moves.
func (cur *Cursor) Record() []byte { return cur.records.record }

// Block returns the first version of the current block.
func (cur *Cursor) Block() hlc.Timestamp { return cur.block }

// Following returns the first version of the block after the current one, or zero if there is none.
func (cur *Cursor) Following() hlc.Timestamp { return cur.next }

// Err returns the error that stopped the cursor, if any.
func (cur *Cursor) Err() error { return cur.err }
