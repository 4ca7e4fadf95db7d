package column

import (
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	chunkBytes     = 256 << 10
	writebackBytes = 1 << 20
)

// Intact returns the sealed segments in which no damage has been found.
func (c *Column) Intact() []Segment {
	c.mu.RLock()
	defer c.mu.RUnlock()
	var intact []Segment
	for _, seg := range c.segments {
		if seg.Sealed() && !seg.damaged.Load() {
			intact = append(intact, seg.Segment)
		}
	}
	return intact
}

// Damaged reports whether damage has been found in any segment.
func (c *Column) Damaged() bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return slices.ContainsFunc(c.segments, func(seg *segment) bool { return seg.damaged.Load() })
}

// segmentAt returns the numbered segment and its description now, or nil.
func (c *Column) segmentAt(number int) (*segment, Segment) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if number >= len(c.segments) {
		return nil, Segment{}
	}
	return c.segments[number], c.segments[number].Segment
}

// Send passes the bytes of a segment from a synced State to emit, in chunks. It checks them against
// desc.Sum only at the end, so the chunks count for nothing unless it returns nil.
func (c *Column) Send(number int, desc Segment, emit func(chunk []byte) error) error {
	seg, now := c.segmentAt(number)
	if seg == nil || now.Generation != desc.Generation {
		return errReplaced
	}
	var sum uint32
	buf := make([]byte, min(chunkBytes, desc.Size))
	for offset := int64(0); offset < desc.Size; offset += chunkBytes {
		chunk := buf[:min(chunkBytes, desc.Size-offset)]
		if !c.bypassing() || !seg.readPast(chunk, offset) {
			if err := seg.readAt(chunk, offset); err != nil {
				return err
			}
		}
		sum = crc32.Update(sum, crc32.IEEETable, chunk)
		if err := emit(chunk); err != nil {
			return err
		}
	}
	if sum != desc.Sum {
		return seg.damage(errors.New("bad file checksum"))
	}
	return nil
}

// Receive durably writes the file for a segment of a State that is yet to be installed. Its
// generation must be above the column's. The caller syncs the directory.
func (c *Column) Receive(number int, desc Segment, next func() (chunk []byte, err error)) (err error) {
	file, err := c.fs.Create(c.newSegment(number, desc).path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackBytes})
	defer func() { err = errors.Join(err, file.Close()) }()
	var size int64
	var sum uint32
	for size < desc.Size {
		chunk, err := next()
		if err != nil {
			return err
		}
		size, sum = size+int64(len(chunk)), crc32.Update(sum, crc32.IEEETable, chunk)
		if _, err := file.Write(chunk); err != nil {
			return err
		}
	}
	if size != desc.Size || sum != desc.Sum {
		return fmt.Errorf("segment %d of %s arrived with the wrong size or checksum", number, c.opts.Name)
	}
	return file.Sync()
}

// Generation returns the generation that new segments get.
func (c *Column) Generation() uint64 {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.generation
}

// Check reads a segment from a synced State, and calls step after each chunk. It opens the file
// afresh, so it also notices one that was deleted while it was open.
func (c *Column) Check(number int, desc Segment, step func() error) error {
	if seg, _ := c.segmentAt(number); seg != nil {
		seg.release()
	}
	err := c.Send(number, desc, func([]byte) error { return step() })
	if errors.Is(err, errReplaced) {
		return nil // its replacement was checked as it arrived
	}
	return err
}
