package auth

import (
	"cmp"
	"crypto/rand"
	"math"
	"slices"
	"time"
)

// namedIssuers is how many of a token's nearest issuers keep their IDs, so that one that is renewed daily does not grow.
const namedIssuers = 8

// Issuer is a token with which something was handed out, or the provider's settings that let its user in.
type Issuer struct {
	// Subject is empty for the provider's settings.
	Subject string `json:"subject,omitempty"`
	// Token is empty for a provider's token and a rescue token, and in an Issuer that stands for several.
	Token string `json:"token,omitempty"`
	// IssuedS is when the token was issued, in Unix seconds. With no Token, it stands for any of the subject's up to then.
	IssuedS int64 `json:"issued_s,omitzero"`
}

// Lineage says whose revocation ends a token. The token carries it, so that judging one needs no record.
type Lineage struct {
	// IssuedBy ends with the token that issued this one. Each was issued by the one before it.
	IssuedBy []Issuer `json:"issued_by,omitempty"`
	// Outlived is the number of recalls that there had been when the last of them was found good.
	Outlived uint64 `json:"outlived,omitzero"`
}

// Recall ends all that a subject, or one token of it, had handed out, and all that those had in turn.
type Recall struct {
	Issuer `json:",inline"`
	// Kept has the IDs of the tokens that it spares, with what they have handed out.
	Kept []string `json:"kept,omitempty"`
	// Number counts the recalls, and Generation is the newest of the signing keys at the time.
	Number     uint64 `json:"number"`
	Generation uint32 `json:"generation,omitzero"`
}

func (r *Recall) names(i Issuer) bool {
	switch {
	case r.Token == "":
		return i.Subject == r.Subject || i.Subject == DefaultSubjectPrefix+r.Subject
	case i.Token == "":
		return i.Subject == r.Subject && r.IssuedS <= i.IssuedS
	}
	return i.Token == r.Token
}

// ends reports whether the recall reaches the token or the settings with an ID.
func (r *Recall) ends(id string, issuedBy []Issuer) bool {
	for _, i := range slices.Backward(issuedBy) {
		if slices.Contains(r.Kept, id) {
			return false
		} else if r.names(i) {
			return true
		}
		id = i.Token
	}
	return false
}

// Recall ends what an issuer has handed out so far, but for the tokens with the IDs in keep. It also spares the
// caller's, which in a young cluster descends from the first token, as all do.
func (p *Policy) Recall(from Issuer, keep []string, caller *Claims) {
	keys := &p.Signing
	keys.Recalled++
	r := Recall{Issuer: from, Kept: keep, Number: keys.Recalled, Generation: keys.Generation}
	if caller.provider != nil { // whoever set it last, its tokens may go back to an earlier setter
		r.Kept = append(slices.Clip(keep), p.ProviderOrigin.ID)
	} else if r.ends(caller.ID, caller.lineage.IssuedBy) {
		r.Kept = append(slices.Clip(keep), caller.ID)
	}
	if r.ends(p.ProviderOrigin.ID, p.ProviderOrigin.SetBy) {
		p.ProviderOrigin.RevokedWith = from.Subject
	}
	if len(r.Kept) == 0 { // so it covers all that an earlier one did
		keys.Recalls = slices.DeleteFunc(keys.Recalls, func(earlier Recall) bool { return earlier.Issuer == from })
	}
	keys.Recalls = append(keys.Recalls, r)
}

// recalled returns why a token has ended with one of its issuers, or nil if it has not.
func (p *Policy) recalled(id string, l Lineage) error {
	for _, r := range slices.Backward(p.Signing.Recalls) {
		switch {
		case r.Number <= l.Outlived || len(l.IssuedBy) == 0:
			return nil
		case !r.ends(id, l.IssuedBy):
		case r.Issuer == anyProvider:
			return unauthenticatedf("the token goes back to a provider's user from before subject_claim was changed; ask an operator for a new one")
		default:
			return unauthenticatedf("the token goes back to a token of %q that has been revoked; ask an operator for a new one", r.Subject)
		}
	}
	return nil
}

// lineageFrom returns that of a token that c issues. The policy must accept c.
func (p *Policy) lineageFrom(c *Claims) Lineage {
	return Lineage{IssuedBy: p.handedOutBy(c), Outlived: p.Signing.Recalled}
}

// handedOutBy returns the issuers of whatever a token hands out.
func (p *Policy) handedOutBy(c *Claims) []Issuer {
	issuers, own := slices.Clone(c.lineage.IssuedBy), Issuer{Subject: c.Subject, Token: c.ID}
	if c.provider != nil {
		issuers = append(slices.Clone(p.ProviderOrigin.SetBy), Issuer{Token: p.ProviderOrigin.ID})
	} else if c.ID != "" {
		own.IssuedS = c.issued.Unix()
	}
	return shortened(append(issuers, own))
}

// shortened leaves one Issuer for each subject among the distant ones. A recall can then end more, but never less.
// The first is left alone, as it shows whether the rest can be traced.
func shortened(issuers []Issuer) []Issuer {
	distant := len(issuers) - namedIssuers
	for at := distant - 1; at > 0; at-- {
		issuers[at].Token = ""
		if later := slices.IndexFunc(issuers[at+1:distant], func(i Issuer) bool { return i.Subject == issuers[at].Subject }); later >= 0 {
			issuers[at+1+later].IssuedS = max(issuers[at+1+later].IssuedS, issuers[at].IssuedS)
			issuers, distant = slices.Delete(issuers, at, at+1), distant-1
		}
	}
	return issuers
}

// ProviderOrigin says who made the provider's settings, which are a way in like any token. Those of format 1 have none.
type ProviderOrigin struct {
	ID    string   `json:"id"`
	SetBy []Issuer `json:"set_by"`
	// FromUntraced may have been set by releases up to 0.4.0, and no longer means anything.
	FromUntraced bool `json:"from_untraced,omitzero"`
	// RevokedWith is the subject whose revocation has ended them.
	RevokedWith string `json:"revoked_with,omitempty"`
}

// SetProvider replaces the provider's settings, or with nil removes them.
func (p *Policy) SetProvider(provider *Provider, caller *Claims) {
	var origin ProviderOrigin
	if provider != nil {
		origin = ProviderOrigin{ID: rand.Text(), SetBy: p.handedOutBy(caller)}
		if p.Provider != nil && provider.keepsOperatorsOf(p.Provider) { // so whoever keeps these settings keeps what those users have issued
			origin.ID = cmp.Or(p.ProviderOrigin.ID, origin.ID)
		}
	}
	p.rememberNaming(provider)
	p.Provider, p.ProviderOrigin = provider, origin
}

// keepsOperatorsOf reports whether all that made a user an operator in earlier settings is still there.
func (p *Provider) keepsOperatorsOf(old *Provider) bool {
	lacks := func(list []string) func(string) bool {
		return func(item string) bool { return !slices.Contains(list, item) }
	}
	if rules := old.operatorRules(); len(p.Rules) < len(rules) || !slices.EqualFunc(p.Rules[:len(rules)], rules, Rule.equal) {
		return false
	}
	return p.Issuer == old.Issuer && p.Audience == old.Audience && p.Naming().Claim == old.Naming().Claim &&
		(len(old.Clients) == 0) == (len(p.Clients) == 0) && // with none, any client is accepted
		!slices.ContainsFunc(old.Clients, lacks(p.Clients)) && !slices.ContainsFunc(old.EmailDomains, lacks(p.EmailDomains))
}

// operatorRules returns the rules up to the last that makes an operator. A user's first match sets
// their prefixes, so each of these bears on who is one. A later rule can only add roles.
func (p *Provider) operatorRules() []Rule {
	rules := p.Rules
	for len(rules) > 0 && !slices.Contains(rules[len(rules)-1].Roles, Operator) {
		rules = rules[:len(rules)-1]
	}
	return rules
}

// IssuerOf describes the token with an ID for a recall.
func IssuerOf(subject, id string, issued time.Time) Issuer {
	if issued.IsZero() { // one of format 1 always keeps its ID
		return Issuer{Subject: subject, Token: id, IssuedS: math.MaxInt64}
	}
	return Issuer{Subject: subject, Token: id, IssuedS: issued.Unix()}
}
