package index

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// partMagic ends every part. Its last byte numbers the layout. A part with another is built again.
const (
	partMagic    = "RECANTI\x02"
	trailerBytes = 4 + len(partMagic)
)

// The tables of a part.
const (
	postingsTable = iota // keyed by each page's first version read
	blocksTable          // keyed by each page's first block number
	countsTable          // keyed by the version after which each page counts
	totalsTable          // two pages or none
	tableCount
)

// errBadPart says that a part cannot be read. It is not codec.ErrDamaged, as no history is lost.
var errBadPart = errors.New("an index file is unusable")

func badPartf(format string, args ...any) error {
	return fmt.Errorf("%w: %s", errBadPart, fmt.Sprintf(format, args...))
}

// part indexes all of a group's changes in a range of versions. It never changes.
type part struct {
	Range
	// blocks is the number of pieces into which the range is cut. They are the history's blocks, so each
	// takes one read, but no answer depends on that.
	blocks uint64
	// chain is the history's hash chain at UpTo. It is set only in a part that is to be a file.
	chain [32]byte
	roots [tableCount][]pageRef
	size  uint64

	// A part is either in a file or in memory.
	path string
	data []byte
	// stub is set if most of the file is in the archive.
	stub *stub
}

func (p *part) inFile() bool { return p.path != "" }

func (p *part) table(file io.ReaderAt, table int) *tableCursor {
	return &tableCursor{file: file, root: p.roots[table]}
}

// writeFooter ends a part whose tables are written.
func (p *part) writeFooter(w *pageWriter) error {
	footer := append(codec.AppendUvarints(nil, uint64(p.After), uint64(p.UpTo), p.blocks), p.chain[:]...)
	for _, root := range p.roots {
		footer = appendRefs(footer, root)
	}
	w.end(footer, partMagic)
	p.size = w.offset
	return w.err
}

// end writes a file's last page, and the trailer that leads to it.
func (w *pageWriter) end(payload []byte, magic string) {
	w.write(append(binary.LittleEndian.AppendUint32(nil, uint32(w.page(0, payload).size)), magic...))
}

// readLastPage returns what end was given, and where it lies.
func readLastPage(file io.ReaderAt, size int64, magic string) (payload []byte, offset int64, err error) {
	var trailer [trailerBytes]byte
	end := size - int64(trailerBytes)
	if n, err := file.ReadAt(trailer[:], max(end, 0)); n < trailerBytes || string(trailer[4:]) != magic {
		return nil, 0, badPartf("no trailer: %v", err)
	}
	length := int64(binary.LittleEndian.Uint32(trailer[:]))
	payload, err = readPage(nil, file, pageRef{offset: uint64(end - length), size: uint64(length)})
	return payload, end - length, err
}

// readFooter returns the part that a file holds.
func readFooter(file io.ReaderAt, size int64) (*part, error) {
	footer, _, err := readLastPage(file, size, partMagic)
	if err != nil {
		return nil, err
	}
	r := codec.NewReader(footer)
	p := &part{Range: Range{hlc.Timestamp(r.Uvarint()), hlc.Timestamp(r.Uvarint())}, blocks: r.Uvarint(), size: uint64(size)}
	copy(p.chain[:], r.Take(uint64(len(p.chain))))
	for i := range p.roots {
		p.roots[i] = readRefs(nil, &r)
	}
	if !r.Done() || p.After >= p.UpTo || p.blocks == 0 || p.blocks > p.size {
		return nil, badPartf("the footer is malformed")
	}
	return p, nil
}
