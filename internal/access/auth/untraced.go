package auth

import "slices"

// Release 0.1.0 noted nobody's issuer, in a token or in a provider's settings. Revoking the issuer could not end those, so
// they are refused, with all that goes back to them.

// ErrUntraced refuses such a token.
var ErrUntraced = unauthenticatedf("the token goes back to one that release 0.1.0 issued, which cannot be traced; ask an operator for a new one. " +
	"An operator can use the cluster's first token, or start a node with --rescue")

// untracedProviderID is what releases up to 0.4.0 called such settings, among a token's issuers.
const untracedProviderID = "format-1"

// needsNoIssuer reports whether a subject's token may be the cluster's first, a rescue token, or the one that a recovery gave out.
// Such a recovery, like a restore, has voided all of release 0.1.0's. One of those that has a built-in subject needs RevokeUntraced.
func (p *Policy) needsNoIssuer(subject string) bool {
	return IsBuiltIn(subject) || !p.RestoredAt.IsZero()
}

func (p *Policy) traces(issuers []Issuer) bool {
	return len(issuers) > 0 && p.needsNoIssuer(issuers[0].Subject) &&
		!slices.ContainsFunc(issuers, func(i Issuer) bool { return i.Token == untracedProviderID })
}

func (p *Policy) checkTraced(c *Claims) error {
	switch {
	case c.provider != nil && (c.provider.SubjectPrefix == "" || !p.traces(p.ProviderOrigin.SetBy)):
		return unauthenticatedf("the identity provider's settings go back to release 0.1.0, and cannot be traced; an operator must set them again")
	case c.provider != nil, p.traces(c.lineage.IssuedBy), len(c.lineage.IssuedBy) == 0 && p.needsNoIssuer(c.Subject):
		return nil
	}
	return ErrUntraced
}

// PassesForFirst reports whether release 0.1.0 issued the token, under a subject that hides it. The first token has no record.
func (t TokenRecord) PassesForFirst() bool { return len(t.IssuedBy) == 0 && IsBuiltIn(t.Subject) }

// RevokeUntraced ends such a token and all that goes back to it, whoever asks. It reports whether that had yet to be done.
func (p *Policy) RevokeUntraced(id string, t TokenRecord) (changed bool) {
	from := IssuerOf(t.Subject, id, t.Issued)
	if slices.ContainsFunc(p.Signing.Recalls, func(r Recall) bool { return r.Issuer == from && len(r.Kept) == 0 }) {
		return false
	}
	p.RevokedTokens[id] = t.Expires
	p.Recall(from, nil, new(Claims))
	return true
}
