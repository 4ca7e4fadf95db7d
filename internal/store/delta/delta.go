// Package delta describes how one byte string becomes another, in a form that is small on disk,
// applies at the speed of a copy, and folds with its neighbours without the bytes it edits.
//
// A delta is a list of edits. Each keeps some bytes of the base, drops some, and inserts some:
//
//	uvarint  keep
//	uvarint  len(insert)<<1 | resizes
//	uvarint  drop, only if resizes is set; otherwise drop = len(insert)
//	bytes    insert
//
// Whatever follows the last edit is kept. Nothing here allocates beyond growing the caller's buffer.
package delta

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
)

// A Delta turns one byte string, its base, into another. The empty Delta changes nothing.
type Delta []byte

var (
	// ErrMalformed means that the bytes are not a delta.
	ErrMalformed = errors.New("malformed delta")
	// ErrShortBase means that a delta reaches past the end of the bytes it was applied to.
	ErrShortBase = errors.New("delta is longer than its base")
)

// maxNumber bounds every number in a delta, so that sums of them cannot overflow.
const maxNumber = math.MaxInt32

type edit struct {
	keep, drop int
	insert     []byte
}

const maxHeaderBytes = 3 * binary.MaxVarintLen64

func (e Edit) appendHeader(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(e.Keep))
	if e.Drop == e.Insert {
		return binary.AppendUvarint(dst, uint64(e.Insert)<<1)
	}
	return binary.AppendUvarint(binary.AppendUvarint(dst, uint64(e.Insert)<<1|1), uint64(e.Drop))
}

// Growth returns how much longer a well-formed delta makes its base.
func (d Delta) Growth() (bytes int) {
	for e := (edit{}); len(d) > 0; bytes += len(e.insert) - e.drop {
		d, _ = d.next(&e)
	}
	return bytes
}

// next decodes d's first edit into e and returns the rest.
func (d Delta) next(e *edit) (Delta, error) {
	keep, d := d.number()
	head, d := d.number()
	size := head >> 1
	drop := size
	if head&1 != 0 {
		drop, d = d.number()
	}
	if keep < 0 || head < 0 || drop < 0 || size > len(d) {
		return nil, ErrMalformed
	}
	e.keep, e.drop, e.insert = keep, drop, d[:size]
	return d[size:], nil
}

// number returns d's first number, or -1 if it has none, and the rest.
func (d Delta) number() (int, Delta) {
	n, width := binary.Uvarint(d)
	if width <= 0 || n > maxNumber {
		return -1, nil
	}
	return int(n), d[width:]
}

// Apply appends to dst what d makes of base. The spare capacity of dst must not overlap base or d.
func Apply(dst, base []byte, d Delta) ([]byte, error) {
	if cap(dst) == len(dst) { // a fresh buffer is sized once, rather than grown edit by edit
		dst = slices.Grow(dst, len(base)+len(d))
	}
	var e edit
	for len(d) > 0 {
		var err error
		if d, err = d.next(&e); err != nil {
			return nil, err
		}
		if e.drop > len(base)-e.keep {
			return nil, ErrShortBase
		}
		dst = append(append(dst, base[:e.keep]...), e.insert...)
		base = base[e.keep+e.drop:]
	}
	return append(dst, base...), nil
}
