// Package codec holds what the store's formats share: field encodings, the checksum, and the
// error for bytes that are not what was written.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"
)

// ErrDamaged says that stored bytes are missing or are not what was written.
var ErrDamaged = errors.New("stored data is damaged")

// Damaged returns an error that wraps ErrDamaged.
func Damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrDamaged, fmt.Errorf(format, args...))
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum extends a CRC-32C, which starts at zero, over data.
func Checksum(sum uint32, data []byte) uint32 { return crc32.Update(sum, castagnoli, data) }

// AppendBytes appends a field with its length in front.
func AppendBytes[T string | []byte](dst []byte, field T) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(field))), field...)
}

// AppendUvarints appends each number as a varint.
func AppendUvarints(dst []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, n)
	}
	return dst
}

// Reader takes fields from the front of a buffer. After the first one that does not fit, it
// returns zeros and Failed is true, so a decoder checks once, at its end.
type Reader struct {
	// Only at moves, as to store a slice for each field would cost more than to decode it.
	data   []byte
	at     int
	failed bool
}

// NewReader returns a Reader whose results alias data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Failed reports whether a field did not fit.
func (r *Reader) Failed() bool { return r.failed }

// More reports whether any bytes are left.
func (r *Reader) More() bool { return r.at < len(r.data) }

// Len returns how many bytes are left.
func (r *Reader) Len() int { return len(r.data) - r.at }

// Done reports whether the fields used up the buffer exactly.
func (r *Reader) Done() bool { return !r.failed && !r.More() }

// Fail marks the input as malformed.
func (r *Reader) Fail() { *r = Reader{failed: true} }

// Take returns the next n bytes.
func (r *Reader) Take(n uint64) []byte {
	if n > uint64(r.Len()) {
		r.Fail()
		return nil
	}
	start := r.at
	r.at += int(n)
	return r.data[start:r.at:r.at]
}

// Rest returns all that is left.
func (r *Reader) Rest() []byte { return r.Take(uint64(r.Len())) }

// Bytes returns a field written by AppendBytes.
func (r *Reader) Bytes() []byte {
	if data, at := r.data, uint(r.at); at < uint(len(data)) && data[at] < 0x80 { // nearly every field is short
		if end := at + 1 + uint(data[at]); end <= uint(len(data)) {
			r.at = int(end)
			return data[at+1 : end : end]
		}
	}
	return r.Take(r.Uvarint())
}

// Byte returns the next byte.
func (r *Reader) Byte() byte {
	if !r.More() {
		r.Fail()
		return 0
	}
	r.at++
	return r.data[r.at-1]
}

// Uint32 returns a little-endian number.
func (r *Reader) Uint32() uint32 {
	if field := r.Take(4); field != nil {
		return binary.LittleEndian.Uint32(field)
	}
	return 0
}

// Uint64 returns a little-endian number.
func (r *Reader) Uint64() uint64 {
	if field := r.Take(8); field != nil {
		return binary.LittleEndian.Uint64(field)
	}
	return 0
}

// Uvarint returns a varint.
func (r *Reader) Uvarint() uint64 {
	// Distances between versions take three to six bytes, and the end of a loop over them is often mispredicted.
	if at := r.at; at+8 <= len(r.data) {
		word := binary.LittleEndian.Uint64(r.data[at : at+8])
		if ends := ^word & 0x8080808080808080; ends != 0 {
			r.at += bits.TrailingZeros64(ends)>>3 + 1
			word &= ends ^ (ends - 1)
			word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
			word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
			return word&0x0fffffff | word>>32<<28
		}
	}
	n, size := binary.Uvarint(r.data[r.at:])
	if size <= 0 {
		r.Fail()
		return 0
	}
	r.at += size
	return n
}

// Count returns the length of a list whose items take at least a byte each. It is therefore safe
// to allocate or loop by.
func (r *Reader) Count() int {
	n := r.Uvarint()
	if n > uint64(r.Len()) {
		r.Fail()
		return 0
	}
	return int(n)
}
