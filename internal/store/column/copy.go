package column

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/direct"
)

const (
	chunkBytes     = 256 << 10
	writebackBytes = 1 << 20
)

// Intact returns the local sealed segments in which no damage has been found.
func (c *Column) Intact() []Segment {
	c.mu.RLock()
	k, recent, damaged := catalog{c.extent, c, c.cacheID, c.generation}, describe(c.segments), map[int]bool{}
	for _, seg := range slices.Concat(c.older, c.segments) {
		damaged[seg.number] = seg.damaged.Load()
	}
	c.mu.RUnlock()
	var intact []Segment
	add := func(number int, desc Segment) {
		if desc.Sealed() && !damaged[number] {
			intact = append(intact, desc)
		}
	}
	_ = k.each(k.Held(), k.Listed, func(e Entry) { add(e.Number, e.Segment) }) // what it cannot read is copied again
	for i, desc := range recent {
		add(k.Listed+i, desc)
	}
	return intact
}

// Recent returns the segments that are not in the catalog.
func (c *Column) Recent() []Segment {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return describe(c.segments)
}

// CarryCatalog durably copies the catalog for the next generation, whose Fold then adds to it. The caller syncs the directory.
func (c *Column) CarryCatalog() error {
	k := c.catalog()
	if k.Listed == k.Held() {
		return nil
	}
	return k.use(func(vfs.File) error { // which takes a missing one for damage
		return copyWhole(c.fs, c.catalogPath(k.generation), c.catalogPath(k.generation+1))
	})
}

// Damaged reports whether damage has been found in any segment, or in the catalog.
func (c *Column) Damaged() bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	damaged := func(seg *segment) bool { return seg.damaged.Load() }
	return c.catalogDamaged || slices.ContainsFunc(c.segments, damaged) || slices.ContainsFunc(c.older, damaged)
}

// segmentAt returns the numbered segment and its description now, or nil if it is not among the recent ones.
func (c *Column) segmentAt(number int) (*segment, Segment) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	i := number - c.extent.Listed
	if i < 0 || i >= len(c.segments) {
		return nil, Segment{}
	}
	return c.segments[i], c.segments[i].Segment
}

// Send passes the bytes of a segment from a synced State to emit, in chunks. It checks them against
// desc.Sum only at the end, so the chunks count for nothing unless it returns nil.
func (c *Column) Send(number int, desc Segment, emit func(chunk []byte) error) error {
	return c.send(number, desc, func(seg *segment, chunk []byte, offset int64) bool {
		return c.bypassing() && seg.readPast(chunk, offset)
	}, emit)
}

// send reads through the system's cache only the chunks that readPast does not fill.
func (c *Column) send(number int, desc Segment, readPast func(seg *segment, chunk []byte, offset int64) bool, emit func(chunk []byte) error) error {
	var seg *segment
	read := func(chunk []byte, offset int64) (err error) {
		for ; ; seg = nil { // a handle may be pruned at any time
			if seg == nil {
				var now Segment
				if seg, now, err = c.local(number); err != nil {
					return err
				} else if now.Generation != desc.Generation || c.catalog().id == closedID {
					return errReplaced
				}
			}
			if readPast(seg, chunk, offset) {
				return nil
			}
			if err = seg.readAt(chunk, offset); !errors.Is(err, errReplaced) {
				return err
			}
		}
	}
	var sum uint32
	buf := make([]byte, min(chunkBytes, desc.Size))
	for offset := int64(0); offset < desc.Size; offset += chunkBytes {
		chunk := buf[:min(chunkBytes, desc.Size-offset)]
		if err := read(chunk, offset); err != nil {
			return err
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

// Receive durably writes the file for a segment that is missing, or is of a State that is yet to be
// installed, and then has a generation above the column's. The caller syncs the directory.
func (c *Column) Receive(number int, desc Segment, next func() (chunk []byte, err error)) error {
	write := func() error { return c.writeFile(number, desc, next) }
	if c.opts.Linker == nil || !desc.Sealed() {
		return write()
	}
	return c.opts.Linker.Receive(c.pathOf(number, desc.Generation), write, c.twinsOf(number, desc))
}

func (c *Column) writeFile(number int, desc Segment, next func() (chunk []byte, err error)) (err error) {
	file, err := c.fs.Create(c.pathOf(number, desc.Generation), vfs.WriteCategoryUnspecified)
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

// Check reads a local segment of a synced State, and calls step after each chunk. It opens the file
// afresh and believes no cache, so it also notices one that was deleted while it was open, or has decayed since it was read.
func (c *Column) Check(state State, number int, step func() error) error {
	seg, desc, err := c.local(number)
	if err == nil && c.Generation() == state.Generation {
		if seg.release(); number >= state.Listed {
			desc = state.Segments[number-state.Listed]
		}
		err = c.send(number, desc, (*segment).readFromDisk, func([]byte) error { return step() })
	}
	if errors.Is(err, errReplaced) {
		return nil // it has been evicted, or its replacement was checked as it arrived
	}
	return err
}

// CheckBegunIn is Check for each local segment whose first version is above after, and at most upTo.
func (c *Column) CheckBegunIn(state State, after, upTo hlc.Timestamp, step func() error) (err error) {
	firstOf := func(number int) hlc.Timestamp {
		_, desc, localErr := c.local(number)
		if !errors.Is(localErr, errReplaced) { // one that has been evicted counts as the oldest
			err = cmp.Or(err, localErr)
		}
		return desc.First
	}
	held, end := state.Held(), state.Listed+len(state.Segments)
	number := held + sort.Search(end-held, func(i int) bool { return firstOf(held+i) > after })
	for ; number < end && firstOf(number) <= upTo && err == nil; number++ {
		err = c.Check(state, number, step)
	}
	return err
}

// readFromDisk fills buf by a direct read. Failing that, it sees to it that the next plain read goes to the disk.
func (s *segment) readFromDisk(buf []byte, offset int64) (done bool) {
	if end := offset + int64(len(buf)); s.isWritten(end - 1) {
		s.ready(true)
		_ = s.withFile(func(file vfs.File) error { // the plain read reports a failure
			if done = direct.ReadOnlyDirectly(direct.Range{Direct: s.direct, Offset: offset, End: end}, buf); !done {
				direct.Forget(file, offset, end-offset)
			}
			return nil
		})
	}
	return done
}
