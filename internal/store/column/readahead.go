package column

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/direct"
)

// A cursor that goes from block to block reads as far ahead as it has come, within these bounds.
const minAheadBytes, maxAheadBytes, maxRemoteAheadBytes = 32 << 10, 128 << 10, 2 << 20

// prefetch has the system start to read a part of the file into its cache.
func (s *segment) prefetch(offset, end int64) {
	if s.remote != nil {
		s.remote.Prefetch(offset, min(end, s.Size))
	} else if s.isWritten(offset) { // one with nothing written has no file yet, which a read would take for damage
		_ = s.withFile(func(file vfs.File) error { return file.Prefetch(offset, end-offset) })
	}
}

// Expect has the system start to read the blocks on this disk that hold some versions, for a cursor that will jump to them. It sorts the versions.
func (c *Column) Expect(versions []hlc.Timestamp) {
	slices.Sort(versions)
	local, _ := slices.BinarySearch(versions, c.LocalFrom())
	for _, r := range c.runsOf(versions[local:], nil) {
		r.seg.prefetch(r.offset, r.end)
	}
}

// readahead follows a cursor. The system's own is turned off, as most reads are of single blocks.
type readahead struct {
	seg *segment
	// The cursor has read from start to end without a jump, and the bytes before asked are on their way.
	start, end, asked int64
	// window has the bytes just before asked, if they were read past the system's cache.
	window []byte
}

// before gets ready for the cursor to read a block, and returns its frame if it has that itself.
func (r *readahead) before(p place, bypass bool) []byte {
	if p.seg != r.seg || p.offset != r.end {
		*r = readahead{seg: p.seg, start: p.offset, end: p.end, window: r.window[:0]}
		return nil
	}
	r.end = p.end
	limit := int64(maxAheadBytes)
	if p.seg.remote != nil {
		limit = maxRemoteAheadBytes
	} else if bypass && r.end-r.start > limit {
		return r.fromWindow(p)
	}
	if ahead := min(max(r.end-r.start, minAheadBytes), limit); r.asked < r.end+ahead/2 {
		from := max(r.asked, p.offset)
		r.asked, r.window = from+ahead, r.window[:0]
		p.seg.prefetch(from, r.asked)
	}
	return nil
}

func (r *readahead) fromWindow(p place) []byte {
	if len(r.window) == 0 || p.end > r.asked {
		r.asked = max(p.end, min(p.offset+direct.MaxBytes, p.seg.writtenBytes()))
		if r.window = resize(r.window, int(r.asked-p.offset)); !p.seg.readPast(r.window, p.offset) {
			r.window = r.window[:0]
			return nil
		}
	}
	return r.window[int64(len(r.window))-(r.asked-p.offset):][:p.end-p.offset]
}
