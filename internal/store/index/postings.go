package index

import (
	"cmp"
	"encoding/binary"
	"io"
	"math/bits"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// AnyScan stands for a declared scan among the versions that a change read. No change can have read it.
const AnyScan = hlc.Max

// postingsPerPage take about a kilobyte, and two microseconds to decode.
const postingsPerPage = 256

// posting says that a change in a block declared a read of a version.
type posting struct {
	read  hlc.Timestamp
	block uint64
}

func (a posting) before(b posting) bool {
	return a.read < b.read || a.read == b.read && a.block < b.block
}

// postingWriter takes postings in order, and drops repeats. Each is the gap from the version before,
// and its block's number, or where that gap is zero, the gap between the blocks. A version that many
// changes read so takes two bytes a block.
type postingWriter struct {
	table tableWriter
	page  []byte
	count int // in page
	first hlc.Timestamp
	last  posting
}

func (w *postingWriter) add(p posting) {
	if w.count > 0 && p == w.last {
		return
	}
	if w.count == postingsPerPage {
		w.flush()
	}
	if w.count == 0 {
		w.first, w.last = p.read, posting{read: p.read}
	}
	block := p.block
	if p.read == w.last.read {
		block -= w.last.block
	}
	w.page = binary.AppendUvarint(binary.AppendUvarint(w.page, uint64(p.read-w.last.read)), block)
	w.count, w.last = w.count+1, p
}

func (w *postingWriter) flush() {
	if w.count > 0 {
		w.table.add(uint64(w.first), w.page)
		w.page, w.count = w.page[:0], 0
	}
}

// appendPostings decodes the cursor's page, in a part that has that many blocks.
func appendPostings(dst []posting, page *tableCursor, blocks uint64) ([]posting, error) {
	p := posting{read: hlc.Timestamp(page.key)}
	r := codec.NewReader(page.payload)
	for r.More() {
		gap := r.Uvarint()
		if gap != 0 {
			p = posting{read: p.read + hlc.Timestamp(gap)}
		}
		if p.block += r.Uvarint(); p.block >= blocks {
			r.Fail()
		}
		dst = append(dst, p)
	}
	if r.Failed() || len(page.payload) == 0 {
		return nil, badPartf("a page of postings is malformed")
	}
	return dst, nil
}

// postingStream is one input of a merge.
type postingStream struct {
	// ready are the next postings. It is empty only at the end.
	ready []posting
	// more, unless it is nil, returns the postings that follow ready, or none at the end.
	more func() ([]posting, error)
}

// streamPostings returns a part's postings, with firstBlock added to their blocks' numbers.
func (p *part) streamPostings(file io.ReaderAt, firstBlock uint64) (postingStream, error) {
	pages := p.table(file, postingsTable)
	var buf []posting
	more := func() (_ []posting, err error) {
		if !pages.next() {
			return nil, pages.err
		}
		buf, err = appendPostings(buf[:0], pages, p.blocks)
		for i := range buf {
			buf[i].block += firstBlock
		}
		return buf, err
	}
	ready, err := more()
	return postingStream{ready, more}, err
}

// writePostings merges streams into a table.
func writePostings(out *pageWriter, streams []postingStream, pace func() error) (root []pageRef, err error) {
	w := postingWriter{table: tableWriter{out: out}}
	// heap has the stream with the least next posting on top.
	type head struct {
		posting
		stream *postingStream
	}
	var heap []head
	for i := range streams {
		if s := &streams[i]; len(s.ready) > 0 {
			heap = append(heap, head{s.ready[0], s})
		}
	}
	slices.SortFunc(heap, func(a, b head) int { return comparePostings(a.posting, b.posting) })
	for n := 0; len(heap) > 0; n++ {
		if n%postingsPerPage == 0 {
			if err := cmp.Or(out.err, pace()); err != nil {
				return nil, err
			}
		}
		top := heap[0]
		w.add(top.posting)
		s := top.stream
		if s.ready = s.ready[1:]; len(s.ready) == 0 && s.more != nil {
			if s.ready, err = s.more(); err != nil {
				return nil, err
			}
		}
		if len(s.ready) > 0 {
			top.posting = s.ready[0]
		} else if top, heap = heap[len(heap)-1], heap[:len(heap)-1]; len(heap) == 0 {
			break
		}
		at := 0
		for child := 1; child < len(heap); at, child = child, 2*child+1 {
			if child+1 < len(heap) && heap[child+1].before(heap[child].posting) {
				child++
			}
			if !heap[child].before(top.posting) {
				break
			}
			heap[at] = heap[child]
		}
		heap[at] = top
	}
	w.flush()
	return w.table.finish(), nil
}

func comparePostings(a, b posting) int {
	if a.read != b.read {
		return cmp.Compare(a.read, b.read)
	}
	return cmp.Compare(a.block, b.block)
}

// gallop drops the versions below the given one, in time that follows the logarithm of their number.
func gallop(versions []hlc.Timestamp, to hlc.Timestamp) []hlc.Timestamp {
	reach := 1
	for reach < len(versions) && versions[reach] < to {
		reach *= 2
	}
	i, _ := slices.BinarySearch(versions[:min(reach, len(versions))], to)
	return versions[i:]
}

// blocksReading returns the ranges of the blocks in which one of some ascending versions was read, with
// neighbours joined. It merges the two sorted lists, and each skips what the other lacks: a few versions
// cost two pages each, and many cost one pass.
func (p *part) blocksReading(file io.ReaderAt, versions []hlc.Timestamp, pace func() error) (found []Range, err error) {
	var hits []uint64 // a bit for each block
	postings := make([]posting, 0, postingsPerPage)
	pages := p.table(file, postingsTable)
	for len(versions) > 0 && pages.skipTo(uint64(versions[0])) {
		if postings, err = appendPostings(postings[:0], pages, p.blocks); err != nil {
			return nil, err
		}
		for _, posting := range postings {
			if versions[0] < posting.read {
				if versions = gallop(versions, posting.read); len(versions) == 0 {
					break
				}
			}
			if versions[0] == posting.read {
				if hits == nil {
					hits = make([]uint64, p.blocks/64+1)
				}
				hits[posting.block/64] |= 1 << (posting.block % 64)
			}
		}
		if err := pace(); err != nil {
			return nil, err
		}
	}
	if pages.err != nil {
		return nil, pages.err
	}
	blocks := blockCursor{pages: p.table(file, blocksTable)}
	for i, word := range hits {
		if word != 0 {
			if err := pace(); err != nil {
				return nil, err
			}
		}
		for ; word != 0; word &= word - 1 {
			block, err := blocks.rangeOf(uint64(64*i + bits.TrailingZeros64(word)))
			if err != nil {
				return nil, err
			}
			if n := len(found); n > 0 && found[n-1].UpTo == block.After {
				found[n-1].UpTo = block.UpTo
			} else {
				found = append(found, block)
			}
		}
	}
	return found, nil
}
