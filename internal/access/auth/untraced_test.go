package auth

import (
	"errors"
	"testing"
	"time"
)

var byAdmin = ProviderOrigin{ID: "settings", SetBy: []Issuer{{Subject: "admin"}}}

func TestOnlyWhatGoesBackToTheFirstTokenOrARescueIsAccepted(t *testing.T) {
	admin, olga, oldSettings := Issuer{Subject: "admin", Token: "1"}, Issuer{Subject: "olga", Token: "2"}, Issuer{Token: untracedProviderID}
	for name, c := range map[string]struct {
		issuers []Issuer
		good    bool
	}{
		"no issuer":                {nil, false},
		"the first token":          {[]Issuer{admin, olga}, true},
		"a rescue token":           {[]Issuer{{Subject: rescueSubject}}, true},
		"a token with no issuer":   {[]Issuer{olga, admin}, false},
		"settings with no issuer":  {[]Issuer{oldSettings, {Subject: "sso:ann"}}, false},
		"those, behind the others": {[]Issuer{admin, oldSettings}, false},
	} {
		s, idp := trusting(t, time.Now)
		edit(t, s, func(p *Policy) { p.ProviderOrigin.SetBy = c.issuers })
		token, _, err := s.Issue(Grant{ID: "3", Subject: "job", Roles: AllRoles, TTL: time.Hour, Lineage: Lineage{IssuedBy: c.issuers}})
		if err != nil {
			t.Fatal(err)
		}
		_, own := s.Verify(token)
		_, users := s.Verify(idp.Token(staff))
		join := s.CheckJoinToken("j", Origin{Subject: "olga", Issued: time.Now(), Lineage: Lineage{IssuedBy: c.issuers}})
		if (own == nil) != c.good || (users == nil) != c.good || (join == nil) != c.good {
			t.Errorf("by %s, a token gives %v, a provider's %v, and a join token %v", name, own, users, join)
		}
	}
}

func TestTheTokenThatARecoveryGaveOutNeedsNoIssuer(t *testing.T) {
	s, _ := trusting(t, time.Now)
	edit(t, s, func(p *Policy) { p.RestoredAt = time.Now() })
	successor, claims, errSuccessor := issuedBy(s, nil, "olga")
	job, _, errJob := issuedBy(s, claims, "job")
	if err := errors.Join(errSuccessor, errJob); err != nil || len(claims.lineage.IssuedBy) > 0 {
		t.Fatal(err, claims.lineage)
	}
	wantCode(t, s, "its own", successor, accepted)
	wantCode(t, s, "what it issued", job, accepted)
}

func TestAProviderWithNoPrefixLetsNobodyIn(t *testing.T) {
	s, idp := trusting(t, time.Now)
	edit(t, s, func(p *Policy) { p.Provider.SubjectPrefix = "" })
	wantCode(t, s, "ann", idp.Token(staff), unauthenticated)
}

func TestATokenThatPassesForTheFirstEndsWithAllThatItIssued(t *testing.T) {
	s, _ := trusting(t, time.Now)
	first, _, errFirst := issuedBy(s, nil, "admin")
	hidden, claims, errHidden := issuedBy(s, nil, "admin")
	job, _, errJob := issuedBy(s, claims, "job")
	if err := errors.Join(errFirst, errHidden, errJob); err != nil {
		t.Fatal(err)
	}
	edit(t, s, func(p *Policy) {
		record := TokenRecord{Subject: "admin", Expires: claims.Expires}
		if !record.PassesForFirst() || !p.RevokeUntraced(claims.ID, record) || p.RevokeUntraced(claims.ID, record) {
			t.Error("it should be revoked just once")
		}
	})
	wantCode(t, s, "the first", first, accepted)
	wantCode(t, s, "its namesake", hidden, unauthenticated)
	wantCode(t, s, "what that issued", job, unauthenticated)
}
