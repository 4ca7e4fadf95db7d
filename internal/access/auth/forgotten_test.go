package auth

import (
	"testing"
	"time"
)

func TestAProvidersRevokedTokenStaysVoidIfKeysAreRetiredWhileTheClocksAreAhead(t *testing.T) {
	now := time.Now()
	p := &Policy{Provider: &Provider{SubjectPrefix: DefaultSubjectPrefix}, ProviderOrigin: byAdmin, RevokedSubjects: map[string]time.Time{"oidc:ann": now}}
	p.Rotate(now.Add(time.Second))
	if err := p.Retire(now.Add(48 * time.Hour)); err != nil {
		t.Fatal(err)
	}
	for age, void := range map[time.Duration]bool{time.Minute: true, -2 * maxProviderLead: false} {
		if err := p.Refuses(&Claims{Subject: "oidc:ann", name: "ann", provider: p.Provider, issued: now.Add(-age)}); (err != nil) != void {
			t.Errorf("a token from %v before the revocation: %v", age, err)
		}
	}
}

func TestAnEditThatMayShutAnOperatorOutKeepsNoneOfTheirTokens(t *testing.T) {
	operators := Rule{Claim: "groups", Value: "ops", Roles: []Role{Operator}}
	brokers := Rule{Claim: "groups", Value: "brokers", Roles: []Role{Reader}, Prefixes: []string{"broker/"}}
	for name, c := range map[string]struct {
		edited Provider
		keeps  bool
	}{
		"a later rule":          {Provider{Rules: []Rule{operators, brokers}}, true},
		"the default, spelled":  {Provider{SubjectClaim: "sub", Rules: []Rule{operators}}, true},
		"a first client":        {Provider{Clients: []string{"console"}, Rules: []Rule{operators}}, false},
		"another subject claim": {Provider{SubjectClaim: "email", Rules: []Rule{operators}}, false},
		"an earlier limit":      {Provider{Rules: []Rule{brokers, operators}}, false},
	} {
		if !c.edited.keepsOperatorsOf(&c.edited) || c.edited.keepsOperatorsOf(&Provider{Rules: []Rule{operators}}) != c.keeps {
			t.Errorf("%s: want %v", name, c.keeps)
		}
	}
}

// A user's first match sets their prefixes, so any rule before an operators' one can shut them out.
func TestAnEditOfEarlierRulesKeepsNoOperatorsTokens(t *testing.T) {
	rule := func(value string, role Role, prefixes ...string) Rule {
		return Rule{Claim: "groups", Value: value, Roles: []Role{role}, Prefixes: prefixes}
	}
	staff, temps, ops, policyOps := rule("staff", Reader), rule("temps", Reader, "faq/"), rule("ops", Operator), rule("ops", Operator, "policy/")
	for name, c := range map[string]struct {
		old, edited []Rule
		keeps       bool
	}{
		"a wider rule put first":  {[]Rule{policyOps}, []Rule{staff, policyOps}, false},
		"earlier rules swapped":   {[]Rule{staff, temps, ops}, []Rule{temps, staff, ops}, false},
		"an earlier rule deleted": {[]Rule{staff, temps, ops}, []Rule{temps, ops}, false},
		"later rules edited":      {[]Rule{staff, ops, temps}, []Rule{staff, ops, policyOps}, true},
	} {
		if (&Provider{Rules: c.edited}).keepsOperatorsOf(&Provider{Rules: c.old}) != c.keeps {
			t.Errorf("%s: want %v", name, c.keeps)
		}
	}
}

// Release 0.2.0 let the claim change, and stored this recall.
func TestANewSubjectClaimEndsWhatTheUsersHandedOut(t *testing.T) {
	s, idp := trusting(t, time.Now)
	_, first, _ := issuedBy(s, nil, "admin")
	own, _, _ := issuedBy(s, first, "own")
	theirs, _, _ := issuedBy(s, wantCode(t, s, "ann", idp.Token(staff), accepted), "job")
	wantCode(t, s, "before", theirs, accepted)
	edit(t, s, func(p *Policy) { p.Recall(anyProvider, nil, first) })
	wantCode(t, s, "a user's", theirs, unauthenticated)
	wantCode(t, s, "an operator's", own, accepted)
}
