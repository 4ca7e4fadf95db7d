package policy

import (
	"fmt"
	"math"
)

const (
	smallSections     = 3
	maxSmallEditBytes = 60
)

// Small picks a set of records of about 250 bytes, so that a long history of them fits on a disk.
// An edit rewrites one of three sections, with 50 to 60 bytes.
type Small Seed

// Record returns the first version of record number n.
func (s Small) Record(n uint32) Record {
	d := Seed(s).dice(n, math.MaxUint32, 'r')
	r := Record{head: fmt.Appendf(nil, `{"reference":"PN-%010d"`, n), tail: []byte("}")}
	for i := range smallSections {
		r.texts[i] = d.appendProse(make([]byte, 0, minEditBytes+longestWord), minEditBytes)
	}
	return r
}

// AppendPatch appends edit e of record n as an RFC 7396 merge patch.
func (s Small) AppendPatch(dst []byte, n uint32, e Edit) []byte {
	var scratch [maxSmallEditBytes + longestWord]byte
	texts, _ := s.edit(scratch[:0], n, e)
	return texts.appendPatch(dst)
}

// Apply returns r, a version of record n, after edit e. It appends the new text to arena.
func (s Small) Apply(arena []byte, r Record, n uint32, e Edit) (Record, []byte) {
	texts, arena := s.edit(arena, n, e)
	return r.With(texts.sections(), Record{texts: texts}), arena
}

// Sections returns the one that edit e of record n rewrites.
func (s Small) Sections(n uint32, e Edit) Sections {
	d := Seed(s).dice(n, uint32(e), 'e')
	return 1 << d.below(smallSections)
}

func (s Small) edit(arena []byte, n uint32, e Edit) (texts sectionTexts, _ []byte) {
	d := Seed(s).dice(n, uint32(e), 'e')
	section, start := d.below(smallSections), len(arena)
	arena = d.appendProse(arena, d.between(minEditBytes, maxSmallEditBytes))
	texts[section] = arena[start:]
	return texts, arena
}
