package store

import (
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/internal/store/column"
)

// Revisions are most of a fragment, and compressing them is the largest part of applying it. So the leader compresses each
// block of the data column that lies within one fragment, and the log carries that in place of its revisions. It is
// then compressed once, and not on each replica, and is sent and logged at a third of its size.
//
// Replicas still cut their own blocks, so a wrong forecast costs only time.

// maxPacking bounds what a byte of the log can stand for. Limits on the log's bytes also bound the time and memory of applying it.
const maxPacking = 8

// fragmentPacker rewrites a Writer's fragments, in order.
type fragmentPacker struct {
	blocks column.Packer
	out    []byte
	// block is the steps since the present block began, if that was in this fragment.
	block []step
}

// pack returns a fragment with its whole blocks packed. The header is left for finishFragment. The result lasts until the next call.
func (p *fragmentPacker) pack(plain []byte) []byte {
	p.out, p.block = p.out[:0], p.block[:0]
	copied, blockStart := 0, 0
	for r := codec.NewReader(plain[fragmentHeaderBytes:]); r.More(); {
		at := len(plain) - r.Len()
		var s step
		s.read(&r)
		if revision := s.records[dataColumn]; s.kind == stepChange {
			if p.blocks.Begins(revision) {
				if len(p.block) > 0 && p.appendBlock(plain[copied:blockStart]) {
					copied = at
				}
				p.block, blockStart = p.block[:0], at
			}
			p.blocks.Add(s.version, revision)
		}
		if blockStart != 0 {
			p.block = append(p.block, s)
		}
	}
	if copied == 0 {
		return plain
	}
	p.out = append(p.out, plain[copied:]...)
	return p.out
}

// appendBlock adds what comes before the present block, that block, and its steps. It does nothing if the block is to stay raw.
func (p *fragmentPacker) appendBlock(before []byte) bool {
	packed, rawBytes, err := p.blocks.Pack()
	if err != nil || rawBytes > maxPacking*len(packed) {
		return false
	}
	p.out = (&step{kind: stepBlock, value: packed}).append(append(p.out, before...))
	for i := range p.block {
		p.block[i].records[dataColumn] = nil
		p.out = p.block[i].append(p.out)
	}
	return true
}

// blockReader gives the changes of an entry the revisions that came in blocks.
type blockReader struct {
	// memory holds the entry's raw blocks.
	memory []byte
	last   *column.Packed
}

func (b *blockReader) open(packed []byte) (ok bool) {
	if b.last.More() {
		return false
	}
	var err error
	b.last, b.memory, err = column.Unpack(b.memory, packed)
	return err == nil
}

func (b *blockReader) fill(s *step) (ok bool) {
	if !b.last.More() {
		return true
	}
	if len(s.records[dataColumn]) == 0 {
		s.records[dataColumn], ok = b.last.Take(s.version)
		s.packed = b.last
	}
	return ok
}
