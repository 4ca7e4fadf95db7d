package index

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sort"

	"github.com/harbor-mutual/recant/internal/store/codec"
)

// A table is a run of pages, ordered by a key that each is given. Directory pages list them, and the
// table's root lists those. So any page is two reads away, and the root is a ten-thousandth of the table.
const (
	directoryRefs = 128
	checksumBytes = 4
	// maxPageBytes keeps a damaged reference from claiming all the memory.
	maxPageBytes = 64 << 20
)

// pageRef says where a page lies, with its checksum.
type pageRef struct{ key, offset, size uint64 }

func appendRefs(dst []byte, refs []pageRef) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(refs)))
	var last pageRef
	for _, ref := range refs {
		dst, last = codec.AppendUvarints(dst, ref.key-last.key, ref.offset-last.offset, ref.size), ref
	}
	return dst
}

func readRefs(dst []pageRef, r *codec.Reader) []pageRef {
	var ref pageRef
	for range r.Count() {
		ref = pageRef{ref.key + r.Uvarint(), ref.offset + r.Uvarint(), r.Uvarint()}
		dst = append(dst, ref)
	}
	return dst
}

// pageWriter appends pages to a file. After an error it writes nothing, and keeps that error.
type pageWriter struct {
	out    io.Writer
	offset uint64
	err    error
}

func (w *pageWriter) write(data []byte) {
	if w.offset += uint64(len(data)); w.err == nil {
		_, w.err = w.out.Write(data)
	}
}

// page writes a payload and its checksum. That starts from the offset, so a misplaced page fails it too.
func (w *pageWriter) page(key uint64, payload []byte) pageRef {
	ref := pageRef{key, w.offset, uint64(len(payload)) + checksumBytes}
	w.write(binary.LittleEndian.AppendUint32(payload, codec.Checksum(uint32(ref.offset), payload)))
	return ref
}

// readPage returns a page's payload, in buf if it fits.
func readPage(buf []byte, file io.ReaderAt, ref pageRef) ([]byte, error) {
	if ref.size < checksumBytes || ref.size > maxPageBytes || int64(ref.offset) < 0 {
		return nil, badPartf("a page of %d bytes at %d", ref.size, ref.offset)
	}
	buf = slices.Grow(buf[:0], int(ref.size))[:ref.size]
	if n, err := file.ReadAt(buf, int64(ref.offset)); n < len(buf) {
		if away, ok := errors.AsType[awayError](err); ok {
			return nil, away.error
		}
		return nil, badPartf("reading the page at %d: %v", ref.offset, err)
	}
	payload := buf[:len(buf)-checksumBytes]
	if codec.Checksum(uint32(ref.offset), payload) != binary.LittleEndian.Uint32(buf[len(payload):]) {
		return nil, badPartf("the page at %d fails its checksum", ref.offset)
	}
	return payload, nil
}

type tableWriter struct {
	out             *pageWriter
	directory, root []pageRef
}

// add writes the next page, whose key is no lower than the last one's. It may append to payload.
func (t *tableWriter) add(key uint64, payload []byte) {
	if t.directory = append(t.directory, t.out.page(key, payload)); len(t.directory) == directoryRefs {
		t.finish()
	}
}

// finish writes the directory so far, and returns the root.
func (t *tableWriter) finish() []pageRef {
	if len(t.directory) > 0 {
		t.root = append(t.root, t.out.page(t.directory[0].key, appendRefs(nil, t.directory)))
		t.directory = t.directory[:0]
	}
	return t.root
}

// tableCursor reads a table's pages, forwards only.
type tableCursor struct {
	file io.ReaderAt
	// root and directory list what has not been read or passed over.
	root, directory []pageRef
	refs            []pageRef // the memory of directory

	// key and payload are the current page's.
	key     uint64
	payload []byte
	err     error
}

// lastBelow returns the place of the last reference with a key below the given one, or zero.
func lastBelow(refs []pageRef, key uint64) int {
	return max(sort.Search(len(refs), func(i int) bool { return refs[i].key >= key })-1, 0)
}

// next moves to the next page. It returns false at the end, and on an error.
func (c *tableCursor) next() bool { return c.skipTo(0) }

// skipTo is next, but passes over any page that is followed by another with a key below the given one.
func (c *tableCursor) skipTo(key uint64) bool {
	if c.err != nil {
		return false
	}
	if len(c.root) > 0 && (len(c.directory) == 0 || c.root[0].key < key) {
		i := lastBelow(c.root, key)
		if c.payload, c.err = readPage(c.payload, c.file, c.root[i]); c.err != nil {
			return false
		}
		r := codec.NewReader(c.payload)
		if c.refs = readRefs(c.refs[:0], &r); !r.Done() || len(c.refs) == 0 {
			c.err = badPartf("a directory is malformed")
			return false
		}
		c.root, c.directory = c.root[i+1:], c.refs
	}
	if len(c.directory) == 0 {
		return false
	}
	i := lastBelow(c.directory, key)
	c.key = c.directory[i].key
	c.payload, c.err = readPage(c.payload, c.file, c.directory[i])
	c.directory = c.directory[i+1:]
	return c.err == nil
}
