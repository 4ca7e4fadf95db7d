package auth

import "time"

// Origin names the token with which a join token was made. Whatever revokes the one ends the other.
type Origin struct {
	Subject string    `json:"subject"`
	Token   string    `json:"token,omitempty"`
	Issued  time.Time `json:"issued"`
	// Generation is that of the token's key or, if the cluster did not sign it, the newest at the time.
	Generation uint32 `json:"generation,omitzero"`
	// Provider is the issuer of a provider's token, and Name what that calls the subject.
	Provider string `json:"provider,omitempty"`
	Name     string `json:"name,omitempty"`
	// Lineage is the join token's own.
	Lineage Lineage `json:"lineage,omitzero"`
}

// OriginOf describes a token that has been verified, unless it has been revoked since.
func (s *Signer) OriginOf(c *Claims) (Origin, error) {
	p := s.policy.Load()
	o := Origin{Subject: c.Subject, Token: c.ID, Issued: c.issued.UTC(), Generation: p.Signing.Generation, Lineage: p.lineageFrom(c)}
	if c.provider != nil {
		o.Provider, o.Name = c.provider.Issuer, c.name
	} else {
		o.Generation = min(o.Generation, c.generation)
	}
	return o, p.Refuses(c)
}

// CheckJoinToken returns an error with the code "unauthenticated" once a join token, or its origin, has been revoked.
func (s *Signer) CheckJoinToken(id string, o Origin) error {
	p := s.policy.Load()
	if _, revoked := p.RevokedTokens[id]; revoked {
		return unauthenticatedf("the join token has been revoked")
	}
	if !p.traces(o.Lineage.IssuedBy) {
		return ErrUntraced
	}
	maker := &Claims{ID: o.Token, Subject: o.Subject, issued: o.Issued, generation: o.Generation, name: o.Name}
	if o.Provider != "" {
		maker.provider = p.Provider
	}
	if o.Generation < p.Signing.Oldest || o.Provider != "" && (p.Provider == nil || p.Provider.Issuer != o.Provider) || p.refusesTraced(maker) != nil {
		return unauthenticatedf("the join token was made with a token of %q that has since been revoked or retired; make a new one", o.Subject)
	}
	return p.recalled(id, o.Lineage)
}
