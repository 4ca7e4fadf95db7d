package column

import (
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// Segment describes one file of a column. Bytes in the file past Size mean nothing.
type Segment struct {
	First hlc.Timestamp
	Size  int64
	// IndexAt is the offset of the footer, or zero while the segment is open.
	IndexAt int64
	// Sum is the CRC-32 (IEEE) of the first Size bytes. It needs another polynomial than the
	// frames have, because a CRC over data and that data's own CRC says little about the data.
	Sum uint32
	// Generation is part of the file's name, so that a copy can arrive beside what it replaces.
	Generation uint64
}

// Sealed reports whether the segment is complete.
func (s Segment) Sealed() bool { return s.IndexAt != 0 }

// SameBytes reports whether two replicas' segments hold the same bytes.
func (s Segment) SameBytes(other Segment) bool {
	other.Generation = s.Generation
	return s == other
}

// State is all that must be kept, beside the files, to open a column again. The zero State is an
// empty column.
type State struct {
	// Generation is given to new segments.
	Generation uint64
	// Segments are all sealed, except perhaps the last.
	Segments []Segment
	// RawBytes counts the open segment's blocks before compression.
	RawBytes int64
	// Tail is the raw block that is still being filled. It is empty only in an empty column.
	Tail []byte
}

// Append appends the encoded state.
func (s State) Append(dst []byte) []byte {
	dst = codec.AppendUvarints(dst, s.Generation, uint64(s.RawBytes), uint64(len(s.Segments)))
	for _, seg := range s.Segments {
		dst = codec.AppendUvarints(dst,
			uint64(seg.First), uint64(seg.Size), uint64(seg.IndexAt), uint64(seg.Sum), seg.Generation)
	}
	return codec.AppendBytes(dst, s.Tail)
}

// ReadState decodes what Append wrote. Tail aliases the reader's buffer.
func ReadState(r *codec.Reader) State {
	s := State{Generation: r.Uvarint(), RawBytes: int64(r.Uvarint())}
	for range r.Count() {
		seg := Segment{
			First: hlc.Timestamp(r.Uvarint()), Size: int64(r.Uvarint()), IndexAt: int64(r.Uvarint()),
			Sum: uint32(r.Uvarint()), Generation: r.Uvarint(),
		}
		if seg.Size < int64(len(fileHeader)) || seg.Size > 2*MaxSegmentBytes || seg.IndexAt < 0 || seg.IndexAt > seg.Size {
			r.Fail()
			break
		}
		s.Segments = append(s.Segments, seg)
	}
	s.Tail = r.Bytes()
	return s
}
