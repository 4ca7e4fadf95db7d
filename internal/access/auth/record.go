package auth

import (
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

// TokenKeyPrefix begins the key of a TokenRecord, which ends with the token's ID.
const TokenKeyPrefix = recantpb.SystemPrefix + "token/"

// TokenRecord is what history keeps of a token. It lacks the signature, so it cannot be used as one.
type TokenRecord struct {
	Subject  string    `json:"subject"`
	Roles    []Role    `json:"roles"`
	Prefixes []string  `json:"prefixes,omitempty"`
	Expires  time.Time `json:"expires"`
	// With these, a repeat of a request that had an idempotency key gets the same token.
	Issued     time.Time `json:"issued,omitzero"`
	Generation uint32    `json:"generation,omitzero"`
	// Lineage is empty in a record of release 0.1.0, and only there.
	Lineage `json:",inline"`
}

// Record returns that of one of the cluster's own tokens.
func (c *Claims) Record() TokenRecord {
	return TokenRecord{c.Subject, c.Roles, c.Prefixes, c.Expires.UTC(), c.issued.UTC(), c.generation, c.Lineage()}
}

// Claims returns those of the token, but for its key.
func (t TokenRecord) Claims(id string) *Claims {
	return &Claims{ID: id, Subject: t.Subject, Roles: t.Roles, Prefixes: t.Prefixes, Expires: t.Expires, issued: t.Issued, generation: t.Generation, lineage: t.Lineage}
}
