package column

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// ErrNotLocal says that a segment is not on this disk, or is not yet sealed and followed by another.
var ErrNotLocal = errors.New("no such sealed segment is on this disk")

// ErrUnsynced says that a segment is complete, but cannot be read whole until a Sync.
var ErrUnsynced = errors.New("the segment is not yet synced")

// LocalFrom returns the version below which records are only in the archive, or zero.
func (c *Column) LocalFrom() hlc.Timestamp { return c.catalog().LocalFrom }

// Evicted returns how many segments are only in the archive.
func (c *Column) Evicted() int { return c.catalog().Evicted }

// Entry describes a local segment, even with ErrUnsynced, or returns ErrNotLocal.
func (c *Column) Entry(number int) (e Entry, err error) {
	c.mu.RLock()
	k := catalog{c.extent, c, c.cacheID, c.generation}
	if i := number - k.Listed; i >= 0 && i+1 < len(c.segments) {
		if e = (Entry{number, c.segments[i].Segment, c.segments[i+1].First}); number >= c.synced {
			err = ErrUnsynced
		}
	}
	c.mu.RUnlock()
	if number >= k.Held() && number < k.Listed {
		err = k.each(number, number+1, func(found Entry) { e = found })
	}
	if errors.Is(err, errReplaced) || err == nil && !e.Sealed() {
		err = ErrNotLocal
	}
	return e, err
}

// Read returns a local segment's file, checked, with spare bytes of room after it. It calls step after each chunk.
func (c *Column) Read(e Entry, spare int, step func() error) ([]byte, error) {
	data := make([]byte, 0, int(e.Size)+spare)
	err := c.Send(e.Number, e.Segment, func(chunk []byte) error {
		data = append(data, chunk...)
		return step()
	})
	if errors.Is(err, errReplaced) {
		err = ErrNotLocal
	}
	return data, err
}

// SameRecords returns an error unless other is a sound file, as theirs describes it, with the records of own.
// The bytes may differ, since two builds need not compress alike.
func SameRecords(mine Entry, own []byte, theirs Entry, other []byte) error {
	if mine.Number != theirs.Number || mine.First != theirs.First || mine.Next != theirs.Next || int64(len(other)) != theirs.Size {
		return errors.New("it covers other versions")
	}
	if mine.SameBytes(theirs.Segment) && bytes.Equal(own, other) {
		return nil
	}
	var a, b buffers
	var index []blockRef
	at, otherAt := int64(len(fileHeader)), int64(len(fileHeader))
	for at < mine.IndexAt && otherAt < theirs.IndexAt {
		f, err := parseFrame(own[at:])
		g, otherErr := parseFrame(other[otherAt:])
		if err := errors.Join(err, otherErr); err != nil {
			return err
		}
		raw, err := a.unpack(own[at:][:f.size()], f.first)
		otherRaw, otherErr := b.unpack(other[otherAt:][:g.size()], f.first)
		if err != nil || otherErr != nil || !bytes.Equal(raw, otherRaw) {
			return fmt.Errorf("its block at %v differs", f.first)
		}
		index = append(index, blockRef{f.first, otherAt})
		at, otherAt = at+int64(f.size()), otherAt+int64(g.size())
	}
	if at != mine.IndexAt || otherAt != theirs.IndexAt || !bytes.Equal(other[otherAt:], footer(theirs.First, index)) {
		return errors.New("its length or its index differs")
	}
	return nil
}

// Evict has later States leave out a segment, if that is the first that they have. It is for the appender.
// Reads go on using the file until DropEvicted.
func (c *Column) Evict(e Entry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if x := &c.stated; e.Number == x.Evicted && x.Missing == 0 && e.Number+1 < c.extent.Listed+len(c.segments) {
		x.Evicted, x.EvictedBytes, x.LocalFrom = x.Evicted+1, x.EvictedBytes+e.Size, e.Next
	}
}

// Evicting reports whether Evict has run ahead of DropEvicted.
func (c *Column) Evicting() bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.stated.Evicted > c.extent.Evicted
}

// Near reports whether Get would answer without waiting for the archive.
func (c *Column) Near(version hlc.Timestamp) bool {
	c.mu.RLock()
	if version >= c.extent.LocalFrom {
		c.mu.RUnlock()
		return true
	}
	seg := c.loadedOlder(version)
	c.mu.RUnlock()
	if seg == nil || seg.remote == nil || seg.index.Load() == nil && !seg.remote.Has(seg.IndexAt, seg.Size) {
		return false
	}
	p, err := c.locate(version, func([]byte) {})
	return err == nil && (c.opts.Cache.has(p.id) || seg.remote.Has(p.offset, p.end))
}

// DropEvicted deletes the files that the durable State leaves out. It must not run beside Install.
func (c *Column) DropEvicted(durable State) error {
	k := c.catalog()
	if durable.Generation != k.generation || durable.Evicted <= k.Evicted {
		return nil
	}
	var paths []string
	if err := k.each(k.Evicted, durable.Evicted, func(e Entry) { paths = append(paths, c.pathOf(e.Number, e.Generation)) }); err != nil {
		return err
	}
	var dropped []*segment
	c.mu.Lock()
	c.extent.Evicted, c.extent.EvictedBytes, c.extent.LocalFrom = durable.Evicted, durable.EvictedBytes, durable.LocalFrom
	c.older = slices.DeleteFunc(c.older, func(seg *segment) bool {
		gone := seg.remote == nil && seg.number < durable.Evicted
		if gone {
			dropped = append(dropped, seg)
		}
		return gone
	})
	c.mu.Unlock()
	for _, seg := range dropped {
		seg.retire()
	}
	for _, path := range paths {
		if err := c.fs.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
