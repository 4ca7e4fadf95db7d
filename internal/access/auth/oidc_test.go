package auth

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/access/auth/authtest"
	"github.com/harbor-mutual/recant/recantpb"
)

type said = map[string]any

var staff = said{"groups": []string{"staff"}}

func trusting(t *testing.T, now func() time.Time) (*Signer, *authtest.Provider) {
	s, idp := NewSigner(testKey(1), "c1", now), authtest.Start(t)
	edit(t, s, func(p *Policy) {
		p.ProviderOrigin = byAdmin
		p.Provider = &Provider{Issuer: idp.Issuer, Audience: authtest.Audience, SubjectPrefix: "sso:", Rules: []Rule{
			{Claim: "groups", Value: "rates", Roles: []Role{Writer}, Prefixes: []string{"rate/"}},
			{Claim: "groups", Value: "staff", Roles: []Role{Reader}},
			{Claim: "groups", Value: "claims", Roles: []Role{Writer}, Prefixes: []string{"claim/"}},
			{Claim: "realm.roles", Value: "audit", Roles: []Role{Auditor}},
			{Claim: "https://example.com/team", Value: "ops", Roles: []Role{Operator}},
		}}
	})
	return s, idp
}

func TestClaimsMapToRoles(t *testing.T) {
	s, idp := trusting(t, time.Now)
	for want, claims := range map[string]said{
		"[reader] []":             staff,
		"[writer] [claim/]":       {"groups": "claims"},
		"[reader writer] [rate/]": {"groups": []any{"staff", 7, said{}, "rates"}},
		"[writer] [rate/]":        {"groups": []string{"claims", "rates"}},
		"[auditor reader] []":     {"groups": []string{"staff", "claims"}, "realm": said{"roles": []string{"audit"}}},
		"[operator] []":           {"https://example.com/team": "ops"},
	} {
		c := wantCode(t, s, want, idp.Token(claims), accepted)
		if got := fmt.Sprint(c.Roles, c.Prefixes); got != want || c.Subject != "sso:ann" {
			t.Errorf("%v: %s has %s, want %s", claims, c.Subject, got, want)
		}
	}
	wantCode(t, s, "no rule", idp.Token(said{"groups": "visitors", "roles": AllRoles}), recantpb.Code_CODE_FORBIDDEN)
	wantCode(t, s, "the cluster's own", issue(t, s), accepted)
}

func TestRefusesBadProviderTokens(t *testing.T) {
	s, idp := trusting(t, time.Now)
	at := func(d time.Duration) int64 { return time.Now().Add(d).Unix() }
	for name, claims := range map[string]said{
		"expired": {"exp": at(-time.Second)}, "no expiry": {"exp": nil}, "over a day old": {"iat": at(-25 * time.Hour)},
		"undated": {"iat": nil}, "postdated": {"iat": at(time.Hour)}, "not yet valid": {"nbf": at(time.Hour)},
		"another audience": {"aud": "payroll"}, "another issuer": {"iss": idp.Issuer + "/other"},
		"no subject": {"sub": nil}, "a control character": {"sub": "a\x1bb"}, "a long subject": {"sub": strings.Repeat("a", 300)},
	} {
		claims["groups"] = "staff"
		wantCode(t, s, name, idp.Token(claims), unauthenticated)
	}
	wantCode(t, s, "another key", authtest.Start(t).Token(said{"iss": idp.Issuer, "groups": "staff"}), unauthenticated)

	edit(t, s, func(p *Policy) { p.Provider.SubjectClaim = "email" })
	wantCode(t, s, "an unverified address", idp.Token(said{"groups": "staff", "email": "a@example.com"}), unauthenticated)
	wantCode(t, s, "a verified one", idp.Token(said{"groups": "staff", "email": "a@example.com", "email_verified": true}), accepted)
}

func TestCachedTokensFollowTheSettings(t *testing.T) {
	var elapsed time.Duration
	s, idp := trusting(t, func() time.Time { return time.Now().Add(elapsed) })
	token := idp.Token(staff)
	wantCode(t, s, "at first", token, accepted)
	edit(t, s, func(p *Policy) { p.Provider.Rules[1].Roles = []Role{Auditor} })
	if c := wantCode(t, s, "under new rules", token, accepted); c.Has(Reader) || !c.Has(Auditor) {
		t.Errorf("the roles are %v", c.Roles)
	}
	edit(t, s, func(p *Policy) { p.RevokedSubjects["sso:ann"] = time.Now() })
	wantCode(t, s, "revoked", token, unauthenticated)
	elapsed += maxProviderLead
	later := idp.Token(said{"groups": "staff", "iat": time.Now().Add(elapsed).Unix() + 1})
	wantCode(t, s, "signed in again", later, accepted)
	edit(t, s, func(p *Policy) { p.Provider = nil })
	wantCode(t, s, "with no provider", later, unauthenticated)
}

func TestTheProvidersOutageAndRotation(t *testing.T) {
	var elapsed time.Duration
	s, idp := trusting(t, func() time.Time { return time.Now().Add(elapsed) })
	idp.Down.Store(true)
	wantCode(t, s, "before any keys are known", idp.Token(staff), unavailable)
	idp.Down.Store(false)
	wantCode(t, s, "once it is up", idp.Token(staff), accepted)
	idp.Down.Store(true)
	elapsed += rediscoverEvery
	wantCode(t, s, "a new token under a known key", idp.Token(staff), accepted)

	withdrawn := idp.Token(staff)
	idp.ReplaceKey()
	wantCode(t, s, "a new key that cannot be had", idp.Token(staff), unavailable)
	idp.Down.Store(false)
	wantCode(t, s, "a new key", idp.Token(staff), accepted)
	elapsed += rediscoverEvery
	wantCode(t, s, "a withdrawn key", withdrawn, unauthenticated)
}

func TestBadTokensDoNotFloodTheProvider(t *testing.T) {
	s, idp := trusting(t, time.Now)
	bad, began := authtest.Start(t).Token(said{"iss": idp.Issuer}), time.Now()
	var callers sync.WaitGroup
	for range 20 {
		callers.Go(func() {
			for range 6 {
				if _, err := s.Verify(bad); err == nil {
					t.Error("a bad token was accepted")
				}
			}
		})
	}
	callers.Wait()
	if got, most := idp.Requests.Load(), providerRequestBurst+int64(time.Since(began)/providerRequestGap); got > most {
		t.Errorf("%d requests, want at most %d", got, most)
	}
}

func TestKeysComeOnlyOverSafeLines(t *testing.T) {
	for address, safe := range map[string]bool{
		"https://login.example.com/realm": true, "http://127.0.0.1:8080": true, "http://[::1]/": true,
		"http://login.example.com": false, "http://127.0.0.1.example.com": false, "https://ann:secret@login.example.com": false,
		"login.example.com": false, "https://": false, "%": false,
	} {
		if err := CheckProviderURL(address); (err == nil) != safe {
			t.Errorf("%s: %v", address, err)
		}
	}
}
