package auth

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

// Naming is how a provider's settings make a subject of a token. It is fixed once set, but settings of release 0.1.0 get a prefix
// later, a claim that users can edit may be corrected, and 0.2.0 let it change. Revocations go by subject, so the policy remembers each that it has had.
type Naming struct {
	Claim  string `json:"claim"`
	Prefix string `json:"prefix"`
}

// Naming returns that of the settings.
func (p *Provider) Naming() Naming { return Naming{cmp.Or(p.SubjectClaim, "sub"), p.SubjectPrefix} }

// namings ends with that of the provider, or of the last one that there was.
func (p *Policy) namings() []Naming {
	if p.Provider == nil {
		return p.FormerNamings
	}
	return append(slices.Clip(p.FormerNamings), p.Provider.Naming())
}

// Naming returns that of the provider, or of the last one that there was.
func (p *Policy) Naming() (_ Naming, set bool) {
	if all := p.namings(); len(all) > 0 {
		return all[len(all)-1], true
	}
	return Naming{}, false
}

// rememberNaming comes before the provider is replaced.
func (p *Policy) rememberNaming(next *Provider) {
	p.FormerNamings = slices.DeleteFunc(slices.Clone(p.namings()), func(n Naming) bool { return next != nil && n == next.Naming() })
}

// anyProvider, in a recall, names all of the provider's settings that there have been.
var anyProvider Issuer

// CheckNewClaim says whether a caller may give the provider's users names that have nothing to do with their earlier ones.
func (p *Policy) CheckNewClaim(prefix string, caller *Claims) error {
	for _, old := range p.namings() {
		if old.Prefix != "" && (strings.HasPrefix(prefix, old.Prefix) || strings.HasPrefix(old.Prefix, prefix)) {
			return recantpb.Invalidf("under a new subject_claim, a user could get the name that another has in history; "+
				"give a new subject_prefix too, which neither begins with %q nor is the beginning of that", old.Prefix)
		}
	}
	if (&Recall{Issuer: anyProvider}).ends(caller.ID, caller.lineage.IssuedBy) || caller.provider != nil {
		return recantpb.Invalidf("a new subject_claim ends all that the provider's users have handed out; use an operator's token that does not go back to one of them, or a rescue token")
	}
	return nil
}

// ChangesClaim reports whether settings name users by another claim than the last ones did.
func (p *Policy) ChangesClaim(next *Provider) bool {
	old, set := p.Naming()
	return set && old.Claim != next.Naming().Claim
}

// RecallUsers ends what the provider's users have handed out. Under a new claim, revoking a user would miss that.
func (p *Policy) RecallUsers(caller *Claims) { p.Recall(anyProvider, nil, caller) }

// Accepts judges one of the cluster's own tokens by its record, expiry aside.
func (p *Policy) Accepts(id, subject string, issued time.Time, generation uint32, l Lineage) bool {
	return p.Refuses(&Claims{ID: id, Subject: subject, issued: issued, generation: generation, lineage: l}) == nil
}

// revocableAs returns the subjects whose revocation covers a token.
func (p *Policy) revocableAs(c *Claims) (subjects []string) {
	if c.provider == nil {
		return []string{c.Subject}
	}
	add := func(subject, prefix, name string) {
		subjects = append(subjects, subject)
		// An operator who has chosen no prefix may not think of it, and the revocation would then stop nobody.
		if prefix == DefaultSubjectPrefix {
			subjects = append(subjects, name)
		}
	}
	add(c.Subject, c.provider.SubjectPrefix, c.name)
	p.eachFormerName(c, func(prefix, name string) { add(prefix+name, prefix, name) })
	return subjects
}

// eachFormerName visits what earlier settings would have called the user of a provider's token.
func (p *Policy) eachFormerName(c *Claims, visit func(prefix, name string)) {
	var said map[string]any
	if len(p.FormerNamings) > 0 {
		_ = json.Unmarshal(c.said, &said) // it was read when the token was verified; a join token's maker has none
	}
	for _, former := range p.FormerNamings {
		if name, _ := lookUp(said, former.Claim).(string); name != "" {
			visit(former.Prefix, name)
		}
	}
}

// FormerSubjects returns the subjects that a provider's token would have had under earlier settings. Other tokens have none.
func (s *Signer) FormerSubjects(c *Claims) (subjects []string) {
	s.policy.Load().eachFormerName(c, func(prefix, name string) { subjects = append(subjects, prefix+name) })
	return subjects
}

// Aliases returns a subject, and what a provider's user of that name has been called under other prefixes.
func (p *Policy) Aliases(subject string) []string {
	var prefixes, names []string
	for _, naming := range p.namings() {
		prefixes = append(prefixes, naming.Prefix)
		if name, ok := strings.CutPrefix(subject, naming.Prefix); ok && naming.Prefix != "" {
			names = append(names, name)
		}
	}
	if len(names) == 0 && (slices.Contains(prefixes, "") || slices.Contains(prefixes, DefaultSubjectPrefix)) {
		names = []string{subject}
	}
	aliases := []string{subject}
	for _, name := range names {
		for _, prefix := range prefixes {
			// A recall covers the default prefix by itself.
			if alias := prefix + name; IsName(alias) && !IsBuiltIn(alias) && alias != DefaultSubjectPrefix+subject && !slices.Contains(aliases, alias) {
				aliases = append(aliases, alias)
			}
		}
	}
	return aliases
}
