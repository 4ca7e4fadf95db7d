package auth

import (
	"testing"
	"time"
)

var ordered = time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC)

func policyWithProvider(t *testing.T) *Policy {
	p, err := ParsePolicy(nil, "c")
	if err != nil {
		t.Fatal(err)
	}
	p.SetProvider(&Provider{Issuer: "https://provider.test", SubjectPrefix: DefaultSubjectPrefix, Rules: []Rule{{Roles: []Role{Operator}}}}, &Claims{Subject: "admin"})
	return p
}

func olgasToken() *Claims {
	return TokenRecord{Subject: "olga", Roles: []Role{Operator}, Issued: ordered.Add(-time.Hour), Expires: ordered.Add(time.Hour), Lineage: Lineage{IssuedBy: byAdmin.SetBy}}.Claims("O")
}

func TestALostOrderIsTrustedOnlyIfNothingHasEndedItsGiver(t *testing.T) {
	later := ordered.Add(time.Minute)
	for name, c := range map[string]struct {
		giver string
		since func(*Policy)
	}{
		"revoked by subject":                 {"olga", func(p *Policy) { p.RevokedSubjects["olga"] = later }},
		"revoked by ID, and expired since":   {"olga", func(p *Policy) { p.Recall(IssuerOf("olga", "O", ordered), nil, &Claims{}) }},
		"the first token's key is retired":   {"admin", func(p *Policy) { p.Signing.Oldest = 1 }},
		"a user is revoked by a bare name":   {"oidc:ann", func(p *Policy) { p.RevokedSubjects["ann"] = later }},
		"a user's provider has been removed": {"oidc:ann", func(p *Policy) { p.SetProvider(nil, &Claims{}) }},
	} {
		p, g := policyWithProvider(t), Giver{Subject: c.giver, At: ordered, Then: policyWithProvider(t), Tokens: []*Claims{olgasToken()}}
		if !p.Trusts(g) {
			t.Errorf("%s: not trusted before that", name)
		}
		if c.since(p); p.Trusts(g) {
			t.Errorf("%s: still trusted", name)
		}
	}
	if p := policyWithProvider(t); p.Trusts(Giver{Subject: "eve", At: ordered, Then: p}) {
		t.Error("a subject with no known token is trusted")
	}
}

func TestTheRevocationsOfAnOperatorWhoHasExpiredLeaveAWayIn(t *testing.T) {
	for subject, want := range map[string]bool{"job": true, "admin": false} { // admin set the provider
		p, g := policyWithProvider(t), Giver{Subject: "olga", At: ordered, Then: policyWithProvider(t), Tokens: []*Claims{olgasToken()}}
		r := &Revocation{Subjects: map[string]time.Time{subject: ordered}, Recalls: []Recall{{Issuer: Issuer{Subject: subject}}}}
		if p.Has(r, g.Then) || p.Replay(r, g, ordered.Add(48*time.Hour)) != want || want && !p.Has(r, g.Then) {
			t.Errorf("the revocation of %s should be replayed: %t", subject, want)
		}
	}
}
