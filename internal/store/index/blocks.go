package index

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// A page of the blocks table holds the version after which its first block begins, and then each block's length in time.
const blocksPerPage = 128

// writeBlocks writes the blocks that follow a version, given their last versions.
func writeBlocks(out *pageWriter, after hlc.Timestamp, ends []hlc.Timestamp) []pageRef {
	table, number := tableWriter{out: out}, uint64(0)
	var page []byte
	for some := range slices.Chunk(ends, blocksPerPage) {
		page = binary.AppendUvarint(page[:0], uint64(after))
		for _, end := range some {
			page, after = binary.AppendUvarint(page, uint64(end-after)), end
		}
		table.add(number, page)
		number += blocksPerPage
	}
	return table.finish()
}

// blockCursor turns rising block numbers into ranges.
type blockCursor struct {
	pages *tableCursor
	rest  codec.Reader // of the current page
	// next is the number of the block that rest starts with, which follows the version end.
	next uint64
	end  hlc.Timestamp
}

func (c *blockCursor) rangeOf(number uint64) (Range, error) {
	if !c.rest.More() || number >= c.pages.key+blocksPerPage {
		if !c.pages.skipTo(number+1) || c.pages.key != number-number%blocksPerPage {
			return Range{}, cmp.Or(c.pages.err, badPartf("block %d is not listed", number))
		}
		c.rest = codec.NewReader(c.pages.payload)
		c.next, c.end = c.pages.key, hlc.Timestamp(c.rest.Uvarint())
	}
	var block Range
	for ; c.next <= number; c.next++ {
		block = Range{c.end, c.end + hlc.Timestamp(c.rest.Uvarint())}
		c.end = block.UpTo
	}
	if block.After >= block.UpTo {
		return Range{}, badPartf("block %d is malformed", number)
	}
	return block, nil
}
