package column

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// A column's segments are numbered from zero, and fall into four runs:
//
//	[0, Evicted)        only in the archive, which Options.Archived searches
//	[Evicted, Held)     missing, until a Refill brings them; the catalog has a hole there
//	[Held, Listed)      local files, described by the catalog
//	[Listed, ...)       local files, described by the State
//
// Only the last run is in memory, in each State, and looked at by Open, so none of those costs grows
// with history. The catalog is a file of entries of one size, which is appended to and searched in
// place. Like a segment, it means nothing past the length that the State gives.

const (
	entryBytes = 4 + 8 + 8 + 4 + 4 + 4 + 8 + 4
	// entriesPerRead bounds the memory of a pass over the catalog.
	entriesPerRead = 4096
)

// Entry describes a sealed segment that has a successor.
type Entry struct {
	Number int
	Segment
	// Next is the successor's first version.
	Next hlc.Timestamp
}

// Append appends the entry, in a fixed size and with a checksum.
func (e Entry) Append(dst []byte) []byte {
	le, start := binary.LittleEndian, len(dst)
	dst = le.AppendUint64(le.AppendUint64(le.AppendUint32(dst, uint32(e.Number)), uint64(e.First)), uint64(e.Next))
	dst = le.AppendUint32(le.AppendUint32(le.AppendUint32(dst, uint32(e.Size)), uint32(e.IndexAt)), e.Sum)
	dst = le.AppendUint64(dst, e.Generation)
	return le.AppendUint32(dst, codec.Checksum(0, dst[start:]))
}

// ReadEntry decodes what Append wrote.
func ReadEntry(from *codec.Reader) (e Entry) {
	data := from.Take(entryBytes)
	r := codec.NewReader(data)
	e.Number, e.First, e.Next = int(r.Uint32()), hlc.Timestamp(r.Uint64()), hlc.Timestamp(r.Uint64())
	e.Size, e.IndexAt, e.Sum, e.Generation = int64(r.Uint32()), int64(r.Uint32()), r.Uint32(), r.Uint64()
	if sum := r.Uint32(); r.Failed() || sum != codec.Checksum(0, data[:entryBytes-4]) || !e.plausible() || !e.Sealed() || e.Next <= e.First {
		from.Fail()
	}
	return e
}

// catalog is a column's catalog as of some moment.
type catalog struct {
	Extent
	column     *Column
	id         uint64 // the column's cacheID then
	generation uint64
}

func (c *Column) catalog() catalog {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return catalog{c.extent, c, c.cacheID, c.generation}
}

func (c *Column) catalogPath(generation uint64) string {
	return c.fs.PathJoin(c.opts.Dir, fmt.Sprintf("%s-list-%d.cat", c.opts.Name, generation))
}

// damage is segment.damage for the catalog.
func (k catalog) damage(cause error) error {
	c := k.column
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.cacheID != k.id {
		return errReplaced
	}
	c.catalogDamaged = true
	return codec.Damaged("%s: %w", c.catalogPath(k.generation), cause)
}

// use opens the file for the length of a call, so a column at rest holds no handle for it.
func (k catalog) use(read func(file vfs.File) error) error {
	file, err := k.column.fs.Open(k.column.catalogPath(k.generation))
	if errors.Is(err, fs.ErrNotExist) {
		return k.damage(err)
	} else if err != nil {
		return err
	}
	defer file.Close()
	return read(file)
}

// read visits the entries numbered [from, to), and stops at the first that is bad.
func (k catalog) read(file vfs.File, from, to int, visit func(Entry)) error {
	buf := make([]byte, min(to-from, entriesPerRead)*entryBytes)
	for from < to {
		part := buf[:min(to-from, entriesPerRead)*entryBytes]
		n, err := file.ReadAt(part, int64(from-k.From)*entryBytes)
		for r := codec.NewReader(part[:n]); r.More(); from++ {
			e := ReadEntry(&r)
			if r.Failed() || e.Number != from {
				return k.damage(errBadFrame)
			}
			visit(e)
		}
		if n < len(part) {
			return k.damage(errors.Join(io.ErrUnexpectedEOF, err))
		}
	}
	return nil
}

// each visits the entries numbered [from, to).
func (k catalog) each(from, to int, visit func(Entry)) error {
	if from >= to {
		return nil
	}
	return k.use(func(file vfs.File) error { return k.read(file, from, to, visit) })
}

// find returns the last local entry that starts at or below version, or else the first.
func (k catalog) find(version hlc.Timestamp) (found Entry, err error) {
	err = k.use(func(file vfs.File) (err error) {
		load := func(number int) {
			if err == nil {
				err = k.read(file, number, number+1, func(e Entry) { found = e })
			}
		}
		after := sort.Search(k.Listed-k.Held(), func(i int) bool { load(k.Held() + i); return found.First > version })
		load(k.Held() + max(after-1, 0))
		return err
	})
	return found, err
}

// writeCatalog durably writes the entries of all but the last of some segments, of which the first has the given number.
// For the column's own generation, the output must be locked. The caller syncs the directory.
func (c *Column) writeCatalog(generation uint64, from, number int, segments []Segment) error {
	var data []byte
	for i, desc := range segments[:len(segments)-1] {
		data = Entry{number + i, desc, segments[i+1].First}.Append(data)
	}
	path := c.catalogPath(generation)
	write := func() error {
		file, err := c.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		_, err = file.WriteAt(data, int64(number-from)*entryBytes)
		return errors.Join(err, file.SyncData(), file.Close())
	}
	if err := write(); !codec.IsBadSector(err) { // the system reads a page before it changes part of it
		return err
	}
	if err := renew(c.fs, path); err != nil {
		return err
	}
	k := c.catalog()
	_ = k.each(k.Held(), k.Listed, func(Entry) {}) // what was lost shows in Damaged
	return write()
}

// listing returns the extent once all but the most recent of some segments, which follow it, are in the catalog.
func (c *Column) listing(x Extent, segments []Segment) Extent {
	for _, desc := range segments[:max(len(segments)-c.opts.RecentSegments, x.Evicted-x.Listed, 0)] {
		x.Listed, x.ListedBytes = x.Listed+1, x.ListedBytes+desc.Size
	}
	return x
}

// list moves the segments that a State left out from memory to the catalog. They must be written,
// and the output locked.
func (c *Column) list(want Extent) error {
	c.mu.RLock()
	have, generation := c.extent, c.generation
	count := want.Listed - have.Listed
	var segments []Segment
	if count > 0 {
		segments = describe(c.segments[:count+1])
	}
	c.mu.RUnlock()
	if count <= 0 {
		return nil
	}
	c.output.newFiles = true
	if err := c.writeCatalog(generation, have.From, have.Listed, segments); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, seg := range c.segments[:count] {
		seg.next = segments[i+1].First
	}
	c.older, c.segments = append(c.older, c.segments[:count]...), slices.Clone(c.segments[count:])
	c.extent.Listed, c.extent.ListedBytes = want.Listed, want.ListedBytes
	c.pruneOlder()
	return nil
}

// Fold undoes Expand for a State that is yet to be installed, and durably writes its catalog. Its
// generation must be above the column's. The caller syncs the directory.
func (c *Column) Fold(state State) (State, error) {
	x := c.listing(state.Extent, state.Segments)
	count := x.Listed - state.Listed
	if count == 0 {
		return state, nil
	}
	err := c.writeCatalog(state.Generation, x.From, state.Listed, state.Segments[:count+1])
	state.Extent, state.Segments = x, state.Segments[count:]
	return state, err
}
