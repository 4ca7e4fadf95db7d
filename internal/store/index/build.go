package index

import (
	"bytes"
	"cmp"
	"io"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/radix"
)

// ManyReads in one change are worth a call of pace. They are also likely to be its neighbours' reads, as a
// block could not otherwise hold many such changes.
const ManyReads = 32

// build reads the history that follows a version, and returns its part, in memory. ends are its blocks' last versions.
func (x *Index) build(after hlc.Timestamp, ends []hlc.Timestamp, chain [32]byte, pace func() error) (*part, error) {
	p := &part{Range: Range{after, ends[len(ends)-1]}, blocks: uint64(len(ends)), chain: chain}
	var (
		reads  []radix.Item // a version and a block
		counts counter
		block  uint64
		posted = map[hlc.Timestamp]bool{} // in block, by changes with many reads
	)
	for c, err := range x.history.Skim(p.Range) {
		for err == nil && c.Version > ends[block] {
			block, err = block+1, pace()
			clear(posted)
		}
		many := err == nil && len(c.Reads) > ManyReads
		if many {
			err = pace()
		}
		if err != nil {
			return nil, err
		}
		for _, read := range c.Reads {
			if many {
				if posted[read.Version] {
					continue
				}
				posted[read.Version] = true
			}
			reads = append(reads, radix.Item{Digits: uint64(read.Version), Place: uint32(block)})
		}
		if len(c.Scans) > 0 {
			reads = append(reads, radix.Item{Digits: uint64(AnyScan), Place: uint32(block)})
		}
		counts.add(countOf(c))
	}
	var err error
	radix.ByDigits(reads, func() { // it is stable, so each version's blocks stay in order
		if err == nil {
			err = pace()
		}
	})
	if err != nil {
		return nil, err
	}
	postings := make([]posting, len(reads))
	for i, read := range reads {
		postings[i] = posting{hlc.Timestamp(read.Digits), uint64(read.Place)}
	}
	var data bytes.Buffer
	out := &pageWriter{out: &data}
	root, err := writePostings(out, []postingStream{{ready: postings}}, pace)
	if err != nil {
		return nil, err
	}
	p.roots = [tableCount][]pageRef{root, writeBlocks(out, after, ends), x.writeCounts(out, p.Range, &counts)}
	err = p.writeFooter(out)
	p.data = data.Bytes()
	return p, err
}

// input is a part that is being merged.
type input struct {
	*part
	file io.ReaderAt
	// bad says that the part could not be read.
	bad bool
}

func (in *input) check(err error) error {
	in.bad = in.bad || err != nil
	return err
}

// merge writes one part in place of some neighbours. It holds a page of each, the list of their blocks,
// and their totals.
func (x *Index) merge(file io.Writer, inputs []*input, pace func() error) (*part, error) {
	last := inputs[len(inputs)-1]
	p, out := &part{Range: Range{inputs[0].After, last.UpTo}, chain: last.chain}, &pageWriter{out: file}
	var streams []postingStream
	for _, in := range inputs {
		stream, err := in.streamPostings(in.file, p.blocks)
		if in.check(err) != nil {
			return nil, err
		}
		streams = append(streams, postingStream{stream.ready, func() ([]posting, error) {
			ready, err := stream.more()
			return ready, in.check(err)
		}})
		p.blocks += in.blocks
	}
	root, err := writePostings(out, streams, pace)
	if err != nil {
		return nil, err
	}
	ends, counts := make([]hlc.Timestamp, 0, p.blocks), tableWriter{out: out}
	for _, in := range inputs {
		blocks := blockCursor{pages: in.table(in.file, blocksTable)}
		for number := range in.blocks {
			block, err := blocks.rangeOf(number)
			if in.check(err) == nil && number%blocksPerPage == 0 {
				err = pace()
			}
			if err != nil {
				return nil, err
			}
			ends = append(ends, block.UpTo)
		}
		pages := in.table(in.file, countsTable)
		for err == nil && pages.next() {
			counts.add(pages.key, pages.payload)
			err = pace()
		}
		if err := cmp.Or(err, in.check(pages.err)); err != nil {
			return nil, err
		}
	}
	p.roots = [tableCount][]pageRef{root, writeBlocks(out, p.After, ends), counts.finish()}
	if p.blocks >= uint64(totalsGrowth*x.opts.PartBlocks) {
		if p.roots[totalsTable], err = x.writeTotals(out, p.Range, inputs, pace); err != nil {
			return nil, err
		}
	}
	return p, p.writeFooter(out)
}
