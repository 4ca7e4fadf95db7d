package records

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

// Request identifies an operator's request across all the attempts at it, through any nodes. The zero
// Request is one that came with no idempotency key.
type Request [16]byte

// Request identifies a call by its caller, its idempotency key and what it asks for. Leave the reason
// out of what: someone who repeats a command may word that anew.
func (by Author) Request(what ...string) Request {
	if by.IdempotencyKey == "" {
		return Request{}
	}
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q", by.Subject, by.Actor, by.IdempotencyKey, what))
	return Request(sum[:])
}

// ID returns a short form, which is zero only for the zero Request.
func (r Request) ID() uint64 {
	if r == (Request{}) {
		return 0
	}
	return binary.BigEndian.Uint64(r[:]) | 1
}
