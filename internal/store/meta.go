package store

import (
	"encoding/binary"
	"unsafe"

	"github.com/harbor-mutual/recant/internal/change"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// The first byte of a meta record.
const (
	metaOpMask    = 0x0f
	metaOverwrite = 0x10
	metaRestores  = 0x20
	metaRequest   = 0x40
)

// appendOlder encodes a version below base as the distance to it, and no version as zero.
// Neighbouring keys that were last written together have the same distance, which compresses.
func appendOlder(dst []byte, base, older hlc.Timestamp) []byte {
	if older == 0 {
		return append(dst, 0)
	}
	return binary.AppendUvarint(dst, uint64(base-older))
}

// readOlder decodes appendOlder. The result is below base, so walks along such versions end.
func readOlder(r *codec.Reader, base hlc.Timestamp) hlc.Timestamp {
	distance := hlc.Timestamp(r.Uvarint())
	if distance == 0 {
		return 0
	}
	if distance >= base {
		r.Fail()
		return 0
	}
	return base - distance
}

// appendMeta encodes a change. The fields that repeat from one change to the next come first and
// together, so that they compress to one match.
func appendMeta(dst []byte, c *change.Change) []byte {
	flags := byte(c.Op)
	if c.Overwrite {
		flags |= metaOverwrite
	}
	if c.Restores != 0 {
		flags |= metaRestores
	}
	if c.Request != (change.Digest{}) {
		flags |= metaRequest
	}
	dst = append(dst, flags)
	for _, field := range [...]string{c.Actor, c.Via, c.Run, c.Rollback, c.Reason, c.Key} {
		dst = codec.AppendBytes(dst, field)
	}
	dst = appendOlder(dst, c.Version, c.Prev)
	dst = binary.AppendUvarint(dst, uint64(len(c.Reads)))
	for _, read := range c.Reads {
		dst = appendOlder(codec.AppendBytes(dst, read.Key), c.Version, read.Version)
	}
	if flags&metaRestores != 0 {
		dst = appendOlder(dst, c.Version, c.Restores)
	}
	if flags&metaRequest != 0 {
		dst = binary.LittleEndian.AppendUint64(dst, c.Request.ID)
		dst = binary.LittleEndian.AppendUint32(dst, c.Request.Body)
	}
	return dst
}

// viewString returns a string that is valid only while data stays unchanged.
func viewString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// decodeMeta fills c, reusing c.Reads. Its strings alias record.
func decodeMeta(c *change.Change, version hlc.Timestamp, record []byte) error {
	r := codec.NewReader(record)
	flags := r.Byte()
	c.Version, c.Op, c.Overwrite = version, change.Op(flags&metaOpMask), flags&metaOverwrite != 0
	c.Actor, c.Via, c.Run = viewString(r.Bytes()), viewString(r.Bytes()), viewString(r.Bytes())
	c.Rollback, c.Reason, c.Key = viewString(r.Bytes()), viewString(r.Bytes()), viewString(r.Bytes())
	c.Prev = readOlder(&r, version)
	c.Reads, c.Restores, c.Request = c.Reads[:0], 0, change.Digest{}
	for range r.Count() {
		c.Reads = append(c.Reads, change.Ref{Key: viewString(r.Bytes()), Version: readOlder(&r, version)})
	}
	if flags&metaRestores != 0 {
		c.Restores = readOlder(&r, version)
	}
	if flags&metaRequest != 0 {
		c.Request = change.Digest{ID: r.Uint64(), Body: r.Uint32()}
	}
	if !r.Done() {
		return codec.Damaged("the change record for %v is malformed", version)
	}
	return nil
}

// metaKey returns the key in a meta record, which it aliases, and whether it has no earlier version.
func metaKey(record []byte) (key []byte, first, ok bool) {
	r := codec.NewReader(record)
	r.Byte()
	for range fieldCount + 1 { // the indexed fields and the reason
		r.Bytes()
	}
	key, first = r.Bytes(), r.Uvarint() == 0
	return key, first, !r.Failed()
}
