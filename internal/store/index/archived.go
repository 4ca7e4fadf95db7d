package index

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// A part whose history has left the disk follows it to the archive. A stub stays in its place, with the part's totals and
// footer, and a ticket for the rest.

const stubMagic = "RECANTA\x01"

// ErrLost says that the archive no longer has a part, which is then built again.
var ErrLost = errors.New("the archive has lost it")

// stub says where a part's bytes are.
type stub struct {
	// The file has those from keptFrom on.
	keptFrom int64
	ticket   []byte
}

// Archive has upload store the first part that ends at or below a time and is still on the disk. It reports whether there was one.
func (x *Index) Archive(upTo hlc.Timestamp, upload func(io.Reader) (ticket []byte, _ error)) (worked bool, _ error) {
	list, err := x.load()
	if err != nil {
		return false, err
	}
	i := slices.IndexFunc(list.parts, func(p *part) bool { return p.inFile() && p.stub == nil && p.UpTo <= upTo })
	if i < 0 {
		return false, nil
	}
	p := list.parts[i]
	file, err := x.open(p)
	if errors.Is(err, errBadPart) {
		return true, x.discard(p, err)
	} else if err != nil {
		return false, err
	}
	defer file.Close()
	left := *p
	left.stub = &stub{}
	if left.stub.ticket, err = upload(io.NewSectionReader(file, 0, int64(p.size))); err != nil {
		return false, err
	}
	for _, directory := range slices.Concat(p.roots[:totalsTable]...) {
		left.stub.keptFrom = max(left.stub.keptFrom, int64(directory.offset+directory.size))
	}
	return true, x.addFile(list.epoch, func(w io.Writer) (*part, error) { return &left, left.writeStub(w, file) })
}

func (p *part) writeStub(w io.Writer, whole io.ReaderAt) error {
	kept := make([]byte, int64(p.size)-p.stub.keptFrom)
	if n, err := whole.ReadAt(kept, p.stub.keptFrom); n < len(kept) {
		return err
	}
	out := &pageWriter{out: w}
	out.write(kept)
	out.end(append(binary.AppendUvarint(nil, uint64(p.stub.keptFrom)), p.stub.ticket...), stubMagic)
	return out.err
}

// readStub is readFooter for a stub's file.
func readStub(file vfs.File, size int64) (*part, error) {
	page, keptBytes, err := readLastPage(file, size, stubMagic)
	if err != nil {
		return nil, err
	}
	r := codec.NewReader(page)
	s := &stub{int64(r.Uvarint()), r.Rest()}
	p, err := readFooter(stubFile{file, s.keptFrom, func([]byte, int64) error { return ErrLost }}, s.keptFrom+keptBytes)
	if err == nil {
		p.stub = s
	}
	return p, err
}

// stubFile reads as the whole part would.
type stubFile struct {
	vfs.File
	keptFrom int64
	archived func(buf []byte, offset int64) error
}

// awayError is the failure of an archive that may yet answer.
type awayError struct{ error }

func (f stubFile) ReadAt(buf []byte, offset int64) (int, error) {
	if offset >= f.keptFrom {
		return f.File.ReadAt(buf, offset-f.keptFrom)
	}
	switch err := f.archived(buf, offset); {
	case err == nil:
		return len(buf), nil
	case errors.Is(err, ErrLost):
		return 0, err
	default:
		return 0, awayError{err}
	}
}
