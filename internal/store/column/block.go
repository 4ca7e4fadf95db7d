package column

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/minio/minlz"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// A raw block is a run of records, each the gap from the version before it, a length and the
// bytes. On disk it lies in a frame: checksum, payload length, first version, packing, payload.
const frameHeaderBytes = 4 + 4 + 8 + 1

// How a frame's payload is packed.
const (
	packedPlain byte = iota
	packedMinLZ
)

var errBadFrame = errors.New("bad checksum or length")

func appendFrame(dst []byte, first hlc.Timestamp, packing byte, payload []byte) []byte {
	start := len(dst)
	dst = binary.LittleEndian.AppendUint32(dst, 0)
	dst = binary.LittleEndian.AppendUint32(dst, uint32(len(payload)))
	dst = binary.LittleEndian.AppendUint64(dst, uint64(first))
	dst = append(append(dst, packing), payload...)
	binary.LittleEndian.PutUint32(dst[start:], codec.Checksum(0, dst[start+4:]))
	return dst
}

type frame struct {
	first   hlc.Timestamp
	packing byte
	payload []byte
}

func (f frame) size() int { return frameHeaderBytes + len(f.payload) }

// parseFrame checks the frame at the start of data.
func parseFrame(data []byte) (frame, error) {
	r := codec.NewReader(data)
	sum, length := r.Uint32(), r.Uint32()
	f := frame{first: hlc.Timestamp(r.Uint64()), packing: r.Byte(), payload: r.Take(uint64(length))}
	if r.Failed() || f.packing > packedMinLZ || sum != codec.Checksum(0, data[4:f.size()]) {
		return frame{}, errBadFrame
	}
	return f, nil
}

// buffers is the scratch space for reading one block.
type buffers struct{ stored, raw []byte }

// unpack returns the raw block in stored, which must be exactly one frame, starting at first.
func (b *buffers) unpack(stored []byte, first hlc.Timestamp) ([]byte, error) {
	f, err := parseFrame(stored)
	if err != nil || f.first != first || f.size() != len(stored) {
		return nil, errBadFrame
	}
	if f.packing == packedPlain {
		return f.payload, nil
	}
	b.raw, err = minlz.Decode(b.raw[:cap(b.raw)], f.payload)
	return b.raw, err
}

func resize(buf []byte, n int) []byte { return slices.Grow(buf[:0], n)[:n] }

// records steps through a raw block.
type records struct {
	r       codec.Reader
	version hlc.Timestamp
	record  []byte
}

func recordsOf(raw []byte) records { return records{r: codec.NewReader(raw)} }

func (rs *records) next() bool {
	if !rs.r.More() {
		return false
	}
	rs.version += hlc.Timestamp(rs.r.Uvarint())
	rs.record = rs.r.Bytes()
	return !rs.r.Failed()
}

// bookmark is a place between two records of a raw block. The zero value is its start.
type bookmark struct {
	after  hlc.Timestamp // the version of the record before
	offset int
}

// appendRecord appends the raw block's record for version, if it has one. It starts from the
// bookmark if it can, and moves it to that record, so reading a block in order passes over it once.
func appendRecord(dst, block []byte, version hlc.Timestamp, mark *bookmark) ([]byte, bool) {
	if mark.after >= version {
		*mark = bookmark{}
	}
	// A random read runs this loop over half a block, so it does not go through records.
	for at, raw := mark.after, block[mark.offset:]; len(raw) > 0 && at < version; {
		gap, n := binary.Uvarint(raw)
		if n <= 0 {
			break
		}
		length, m := binary.Uvarint(raw[n:])
		if m <= 0 || length > uint64(len(raw)-n-m) {
			break
		}
		if at+hlc.Timestamp(gap) == version {
			*mark = bookmark{at, len(block) - len(raw)}
			return append(dst, raw[n+m:][:length]...), true
		}
		at, raw = at+hlc.Timestamp(gap), raw[n+m:][length:]
	}
	return dst, false
}
