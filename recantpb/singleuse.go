package recantpb

import "encoding/binary"

// A write's idempotency key is single-use if it has SingleUseKeyBytes and begins with SingleUsePrefix. Its sender
// promises that the rest is random, and that the key goes with no other write. A node then needs no row to
// remember a conditional write. No text is such a key, as the prefix is not UTF-8.
const (
	SingleUsePrefix   = "\xffone"
	SingleUseKeyBytes = 20
)

// IsSingleUse reports whether an idempotency key makes that promise.
func IsSingleUse(key []byte) bool {
	return len(key) == SingleUseKeyBytes && string(key[:len(SingleUsePrefix)]) == SingleUsePrefix
}

// DatedPrefix begins a dated key, which is a single-use one for a write that has no condition. It goes on with a recent version, such as
// the sender's causal token, in 8 big-endian bytes. If the record has not changed since that, a node needs no row for this write either.
// Any version is safe.
const DatedPrefix = "\xffaft"

// DateKey makes a single-use key a dated one.
func DateKey(key []byte, version uint64) {
	binary.BigEndian.PutUint64(key[copy(key, DatedPrefix):], version)
}

// DateOf returns the version in a dated key.
func DateOf(key []byte) (version uint64, dated bool) {
	if len(key) != SingleUseKeyBytes || string(key[:len(DatedPrefix)]) != DatedPrefix {
		return 0, false
	}
	return binary.BigEndian.Uint64(key[len(DatedPrefix):]), true
}
