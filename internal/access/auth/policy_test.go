package auth

import (
	"errors"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

const (
	accepted        = recantpb.Code_CODE_UNSPECIFIED
	unauthenticated = recantpb.Code_CODE_UNAUTHENTICATED
	unavailable     = recantpb.Code_CODE_UNAVAILABLE
)

// edit makes the signer go by the next version of its policy.
func edit(t testing.TB, s *Signer, change func(*Policy)) {
	t.Helper()
	version, value := s.Adopted()
	p, err := s.ParsePolicy(value)
	if err != nil {
		t.Fatal(err)
	}
	change(p)
	if value, err = p.Encode(s); err != nil {
		t.Fatal(err)
	}
	if err := s.Adopt(version+1, value); err != nil {
		t.Fatal(err)
	}
}

func wantCode(t *testing.T, s *Signer, what, token string, want recantpb.Code) *Claims {
	t.Helper()
	claims, err := s.Verify(token)
	if recantpb.CodeOf(err) != want || (err == nil) != (want == accepted) {
		t.Fatalf("%s: want %v, got %v", what, want, err)
	}
	return claims
}

func rotate(t *testing.T, s *Signer) {
	edit(t, s, func(p *Policy) {
		p.Rotate(s.now())
		key, err := p.NewKey()
		if err != nil {
			t.Fatal(err)
		}
		s.SignWith(key)
	})
}

func TestRevocationReachesCachedTokens(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	s := NewSigner(testKey(1), "c1", func() time.Time { now = now.Add(1); return now })
	first, second := issue(t, s), issue(t, s)
	claims := wantCode(t, s, "at first", first, accepted)
	edit(t, s, func(p *Policy) { p.RevokedTokens[claims.ID] = claims.Expires })
	wantCode(t, s, "revoked by ID", first, unauthenticated)
	wantCode(t, s, "another of the subject's", second, accepted)

	edit(t, s, func(p *Policy) { p.RevokedSubjects[grant.Subject] = s.now() })
	wantCode(t, s, "revoked by subject", second, unauthenticated)
	wantCode(t, s, "issued a nanosecond later", issue(t, s), accepted)
	if err := s.Adopt(1, nil); err != nil {
		t.Fatal(err)
	}
	wantCode(t, s, "after an older policy arrived", second, unauthenticated)

	now = now.Add(2 * grant.TTL)
	edit(t, s, func(*Policy) {})
	if left := s.policy.Load().RevokedTokens; len(left) != 0 {
		t.Errorf("expired tokens are still listed: %v", left)
	}
}

func TestOnlyListedKeysSign(t *testing.T) {
	issuer, other := NewSigner(testKey(1), "c1", time.Now), NewSigner(testKey(1), "c1", time.Now)
	old := issue(t, issuer)
	rotate(t, issuer)
	fresh := issue(t, issuer)

	other.Refresh = func() error { return errors.New("cut off") }
	wantCode(t, other, "a new key, on a node that is cut off", fresh, unavailable)
	other.Refresh = func() error { return other.Adopt(issuer.Adopted()) }
	wantCode(t, other, "a new key", fresh, accepted)
	wantCode(t, other, "the old key", old, accepted)

	stranger := NewSigner(testKey(1), "c1", time.Now)
	rotate(t, stranger)
	wantCode(t, other, "a key that was never listed", issue(t, stranger), unauthenticated)

	edit(t, other, func(p *Policy) { _ = p.Retire(time.Now()) })
	wantCode(t, other, "a retired key", old, unauthenticated)
	wantCode(t, other, "the newest key", fresh, accepted)
	stranger.SignWith(&SigningKey{private: testKey(1), generation: 1})
	wantCode(t, other, "the retired key, claiming to be new", issue(t, stranger), unauthenticated)

	restored := NewSigner(testKey(2), "c2", time.Now)
	if err := restored.Adopt(other.Adopted()); err != nil {
		t.Fatal(err)
	}
	wantCode(t, restored, "a restored cluster's first token", issue(t, restored), accepted)
	wantCode(t, restored, "the original cluster's token", fresh, unauthenticated)
}

// The service refuses such settings, but cannot see a token that is issued after it has looked.
func TestAPrefixStopsTheOwnTokensUnderIt(t *testing.T) {
	s := NewSigner(testKey(1), "c1", time.Now)
	issue := func(by *Claims, subject string) (string, *Claims) {
		token, claims, err := issuedBy(s, by, subject)
		if err != nil {
			t.Fatal(err)
		}
		return token, claims
	}
	_, admin := issue(nil, "admin")
	covered, _ := issue(admin, "sso:billing")
	other, _ := issue(admin, "billing")
	wantCode(t, s, "before the prefix is set", covered, accepted)
	edit(t, s, func(p *Policy) { p.SetProvider(&Provider{Issuer: "https://idp.example", SubjectPrefix: "sso:"}, admin) })
	wantCode(t, s, "under the prefix", covered, unauthenticated)
	wantCode(t, s, "outside it", other, accepted)
}
