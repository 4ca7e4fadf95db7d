package store

import (
	"cmp"
	"encoding/binary"
	"unsafe"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// The first byte of a meta record.
const (
	metaOpMask        = 0x07
	metaUnconditional = 0x08
	metaOverwrite     = 0x10
	metaRestores      = 0x20
	metaRequest       = 0x40
	metaScans         = 0x80
)

// A second byte of flags follows all the rest, if one of these is set.
const (
	metaTxn    = 0x01
	metaIntent = 0x02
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

// appendMeta encodes a change, whole. The fields that repeat from one change to the next come first and
// together, so that they compress to one match.
func appendMeta(dst []byte, c *change.Change) []byte {
	dst = binary.AppendUvarint(appendBeforeReads(dst, c), uint64(len(c.Reads)))
	for _, read := range c.Reads {
		dst = appendRead(dst, c.Version, read)
	}
	return appendAfterReads(dst, c)
}

func appendRead(dst []byte, reader hlc.Timestamp, read change.Ref) []byte {
	return appendOlder(codec.AppendBytes(dst, read.Key), reader, read.Version)
}

func readRead(r *codec.Reader, reader hlc.Timestamp) change.Ref {
	return change.Ref{Key: viewString(r.Bytes()), Version: readOlder(r, reader)}
}

func appendBeforeReads(dst []byte, c *change.Change) []byte {
	flags := byte(c.Op)
	if c.Overwrite {
		flags |= metaOverwrite
	}
	if c.Unconditional {
		flags |= metaUnconditional
	}
	if c.Restores != 0 {
		flags |= metaRestores
	}
	if c.Request != (change.Digest{}) {
		flags |= metaRequest
	}
	if len(c.Scans) > 0 {
		flags |= metaScans
	}
	dst = append(dst, flags)
	for _, field := range [...]string{c.Actor, c.Via, c.Run, c.Rollback, c.Reason, c.Key} {
		dst = codec.AppendBytes(dst, field)
	}
	return appendOlder(dst, c.Version, c.Prev)
}

func appendAfterReads(dst []byte, c *change.Change) []byte {
	if c.Restores != 0 {
		dst = appendOlder(dst, c.Version, c.Restores)
	}
	if c.Request != (change.Digest{}) {
		dst = binary.LittleEndian.AppendUint64(dst, c.Request.ID)
		dst = binary.LittleEndian.AppendUint32(dst, c.Request.Body)
	}
	if len(c.Scans) > 0 {
		dst = binary.AppendUvarint(dst, uint64(len(c.Scans)))
		for _, scan := range c.Scans {
			if scan.IsLookup() {
				for _, text := range [...]string{lookupMark, scan.Field, scan.Equals, scan.From, scan.To} {
					dst = codec.AppendBytes(dst, text)
				}
			}
			dst = codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(dst, scan.Prefix), scan.After), scan.Through)
			dst = appendOlder(dst, c.Version, scan.AsOf)
		}
	}
	var flags byte
	if c.Txn.Commit != 0 {
		flags = metaTxn
	}
	if c.Intent.Name != "" {
		dst = codec.AppendBytes(codec.AppendBytes(append(dst, flags|metaIntent), c.Intent.Name), c.Intent.Args)
	} else if flags != 0 {
		dst = append(dst, flags)
	}
	if c.Txn.Commit != 0 {
		dst = codec.AppendUvarints(dst, uint64(c.Members), uint64(c.Txn.Shard), uint64(c.Version-c.Txn.Commit))
	}
	if len(c.Others) > 0 || c.Attempt != 0 {
		dst = codec.AppendUvarints(dst, c.Attempt, uint64(c.JointReads), uint64(len(c.Others)))
		for _, key := range c.Others {
			dst = codec.AppendBytes(dst, key)
		}
	}
	return dst
}

// lookupMark, since format 3, begins a scan that is a lookup. No prefix can be that.
const lookupMark = "\xff"

func readScan(r *codec.Reader, reader hlc.Timestamp) (s change.Scan) {
	text := func() string { return viewString(r.Bytes()) }
	if s.Prefix = text(); s.Prefix == lookupMark {
		s.Field, s.Equals, s.From, s.To, s.Prefix = text(), text(), text(), text(), text()
	}
	s.After, s.Through, s.AsOf = text(), text(), readOlder(r, reader)
	return s
}

// viewString returns a string that is valid only while data stays unchanged.
func viewString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// decodeMeta fills c, reusing c.Reads. Its strings alias record. With no lenders, the record must be whole.
func decodeMeta(c *change.Change, version hlc.Timestamp, record []byte, from *lenders) (err error) {
	r := codec.NewReader(record)
	flags := r.Byte()
	c.Version, c.Op, c.Overwrite = version, change.Op(flags&metaOpMask), flags&metaOverwrite != 0
	c.Unconditional = flags&metaUnconditional != 0
	c.Actor, c.Via, c.Run = viewString(r.Bytes()), viewString(r.Bytes()), viewString(r.Bytes())
	c.Rollback, c.Reason, c.Key = viewString(r.Bytes()), viewString(r.Bytes()), viewString(r.Bytes())
	c.Prev = readOlder(&r, version)
	c.Reads, c.Scans, c.Restores, c.Request = c.Reads[:0], nil, 0, change.Digest{}
	switch count := r.Uvarint(); {
	case count < borrowedReads:
		for ; count > 0 && !r.Failed(); count-- {
			c.Reads = append(c.Reads, readRead(&r, version))
		}
	case count == borrowedReads:
		if c.Reads, err = from.appendReads(c.Reads, &r, version); err != nil {
			return err
		}
	default:
		r.Fail()
	}
	if flags&metaRestores != 0 {
		c.Restores = readOlder(&r, version)
	}
	if flags&metaRequest != 0 {
		c.Request = change.Digest{ID: r.Uint64(), Body: r.Uint32()}
	}
	if flags&metaScans != 0 {
		for range r.Count() {
			c.Scans = append(c.Scans, readScan(&r, version))
		}
	}
	if flags = 0; r.More() {
		if flags = r.Byte(); flags == 0 || flags > metaTxn|metaIntent {
			r.Fail()
		}
	}
	if c.Intent = (change.Intent{}); flags&metaIntent != 0 {
		c.Intent = change.Intent{Name: viewString(r.Bytes()), Args: viewString(r.Bytes())}
	}
	if c.Txn, c.Members = (change.TxnID{}), 0; flags&metaTxn != 0 {
		c.Members, c.Txn.Shard, c.Txn.Commit = int(r.Uvarint()), uint32(r.Uvarint()), cmp.Or(readOlder(&r, version), version)
	}
	if c.Others, c.Attempt, c.JointReads = nil, 0, 0; r.More() {
		c.Attempt, c.JointReads, c.Others = r.Uvarint(), int(min(r.Uvarint(), borrowedReads)), make([]string, r.Count())
		for i := range c.Others {
			c.Others[i] = viewString(r.Bytes())
		}
	}
	if !r.Done() {
		return codec.Damaged("the change record for %v is malformed", version)
	}
	return nil
}

// describe fills in what a step's meta record tells of it, and reports whether that is well formed.
func (s *step) describe() bool {
	r := codec.NewReader(s.records[metaColumn])
	r.Byte()
	for range fieldCount + 1 { // the indexed fields and the reason
		r.Bytes()
	}
	s.key, s.first, s.borrows = r.Bytes(), r.Uvarint() == 0, r.Uvarint() == borrowedReads
	return !r.Failed()
}
