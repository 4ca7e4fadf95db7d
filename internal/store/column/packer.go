package column

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/minio/minlz"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// Packed is a block that has been compressed elsewhere. A column uses it only if it comes to the same raw block itself.
type Packed struct {
	raw, packed []byte
	rest        records
}

// Unpack decompresses what Packer.Pack returned. It appends the raw block to memory.
func Unpack(memory, packed []byte) (_ *Packed, _ []byte, err error) {
	size, err := minlz.DecodedLen(packed)
	if err != nil || size == 0 || size > minlz.MaxBlockSize {
		return nil, memory, errors.Join(err, errBadFrame)
	}
	memory = slices.Grow(memory, size)
	end := len(memory) + size
	raw, err := minlz.Decode(memory[len(memory):end:end], packed)
	return &Packed{raw, packed, recordsOf(raw)}, memory[:end], err
}

// More reports whether Take has a record left.
func (p *Packed) More() bool { return p != nil && p.rest.r.More() }

// Take returns the block's next record, if that has the version.
func (p *Packed) Take(version hlc.Timestamp) (record []byte, ok bool) {
	ok = p.rest.next() && p.rest.version == version
	return p.rest.record, ok
}

// A Packer foresees the blocks that a column will make of some records, and compresses them.
type Packer struct {
	blockBytes   int
	last         hlc.Timestamp
	tail, packed []byte
}

// Follow has p go on from the column's present end.
func (p *Packer) Follow(c *Column) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	p.blockBytes, p.last, p.tail = c.opts.BlockBytes, c.last, resize(p.tail, len(c.tail))
}

// Begins reports whether a record would begin a block.
func (p *Packer) Begins(record []byte) bool { return begins(p.tail, record, p.blockBytes) }

// Add takes the column's next record.
func (p *Packer) Add(version hlc.Timestamp, record []byte) {
	if p.Begins(record) {
		p.tail, p.last = p.tail[:0], 0
	}
	p.tail, p.last = appendToBlock(p.tail, version-p.last, record), version
}

// Pack compresses the present block, which must have begun since Follow. The result lasts until the next call.
func (p *Packer) Pack() (_ []byte, rawBytes int, err error) {
	p.packed, err = pack(p.packed, p.tail)
	return p.packed, len(p.tail), err
}

func pack(buf, raw []byte) ([]byte, error) {
	return minlz.Encode(buf[:cap(buf)], raw, minlz.LevelFastest)
}

func begins(tail, record []byte, blockBytes int) bool {
	return len(tail) == 0 || len(tail)+len(record)+maxRecordOverhead > blockBytes
}

func appendToBlock(raw []byte, gap hlc.Timestamp, record []byte) []byte {
	return codec.AppendBytes(binary.AppendUvarint(raw, uint64(gap)), record)
}
