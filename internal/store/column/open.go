package column

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/store/codec"
)

// Open returns the column as it was at state, and deletes any later files. Missing, short or bad
// files do not fail it: they show in Damaged.
func Open(opts Options, state State) (*Column, error) {
	c := &Column{opts: opts, fs: opts.Files.fs, output: output{turn: make(chan struct{}, 1)}}
	if err := c.Install(state); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// Install switches the column to a state whose files are in place, and deletes all its other files.
// Reads that are under way start again on the new ones. The segments that it keeps must be synced.
func (c *Column) Install(state State) error {
	c.output.lock()
	defer c.output.unlock()
	if err := c.output.closeFiles(); err != nil {
		return err
	}
	old := c.segments
	segments := make([]*segment, len(state.Segments))
	var index []blockRef
	for i, desc := range state.Segments {
		if i < len(old) && desc.Sealed() && old[i].Segment == desc {
			segments[i] = old[i]
			continue
		}
		seg := c.newSegment(i, desc)
		segments[i] = seg
		err := seg.checkSize()
		if !desc.Sealed() {
			index, err = seg.rebuildIndex()
		}
		if err != nil && !errors.Is(err, codec.ErrDamaged) {
			return err
		}
	}

	c.mu.Lock()
	c.cacheID, c.generation, c.rawBytes = cacheIDs.Add(1), state.Generation, state.RawBytes
	c.segments, c.index = segments, index
	c.tail, c.tailFirst, c.last = slices.Clone(state.Tail), 0, 0
	for rs := recordsOf(c.tail); rs.next(); c.last = rs.version {
		if c.tailFirst == 0 {
			c.tailFirst = rs.version
		}
	}
	c.mu.Unlock()

	for i, seg := range old {
		if i >= len(segments) || segments[i] != seg {
			seg.retire()
		}
	}
	if c.output.next = len(segments); c.openSegment() != nil {
		c.output.next--
	}
	return c.RemoveStrays()
}

func (s *segment) checkSize() error {
	info, err := s.files.fs.Stat(s.path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return s.damage(err)
	case err == nil && info.Size() < s.Size:
		return s.damage(io.ErrUnexpectedEOF)
	}
	return err
}

// rebuildIndex reads an open segment's frames. If one is bad, the last entry spans all the rest,
// which is no single frame. So reads of those versions fail for good, even once it is sealed.
func (s *segment) rebuildIndex() ([]blockRef, error) {
	index := []blockRef{{s.First, int64(len(fileHeader))}}
	data := make([]byte, s.Size)
	if err := s.readAt(data, 0); err != nil {
		return index, err
	}
	if string(data[:len(fileHeader)]) != fileHeader {
		return index, s.damage(errors.New("bad header"))
	}
	for offset := len(fileHeader); offset < len(data); {
		f, err := parseFrame(data[offset:])
		if err != nil {
			return index, s.damage(err)
		}
		if offset > len(fileHeader) {
			index = append(index, blockRef{f.first, int64(offset)})
		}
		offset += f.size()
	}
	return index, nil
}

// RemoveStrays deletes the files that bear the column's name and are not part of it, such as those
// of an abandoned copy. It must not run beside Append.
func (c *Column) RemoveStrays() error {
	names, err := c.fs.List(c.opts.Dir)
	if err != nil {
		return err
	}
	live := make(map[string]bool, len(c.segments))
	for _, seg := range c.segments {
		live[seg.path] = true
	}
	if c.opts.Arrivals != nil {
		for number, desc := range c.opts.Arrivals() {
			if desc.Generation == c.generation+1 {
				live[c.newSegment(number, desc).path] = true
			}
		}
	}
	for _, name := range names {
		if path := c.fs.PathJoin(c.opts.Dir, name); strings.HasPrefix(name, c.opts.Name+"-") && !live[path] {
			err = errors.Join(err, c.fs.Remove(path))
		}
	}
	return err
}

// Close closes the files, without syncing them. Later reads fail.
func (c *Column) Close() error {
	c.mu.Lock()
	c.cacheID = closedID
	c.mu.Unlock()
	for _, seg := range c.segments {
		seg.retire()
	}
	c.output.lock()
	defer c.output.unlock()
	c.output.err = fs.ErrClosed
	return c.output.closeFiles()
}
