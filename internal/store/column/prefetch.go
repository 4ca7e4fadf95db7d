package column

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/hlc"
)

const (
	// A gap of up to bridgeBytes is read too, which costs less than another request to the disk.
	bridgeBytes = 8 << 10
	// A cursor that goes from block to block reads as far ahead as it has come, within these bounds.
	minAheadBytes, maxAheadBytes = 32 << 10, 128 << 10
)

// Prefetch has the system start to read the blocks that hold some versions, all at once and
// neighbours together. It sorts the versions. It reports no error, since Get will.
func (c *Column) Prefetch(versions []hlc.Timestamp) {
	if len(versions) < 2 {
		return // Get does as well
	}
	slices.Sort(versions)
	var run place
	var next hlc.Timestamp
	for _, version := range versions {
		if version < next {
			continue
		}
		p, err := c.locate(version, func([]byte) {})
		if err != nil || p.seg == nil {
			break
		}
		next = p.next
		if _, _, cached := c.opts.Cache.get(nil, p.id, 0); cached {
			continue
		}
		if p.seg == run.seg && p.offset <= run.end+bridgeBytes {
			run.end = p.end
			continue
		}
		run.prefetch()
		run = p
	}
	run.prefetch()
}

func (p place) prefetch() {
	// A segment with nothing written has no file yet, which a read would take for damage.
	if p.seg != nil && p.seg.isWritten(p.offset) {
		_ = p.seg.withFile(func(file vfs.File) error { return file.Prefetch(p.offset, p.end-p.offset) })
	}
}

// readahead follows a cursor. The system's own is turned off, as most reads are of single blocks.
type readahead struct {
	seg *segment
	// The cursor has read from start to end without a jump, and the bytes before asked are on their way.
	start, end, asked int64
}

func (r *readahead) before(p place) {
	if p.seg != r.seg || p.offset != r.end {
		*r = readahead{seg: p.seg, start: p.offset, end: p.end}
		return
	}
	r.end = p.end
	if ahead := min(max(r.end-r.start, minAheadBytes), maxAheadBytes); r.asked < r.end+ahead/2 {
		from := max(r.asked, p.offset)
		r.asked = from + ahead
		place{seg: p.seg, offset: from, end: r.asked}.prefetch()
	}
}
