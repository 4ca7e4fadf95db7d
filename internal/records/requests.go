package records

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store"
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

// Grants remembers, for as long as a write's idempotency key is, which requests about a group's system
// records have been granted. It lasts for one transaction.
type Grants struct{ retries retryTable }

// Grants is for those who write system records in transactions of their own.
func (s *Records) Grants(g cluster.GroupID, w *store.Writer) Grants {
	return Grants{s.retryTable(g, w)}
}

// Find returns the version at which a request left a record, which is zero if it left it absent.
func (g Grants) Find(key string, request uint64) (version hlc.Timestamp, found bool, err error) {
	return g.retries.result(key, request)
}

// Add notes that a request is granted, whether or not that changed the record.
func (g Grants) Add(key string, request uint64, version hlc.Timestamp) {
	g.retries.addResult(key, request, version)
}
