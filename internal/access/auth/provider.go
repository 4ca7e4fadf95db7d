package auth

import (
	"net/netip"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/recantpb"
)

// maxProviderTokenAge cuts a longer lifetime short, so that a revocation need not be kept for ever.
const maxProviderTokenAge = 24 * time.Hour

// DefaultSubjectPrefix keeps a provider's users apart from the cluster's own subjects. Only settings from format 1 have none.
const DefaultSubjectPrefix = "oidc:"

// Provider is an OpenID Connect provider whose tokens the cluster accepts.
type Provider struct {
	Issuer   string `json:"issuer"`
	Audience string `json:"audience"`
	// A token's subject is SubjectPrefix and then its SubjectClaim, which is "sub" by default.
	SubjectClaim  string `json:"subject_claim,omitempty"`
	SubjectPrefix string `json:"subject_prefix,omitempty"`
	// Clients, besides the audience itself, are those to which a token may have been issued.
	Clients []string `json:"clients,omitempty"`
	// EmailDomains are those in which an address needs no "email_verified", as only the provider's administrators assign them.
	EmailDomains []string `json:"email_domains,omitempty"`
	Rules        []Rule   `json:"rules"`
}

// Rule gives roles to the tokens whose claim is Value, or is a list that holds it.
type Rule struct {
	Claim    string   `json:"claim"`
	Value    string   `json:"value"`
	Roles    []Role   `json:"roles"`
	Prefixes []string `json:"prefixes,omitempty"`
}

func (p *Provider) equal(other *Provider) bool { return reflect.DeepEqual(p, other) }

// CheckProviderURL refuses an address from which signing keys could be altered on their way.
func CheckProviderURL(text string) error {
	u, err := url.Parse(text)
	if err != nil {
		return recantpb.Invalidf("%.200q is not a URL", text)
	}
	ip, _ := netip.ParseAddr(u.Hostname()) // a name is not loopback
	if u.Host == "" || u.User != nil || u.Scheme != "https" && (u.Scheme != "http" || !ip.IsLoopback()) {
		return recantpb.Invalidf("%.200q must be an https URL with no user name, or an http one with a loopback IP address", u.Redacted())
	}
	return nil
}

// builtInSubjects have tokens of which there is no record: the first, and a rescue token.
var builtInSubjects = []string{"admin", rescueSubject}

// IsBuiltIn reports whether a subject has tokens of which there is no record.
func IsBuiltIn(subject string) bool { return slices.Contains(builtInSubjects, subject) }

// Owns reports whether a subject is among those of the provider's users. p may be nil.
func (p *Provider) Owns(subject string) bool {
	return p != nil && p.SubjectPrefix != "" && strings.HasPrefix(subject, p.SubjectPrefix)
}

// CheckOwnSubject refuses a token of the cluster's own for a subject that a provider's user could have.
func (s *Signer) CheckOwnSubject(subject string) error {
	if p := s.policy.Load().Provider; p.Owns(subject) || strings.HasPrefix(subject, DefaultSubjectPrefix) {
		return recantpb.Invalidf("subjects that begin as %q does are kept for an identity provider's users; choose another", subject)
	}
	return nil
}

// IsName reports whether text can name an actor.
func IsName(text string) bool {
	return text != "" && len(text) <= recantpb.MaxNameBytes && !strings.ContainsFunc(text, unicode.IsControl) && strings.TrimSpace(text) == text
}

// claims maps what a verified token says to what it may do.
func (p *Provider) claims(said map[string]any, issued, expires time.Time) (*Claims, error) {
	subjectClaim := p.Naming().Claim
	name, _ := lookUp(said, subjectClaim).(string)
	c := &Claims{Subject: p.SubjectPrefix + name, Expires: expires, issued: issued, name: name, provider: p}
	switch {
	case name == "" || !IsName(c.Subject):
		return nil, unauthenticatedf("the token's claim %q is missing, or cannot name an actor", subjectClaim)
	case IsBuiltIn(c.Subject) || c.Subject == cluster.Actor:
		return nil, unauthenticatedf("%q is one of the cluster's own subjects; an operator must give the provider a subject_prefix", c.Subject)
	case subjectClaim == "email" && !p.vouchesFor(name, said["email_verified"]):
		return nil, unauthenticatedf(`the provider has not verified the token's email address; if it never sends "email_verified", ` +
			`an operator can list the domains whose addresses it assigns in the setting "email_domains"`)
	case issued.IsZero():
		return nil, unauthenticatedf(`the token lacks the claim "iat"`)
	}
	if limit := issued.Add(maxProviderTokenAge); limit.Before(expires) {
		c.Expires = limit
	}
	for _, rule := range p.Rules {
		if !rule.matches(said) {
			continue
		}
		if c.Roles == nil {
			c.Prefixes = rule.Prefixes
		}
		// Otherwise a writer of one prefix who reads everything would write everything.
		if rule.covers(c.Prefixes) {
			c.Roles = append(c.Roles, rule.Roles...)
		}
	}
	if c.Roles == nil {
		return nil, recantpb.Errorf(recantpb.Code_CODE_FORBIDDEN, "%q is signed in, but no rule gives that token a role", c.Subject)
	}
	c.Roles = slices.Compact(slices.Sorted(slices.Values(c.Roles)))
	return c, nil
}

// vouchesFor reports whether an address is its bearer's, given the token's claim "email_verified".
func (p *Provider) vouchesFor(address string, verified any) bool {
	if verified != nil {
		return verified == true || verified == "true" // some providers send text
	}
	_, domain, _ := strings.Cut(address, "@")
	// Case folding alone would take the Kelvin sign for a "k".
	return slices.ContainsFunc(p.EmailDomains, func(own string) bool { return len(own) == len(domain) && strings.EqualFold(own, domain) })
}

// checkClient judges the claim "azp", which names the client that a token was issued to. A token for
// several audiences belongs to that client, which may have been given it only to sign its own user in.
// One for this audience alone was asked for in order to call Recant.
func (p *Provider) checkClient(azp any, audiences []string) error {
	client, _ := azp.(string)
	shared := slices.ContainsFunc(audiences, func(audience string) bool { return audience != p.Audience })
	if azp == nil || client == p.Audience || slices.Contains(p.Clients, client) || !shared && len(p.Clients) == 0 {
		return nil
	}
	return unauthenticatedf(`the token was issued to the client %.100q, which is not in the provider's setting "clients"`, client)
}

func (r Rule) equal(other Rule) bool {
	return r.Claim == other.Claim && r.Value == other.Value && slices.Equal(r.Roles, other.Roles) && slices.Equal(r.Prefixes, other.Prefixes)
}

func (r Rule) matches(said map[string]any) bool {
	claim := lookUp(said, r.Claim)
	list, isList := claim.([]any)
	if !isList {
		list = []any{claim}
	}
	return slices.Contains(list, any(r.Value))
}

// covers reports whether the rule reaches every key that prefixes do.
func (r Rule) covers(prefixes []string) bool {
	reach := Claims{Prefixes: r.Prefixes}
	return !reach.Limited() || len(prefixes) > 0 && !slices.ContainsFunc(prefixes, func(prefix string) bool { return !reach.Covers(prefix) })
}

// lookUp finds a claim by its whole name, which may be a URL, or else by a path such as "realm_access.roles".
// A part of that may have dots too, and shorter parts are tried first.
func lookUp(said map[string]any, name string) any {
	if claim, ok := said[name]; ok || len(said) == 0 {
		return claim
	}
	for dot, c := range name {
		if c != '.' {
			continue
		}
		inner, _ := said[name[:dot]].(map[string]any)
		if claim := lookUp(inner, name[dot+1:]); claim != nil {
			return claim
		}
	}
	return nil
}
