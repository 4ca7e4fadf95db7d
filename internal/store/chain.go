package store

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
	"github.com/harbor-mutual/recant/internal/store/column"
)

// replayStepBytes is how much a replay hashes between two steps.
const replayStepBytes = 128 << 10

// Hash is a value of a group's hash chain. It is zero before the first change.
type Hash [sha256.Size]byte

// hashChain hashes records as the leader encoded them, so it does not depend on blocks or files.
type hashChain struct {
	sum Hash
	buf []byte
}

func (h *hashChain) extend(version hlc.Timestamp, records *[columnCount][]byte) {
	h.buf = binary.BigEndian.AppendUint64(append(h.buf[:0], h.sum[:]...), uint64(version))
	for _, record := range records {
		h.buf = codec.AppendBytes(h.buf, record)
	}
	h.sum = sha256.Sum256(h.buf)
}

// Chain returns the hash of all changes up to a time, which is the same on every sound replica. It
// starts from the value kept for the nearest block.
func (g *Group) Chain(upTo hlc.Timestamp) (Hash, error) {
	if upTo = min(upTo, g.Applied().Stamp); upTo == 0 { // an empty replica asks this of its source, which may lack the first block
		return Hash{}, nil
	}
	if g.LocalFrom() != 0 { // at the end of a block the kept value will do, and that block may be in the archive
		if row, err := g.get(chainPrefix + versionText(upTo+1)); err != nil || len(row) >= len(Hash{}) {
			var sum Hash
			copy(sum[:], row)
			return sum, err
		}
	}
	block, err := g.columns[metaColumn].BlockOf(upTo)
	if err != nil || block == 0 || block > upTo {
		return Hash{}, g.notice(err)
	}
	start, err := g.chainBefore(block)
	if err != nil {
		return Hash{}, g.notice(err)
	}
	sum, err := g.replay(start, Range{block - 1, upTo}, noStep, anyHash)
	return sum, g.notice(err)
}

func noStep() error { return nil }

func anyHash(hlc.Timestamp, Hash) error { return nil }

func (g *Group) chainBefore(block hlc.Timestamp) (sum Hash, err error) {
	lacking := g.checkOldRows(block)
	row, err := g.get(chainPrefix + versionText(block))
	if err == nil && copy(sum[:], row) != len(sum) {
		if err = lacking; err == nil {
			return g.chainBeforePacked(block)
		}
	}
	return sum, err
}

// replay extends a chain over the stored changes in an applied range, and calls atBlock with its
// value before each meta block.
func (g *Group) replay(start Hash, span Range, pace func() error, atBlock func(block hlc.Timestamp, before Hash) error) (Hash, error) {
	chain, untilStep := hashChain{sum: start}, 0
	err := g.walk(span, func(s *step, block hlc.Timestamp) (more bool, err error) {
		if untilStep <= 0 {
			untilStep, err = replayStepBytes, pace()
		}
		if err == nil && s.version == block {
			err = atBlock(block, chain.sum)
		}
		chain.extend(s.version, &s.records)
		untilStep -= len(chain.buf)
		return true, err
	})
	return chain.sum, err
}

// walk visits the stored changes in an applied range, each with its meta block, until visit
// declines or fails. A step has its records whole, and lasts until the next.
func (g *Group) walk(span Range, visit func(s *step, block hlc.Timestamp) (more bool, err error)) error {
	var cursors [columnCount]*column.Cursor
	for i, col := range g.columns {
		cursors[i] = col.Scan(span.After + 1)
	}
	var s step
	meta, lent := cursors[metaColumn], lenders{from: g}
	advance := func(i int) error {
		if cur := cursors[i]; !cur.Next() || cur.Version() != s.version {
			return cmp.Or(cur.Err(), codec.Damaged("%v has no %s record", s.version, columnNames[i]))
		}
		s.records[i] = cursors[i].Record()
		return nil
	}
	for meta.Next() && meta.Version() <= span.UpTo {
		s = step{kind: stepChange, version: meta.Version(), records: [columnCount][]byte{metaColumn: meta.Record()}}
		s.describe() // a malformed record is passed on as it is, for the hash chain to judge
		var err error
		if s.records, err = lent.whole(&s); err != nil {
			return err
		}
		if s.borrows {
			s.lender = lent.last.Version
		}
		if err := advance(dataColumn); err != nil {
			return err
		}
		l, err := decodeRevision(s.version, s.records[dataColumn])
		if err == nil && l.form == formCopy {
			err = advance(copyColumn)
		}
		if err != nil {
			return err
		}
		if more, err := visit(&s, meta.Block()); !more || err != nil {
			return err
		}
	}
	return meta.Err()
}
