package column

import (
	"bytes"
	"encoding/binary"
	"sort"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// blockRef is an entry of a segment's sparse index. A block ends where the next begins.
type blockRef struct {
	first  hlc.Timestamp
	offset int64
}

// blockAt returns the place of the last block that starts at or below version, or else of the first.
func blockAt(index []blockRef, version hlc.Timestamp) int {
	return max(sort.Search(len(index), func(i int) bool { return index[i].first > version })-1, 0)
}

func appendIndex(dst []byte, index []blockRef) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(index)))
	var last blockRef
	for _, ref := range index {
		dst = codec.AppendUvarints(dst, uint64(ref.first-last.first), uint64(ref.offset-last.offset))
		last = ref
	}
	return dst
}

// markEvery is how many entries of a packedIndex follow from each mark.
const markEvery = 16

// packedIndex is a sealed segment's index, left as it is stored. That takes less than half the memory.
type packedIndex struct {
	marks []blockRef
	// after has, for each mark, where the next entry lies in entries.
	after   []uint32
	entries []byte
}

// parseIndex checks a footer. Offsets rise and stay below end.
func parseIndex(data []byte, end int64) (*packedIndex, error) {
	x := &packedIndex{entries: bytes.Clone(data)}
	r := codec.NewReader(data)
	count := r.Count()
	marks := (count + markEvery - 1) / markEvery
	x.marks, x.after = make([]blockRef, 0, marks), make([]uint32, 0, marks)
	var last blockRef
	for i := range count {
		gap, length := r.Uvarint(), r.Uvarint()
		if length >= uint64(end-last.offset) {
			return nil, errBadFrame
		}
		if last = (blockRef{last.first + hlc.Timestamp(gap), last.offset + int64(length)}); i%markEvery == 0 {
			x.marks, x.after = append(x.marks, last), append(x.after, uint32(len(data)-r.Len()))
		}
	}
	if !r.Done() || count == 0 {
		return nil, errBadFrame
	}
	return x, nil
}

// find returns the block that blockAt would, and the one after it, if there is one.
func (x *packedIndex) find(version hlc.Timestamp) (block, next blockRef, more bool) {
	mark := blockAt(x.marks, version)
	block = x.marks[mark]
	for r := codec.NewReader(x.entries[x.after[mark]:]); r.More(); block = next {
		if next = (blockRef{block.first + hlc.Timestamp(r.Uvarint()), block.offset + int64(r.Uvarint())}); next.first > version {
			return block, next, true
		}
	}
	return block, blockRef{}, false
}
