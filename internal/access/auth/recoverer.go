package auth

import (
	"crypto/sha256"
	"encoding/hex"
	"math"
	"time"
)

const (
	// recovererLasts is how long the token that applied a recovery can finish it, once the recovery has made it void.
	recovererLasts = time.Hour
	// leastSuccessorTTL gives an operator the time to issue everybody's tokens again.
	leastSuccessorTTL = 24 * time.Hour
	// successorSubject stands in for a provider's user, whose name none of the cluster's own tokens may have.
	successorSubject = "admin"
)

// Recoverer is the token that applied a recovery which made all tokens void.
type Recoverer struct {
	// Digest is its SHA-256.
	Digest  string    `json:"digest"`
	Subject string    `json:"subject"`
	Roles   []Role    `json:"roles"`
	Expires time.Time `json:"expires"`
	// With these, whatever would have revoked the token still does.
	ID      string    `json:"id,omitempty"`
	Issued  time.Time `json:"issued"`
	Lineage Lineage   `json:"lineage,omitzero"`
	At      time.Time `json:"at"`
	// Replaced says that the recovery has finished, and has given it a successor. It can then begin no other.
	Replaced bool `json:"replaced,omitzero"`
}

func digestOf(token string) string {
	sum := sha256.Sum256([]byte(token))
	return hex.EncodeToString(sum[:])
}

// VerifyRecovering is Verify, but for the token that may still finish its recovery it returns claims, and as void why it is otherwise refused.
func (s *Signer) VerifyRecovering(token string) (claims *Claims, void, err error) {
	if claims, void = s.Verify(token); void != nil {
		if claims = s.Recoverer(token); claims == nil {
			return nil, nil, void
		}
	}
	return claims, void, nil
}

// VoidAll has p refuse every token so far, as any of them may have been revoked. It notes the one that asks for that.
func (s *Signer) VoidAll(p *Policy, token string, by *Claims) error {
	now := s.now().UTC()
	p.Rotate(s.Stamp())
	err := p.Retire(now)
	p.RestoredAt, p.Signing.Recoverer = later(p.RestoredAt, now), &Recoverer{
		Digest: digestOf(token), Subject: by.Subject, Roles: by.Roles, Expires: by.Expires.UTC(), ID: by.ID, Issued: by.issued.UTC(), Lineage: by.lineage, At: now,
	}
	return err
}

// Recoverer returns the claims with which a void token may still finish its recovery, or nil if it may not.
func (s *Signer) Recoverer(token string) *Claims {
	r := s.policy.Load().Signing.Recoverer
	if r == nil || r.Digest != digestOf(token) {
		return nil
	}
	claims := &Claims{ID: r.ID, Subject: r.Subject, Roles: r.Roles, Expires: r.Expires, issued: r.Issued, lineage: r.Lineage, generation: math.MaxUint32}
	if s.now().Sub(r.At) >= recovererLasts || s.Check(claims) != nil {
		return nil
	}
	return claims
}

// Successor returns the grant of the token that takes the place of the policy's Recoverer, which must not be nil.
func (p *Policy) Successor(now time.Time) Grant {
	r := p.Signing.Recoverer
	g := Grant{Subject: r.Subject, Roles: r.Roles, TTL: max(r.Expires.Sub(now), leastSuccessorTTL)}
	if p.Provider.Owns(g.Subject) {
		g.Subject = successorSubject
	}
	return g
}
