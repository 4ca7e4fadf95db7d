package auth

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"
	"time"
)

// Naming is how a provider's settings make a subject of a token. It is fixed once set, but settings of release 0.1.0
// get a prefix later, and 0.2.0 let it change. Revocations go by subject, so the policy remembers each that it has had.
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

// anyProvider, in a recall, names all of the provider's settings that there have been. Only release 0.2.0 made those.
var anyProvider Issuer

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

// Aliases returns those of the adopted policy.
func (s *Signer) Aliases(subject string) []string { return s.policy.Load().Aliases(subject) }
