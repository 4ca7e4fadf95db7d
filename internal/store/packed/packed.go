// Package packed is a value as history holds it: an earlier value of its key, compressed, and the deltas since. It
// is about a third of the size, and a node can send it without building it.
//
//	uvarint  the value's length
//	bytes    a MinLZ block
//	bytes    a delta, any number of times, the oldest first
//
// Bytes follow their length, as a uvarint.
package packed

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/minio/minlz"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/harbor-mutual/recant/internal/store/delta"
	"github.com/harbor-mutual/recant/recantpb"
)

// Value is a packed value.
type Value []byte

// ErrMalformed means that the bytes are not a packed value.
var ErrMalformed = errors.New("malformed packed value")

// slackBytes is how much longer than its value a packed one may be, as it is if that does not compress.
const slackBytes = 64

// Pack returns the value that some deltas make of a block, or nil if it would be longer packed. room returns
// an empty slice, to which that many bytes will be appended.
func Pack(room func(size int) []byte, block []byte, deltas []delta.Delta) (Value, error) {
	length, err := minlz.DecodedLen(block)
	if err != nil {
		return nil, err
	}
	size := protowire.SizeBytes(len(block))
	for _, d := range deltas {
		if length, err = d.ResultLen(length); err != nil {
			return nil, err
		}
		size += protowire.SizeBytes(len(d))
	}
	if size += protowire.SizeVarint(uint64(length)); size > length+slackBytes {
		return nil, nil
	}
	v := protowire.AppendBytes(binary.AppendUvarint(slices.Grow(room(size), size), uint64(length)), block)
	for _, d := range deltas {
		v = protowire.AppendBytes(v, d)
	}
	return v, nil
}

// Len returns the length that the value says it has. It is zero for none.
func (v Value) Len() int {
	length, _ := binary.Uvarint(v)
	return int(min(length, recantpb.MaxMessageBytes))
}

// Unpacker builds values, with buffers that it reuses.
type Unpacker struct{ value, spare []byte }

// Unpack returns the value, which the caller owns.
func (u *Unpacker) Unpack(v Value) ([]byte, error) { return u.unpack(v, true) }

// Show is Unpack for a value that need last only until the next call.
func (u *Unpacker) Show(v Value) ([]byte, error) { return u.unpack(v, false) }

func (u *Unpacker) unpack(v Value, fresh bool) ([]byte, error) {
	_, start := binary.Uvarint(v)
	if start <= 0 || start == len(v) {
		return nil, ErrMalformed
	}
	var value []byte
	for at := start; at < len(v); {
		part, n := protowire.ConsumeBytes(v[at:])
		if n < 0 {
			return nil, ErrMalformed
		}
		dst, owned := u.spare[:0], fresh && at+n == len(v)
		if owned {
			dst = make([]byte, 0, v.Len())
		}
		var err error
		if at == start {
			value, err = decompress(dst, part)
		} else {
			value, err = delta.Apply(dst, value, part)
		}
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
		}
		if at += n; !owned {
			u.value, u.spare = value, u.value
		}
	}
	if len(value) != v.Len() {
		return nil, ErrMalformed
	}
	return value, nil
}

func decompress(dst, block []byte) ([]byte, error) {
	if length, err := minlz.DecodedLen(block); err == nil && length > recantpb.MaxMessageBytes {
		return nil, minlz.ErrTooLarge
	}
	return minlz.Decode(dst[:cap(dst)], block)
}
