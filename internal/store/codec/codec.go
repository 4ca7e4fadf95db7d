// Package codec holds what the store's formats share: field encodings, the checksum, and the
// error for bytes that are not what was written.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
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
	rest   []byte
	failed bool
}

// NewReader returns a Reader whose results alias data.
func NewReader(data []byte) Reader { return Reader{rest: data} }

// Failed reports whether a field did not fit.
func (r *Reader) Failed() bool { return r.failed }

// More reports whether any bytes are left.
func (r *Reader) More() bool { return len(r.rest) > 0 }

// Len returns how many bytes are left.
func (r *Reader) Len() int { return len(r.rest) }

// Done reports whether the fields used up the buffer exactly.
func (r *Reader) Done() bool { return !r.failed && !r.More() }

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.rest, r.failed = nil, true }

// Take returns the next n bytes.
func (r *Reader) Take(n uint64) []byte {
	if n > uint64(len(r.rest)) {
		r.Fail()
		return nil
	}
	field := r.rest[:n:n]
	r.rest = r.rest[n:]
	return field
}

// Rest returns all that is left.
func (r *Reader) Rest() []byte { return r.Take(uint64(len(r.rest))) }

// Bytes returns a field written by AppendBytes.
func (r *Reader) Bytes() []byte {
	if rest := r.rest; len(rest) > 0 && rest[0] < 0x80 && int(rest[0]) < len(rest) { // nearly every field is short
		end := 1 + int(rest[0])
		r.rest = rest[end:]
		return rest[1:end:end]
	}
	return r.Take(r.Uvarint())
}

// Byte returns the next byte.
func (r *Reader) Byte() byte {
	if field := r.Take(1); field != nil {
		return field[0]
	}
	return 0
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
	n, size := binary.Uvarint(r.rest)
	if size <= 0 {
		r.Fail()
		return 0
	}
	r.rest = r.rest[size:]
	return n
}

// Count returns the length of a list whose items take at least a byte each. It is therefore safe
// to allocate or loop by.
func (r *Reader) Count() int {
	n := r.Uvarint()
	if n > uint64(len(r.rest)) {
		r.Fail()
		return 0
	}
	return int(n)
}
