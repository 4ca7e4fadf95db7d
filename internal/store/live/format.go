package live

import (
	"encoding/binary"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// docs/storage.md has the formats. A list with another header is taken for none, as history can
// give the live state again.
const (
	listHeader = "RECANTL\x02"
	sumBytes   = 4
	// An index has a block's first version and its offset, for each block.
	indexEntryBytes = 8 + 4
)

// seal fills in the checksum for which data has left room at its start.
func seal(data []byte) []byte {
	binary.LittleEndian.PutUint32(data, codec.Checksum(0, data[sumBytes:]))
	return data
}

// unseal returns a reader of what follows the checksum. It has failed if that is wrong.
func unseal(data []byte) codec.Reader {
	r := codec.NewReader(data)
	if sum := r.Uint32(); r.Failed() || sum != codec.Checksum(0, data[sumBytes:]) {
		r.Fail()
	}
	return r
}

// encode leaves out a file that is still being built.
func (l *list) encode() []byte {
	out := append(make([]byte, sumBytes), listHeader...)
	out = codec.AppendBytes(binary.AppendUvarint(out, uint64(l.floor)), l.proof)
	for _, p := range l.parts {
		if s := p.file.size.Load(); s.finished {
			out = codec.AppendUvarints(out, uint64(p.after), uint64(p.upTo), p.file.number,
				uint64(s.records), uint64(s.end), uint64(s.blocks), uint64(s.indexSum))
		}
	}
	return seal(out)
}

// decodeList returns an empty list for anything but what encode returned.
func (d *Dir) decodeList(data []byte) *list {
	r := unseal(data)
	if string(r.Take(uint64(len(listHeader)))) != listHeader {
		r.Fail()
	}
	l := &list{floor: hlc.Timestamp(r.Uvarint()), proof: r.Bytes()}
	for end := hlc.Timestamp(0); r.More(); {
		p := part{after: hlc.Timestamp(r.Uvarint()), upTo: hlc.Timestamp(r.Uvarint()), file: d.newFile(r.Uvarint())}
		records, bytes, blocks, indexSum := r.Uvarint(), r.Uvarint(), r.Uvarint(), r.Uvarint()
		if p.after < end || p.upTo <= p.after || bytes > maxOffset || records > bytes || blocks > records {
			r.Fail()
		}
		p.file.size.Store(&size{records: int(records), end: int64(bytes), blocks: int(blocks), indexSum: uint32(indexSum), finished: true})
		l.parts, end = append(l.parts, p), p.upTo
	}
	if !r.Done() {
		return &list{}
	}
	return l
}

// index is a file's entries, as they are stored.
type index []byte

func (x index) blocks() int { return len(x) / indexEntryBytes }

func (x index) first(block int) hlc.Timestamp {
	return hlc.Timestamp(binary.LittleEndian.Uint64(x[block*indexEntryBytes:]))
}

func (x index) offset(block int) int64 {
	return int64(binary.LittleEndian.Uint32(x[block*indexEntryBytes+8:]))
}

func (x index) with(first hlc.Timestamp, offset int64) index {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(x, uint64(first)), uint32(offset))
}

// eachInBlock visits a block's records, and reports whether it is sound. If its checksum is wrong it visits none.
func eachInBlock(block []byte, visit Visitor) bool {
	r := unseal(block)
	for version := hlc.Timestamp(0); r.More(); {
		version += hlc.Timestamp(r.Uvarint())
		if record := r.Bytes(); !r.Failed() {
			visit(version, record)
		}
	}
	return r.Done()
}
