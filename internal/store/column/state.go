package column

import (
	"math"

	"github.com/harbor-mutual/recant/internal/base/hlc"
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

func (s Segment) plausible() bool {
	return s.Size >= int64(len(fileHeader)) && s.Size <= 2*MaxSegmentBytes && s.IndexAt >= 0 && s.IndexAt <= s.Size
}

// SameBytes reports whether two replicas' segments hold the same bytes.
func (s Segment) SameBytes(other Segment) bool {
	other.Generation = s.Generation
	return s == other
}

// Extent places the segments that a State does not describe. See catalog.go.
//
// Invariant: From <= Evicted <= Held() <= Listed.
type Extent struct {
	// From is the number of the catalog's first entry.
	From, Evicted, Listed int
	// EvictedBytes and ListedBytes count the segments from From up to Evicted, and up to Listed.
	EvictedBytes, ListedBytes int64
	// LocalFrom is the first version that is not evicted, or zero if none is.
	LocalFrom hlc.Timestamp
	// Missing segments follow the evicted ones. They end at HeldFrom and have about MissingBytes, which ListedBytes
	// leaves out. All three are zero if there are none.
	Missing      int
	HeldFrom     hlc.Timestamp
	MissingBytes int64
}

// Append appends the encoded extent.
func (x Extent) Append(dst []byte) []byte {
	return codec.AppendUvarints(dst, uint64(x.From), uint64(x.Evicted), uint64(x.Listed), uint64(x.EvictedBytes), uint64(x.ListedBytes), uint64(x.LocalFrom))
}

// AppendMissing appends the part of the extent that Append leaves out.
func (x Extent) AppendMissing(dst []byte) []byte {
	return codec.AppendUvarints(dst, uint64(x.Missing), uint64(x.HeldFrom), uint64(x.MissingBytes))
}

// ReadMissing decodes what AppendMissing wrote, after ReadExtent.
func (s *State) ReadMissing(r *codec.Reader) {
	s.Missing, s.HeldFrom, s.MissingBytes = int(r.Uvarint()), hlc.Timestamp(r.Uvarint()), int64(r.Uvarint())
	if s.Missing < 0 || s.Missing > s.Listed-s.Evicted || (s.Missing == 0) != (s.HeldFrom == 0) {
		r.Fail()
	}
}

// ReadExtent decodes what Extent.Append wrote, for a State that ReadState has decoded.
func (s *State) ReadExtent(r *codec.Reader) {
	x := Extent{
		From: int(r.Uvarint()), Evicted: int(r.Uvarint()), Listed: int(r.Uvarint()),
		EvictedBytes: int64(r.Uvarint()), ListedBytes: int64(r.Uvarint()), LocalFrom: hlc.Timestamp(r.Uvarint()),
	}
	if x.From < 0 || x.From > x.Evicted || x.Evicted > x.Listed || x.Listed > math.MaxInt32 || x.Listed > 0 && len(s.Segments) == 0 {
		r.Fail()
	}
	s.Extent = x
}

// State is all that must be kept, beside the files, to open a column again. The zero State is an
// empty column.
type State struct {
	// Generation is given to new segments.
	Generation uint64
	Extent
	// Segments are numbered from Listed, and are all sealed, except perhaps the last.
	Segments []Segment
	// RawBytes counts the open segment's blocks before compression.
	RawBytes int64
	// Tail is the raw block that is still being filled. It is empty only in an empty column.
	Tail []byte
}

// Append appends the encoded state, but for its Extent.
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
		if !seg.plausible() {
			r.Fail()
			break
		}
		s.Segments = append(s.Segments, seg)
	}
	s.Tail = r.Bytes()
	return s
}
