package auth

import (
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/access/auth/authtest"
	"github.com/harbor-mutual/recant/internal/base/knownbug"
	"github.com/harbor-mutual/recant/recantpb"
)

func originOf(t *testing.T, s *Signer, c *Claims) Origin {
	t.Helper()
	o, err := s.OriginOf(c)
	if err != nil {
		t.Fatal(err)
	}
	return o
}

func TestAJoinTokenEndsWithItsMaker(t *testing.T) {
	revoke := func(subject string) func(*Policy) {
		return func(p *Policy) { p.RevokedSubjects[subject] = time.Now() }
	}
	for name, c := range map[string]struct {
		edit       func(*Policy)
		ownEnds    bool
		theirsEnds bool
	}{
		"a rotation":           {func(p *Policy) { p.Rotate(time.Now()) }, false, false},
		"a new rule":           {func(p *Policy) { p.Provider.Rules = p.Provider.Rules[1:] }, false, false},
		"its own revocation":   {func(p *Policy) { p.RevokedTokens["j"] = time.Now().Add(time.Hour) }, true, true},
		"the subject's":        {revoke("olga"), true, false},
		"the user's":           {revoke("sso:ann"), false, true},
		"no provider":          {func(p *Policy) { p.Provider = nil }, false, true},
		"the keys' retirement": {func(p *Policy) { p.Rotate(time.Now()); _ = p.Retire(time.Now()) }, true, true},
	} {
		s, idp := trusting(t, time.Now)
		_, olga, err := s.Issue(Grant{Subject: "olga", Roles: []Role{Operator}, TTL: time.Hour})
		if err != nil {
			t.Fatal(err)
		}
		own, theirs := originOf(t, s, olga), originOf(t, s, wantCode(t, s, "ann", idp.Token(staff), accepted))
		edit(t, s, c.edit)
		for origin, ends := range map[*Origin]bool{&own: c.ownEnds, &theirs: c.theirsEnds} {
			if err := s.CheckJoinToken("j", *origin); (err != nil) != ends {
				t.Errorf("after %s, one made by %+v gives %v", name, origin, err)
			}
		}
	}
}

func TestAProvidersTokenIsRefusedOnlyByANodeThatCanJudgeIt(t *testing.T) {
	unsure := func() error { return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "not now") }
	s, idp := trusting(t, func() time.Time { return time.Unix(0, 0) })
	s.KnowsTime = unsure
	wantCode(t, s, "without the time", idp.Token(staff), unavailable)

	s, _ = trusting(t, time.Now)
	next := authtest.Start(t)
	s.Refresh = unsure
	wantCode(t, s, "an unknown issuer, cut off", next.Token(staff), unavailable)
	s.Refresh = func() error {
		edit(t, s, func(p *Policy) { p.Provider.Issuer = next.Issuer })
		return nil
	}
	wantCode(t, s, "an issuer that has just been set", next.Token(staff), accepted)
}

// The token is the same, bit for bit, as one from before the revocation by a provider whose clock is ahead.
func TestATokenFromJustAfterARevocation(t *testing.T) {
	var clock movableClock
	s, idp := trusting(t, clock.now)
	edit(t, s, func(p *Policy) { p.RevokedSubjects["sso:ann"] = clock.now() })
	clock.skip(10 * time.Second)
	_, err := s.Verify(idp.Token(said{"groups": "staff", "iat": clock.now().Unix()}))
	if err != nil && recantpb.CodeOf(err) != unauthenticated {
		t.Fatal(err)
	}
	knownbug.Shows(t, "token-after-revocation-is-void", err)
}
