package auth

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/harbor-mutual/recant/recantpb"
)

var grant = Grant{Subject: "ann", Roles: []Role{Writer}, Prefixes: []string{"policy/", "rate/"}, TTL: time.Hour}

func testKey(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
}

func issue(t testing.TB, s *Signer) string {
	t.Helper()
	token, _, err := s.Issue(grant)
	if err != nil {
		t.Fatal(err)
	}
	return token
}

func TestAnotherNodeReadsWhatWasGranted(t *testing.T) {
	token, want, err := NewSigner(testKey(1), "c1", time.Now).Issue(grant)
	if err != nil {
		t.Fatal(err)
	}
	got, err := NewSigner(testKey(1), "c1", time.Now).Verify(token)
	if diff := cmp.Diff(want, got, cmpopts.IgnoreUnexported(Claims{})); err != nil || diff != "" {
		t.Fatal(err, diff)
	}
	if !got.Has(Writer) || !got.Has(Reader) || got.Has(Auditor) {
		t.Errorf("wrong roles: %v", got.Roles)
	}
	if !got.Limited() || !got.Covers("rate/7") || !got.Covers("policy/") || got.Covers("policy") {
		t.Errorf("wrong prefixes: %v", got.Prefixes)
	}
}

func TestACachedTokenStillExpires(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	s := NewSigner(testKey(1), "c1", func() time.Time { return now })
	token := issue(t, s)
	now = now.Add(grant.TTL - 1)
	if _, err := s.Verify(token); err != nil {
		t.Fatal(err)
	}
	now = now.Add(1)
	if _, err := s.Verify(token); recantpb.CodeOf(err) != recantpb.Code_CODE_UNAUTHENTICATED {
		t.Errorf("at the expiry: %v", err)
	}
}

func TestRefusesBadTokens(t *testing.T) {
	s := NewSigner(testKey(1), "c1", time.Now)
	good, other := strings.Split(issue(t, s), "."), strings.Split(issue(t, s), ".")
	sign := func(method jwt.SigningMethod, key any, expires *jwt.NumericDate) string {
		token, err := jwt.NewWithClaims(method, jwt.RegisteredClaims{
			ID: "x", Subject: "ann", Audience: []string{"c1"}, ExpiresAt: expires}).SignedString(key)
		if err != nil {
			t.Fatal(err)
		}
		return token
	}
	later := jwt.NewNumericDate(time.Now().Add(time.Hour))
	for name, token := range map[string]string{
		"empty":             "",
		"text":              "let me in",
		"too long":          strings.Repeat("a", MaxTokenBytes+1),
		"another key":       issue(t, NewSigner(testKey(2), "c1", time.Now)),
		"another cluster":   issue(t, NewSigner(testKey(1), "c2", time.Now)),
		"another signature": good[0] + "." + good[1] + "." + other[2],
		"unsigned":          sign(jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, later),
		"another algorithm": sign(jwt.SigningMethodHS256, []byte(testKey(1).Public().(ed25519.PublicKey)), later),
		"no expiry":         sign(jwt.SigningMethodEdDSA, testKey(1), nil),
	} {
		if _, err := s.Verify(token); recantpb.CodeOf(err) != recantpb.Code_CODE_UNAUTHENTICATED {
			t.Errorf("%s: %v", name, err)
		}
	}
	if len(s.verified.claims) != 0 {
		t.Error("a bad token was cached")
	}
}

func TestRefusesToIssueWhatItWouldNotAccept(t *testing.T) {
	s := NewSigner(testKey(1), "c1", time.Now)
	for i, g := range []Grant{
		{Roles: AllRoles, TTL: time.Hour},
		{Subject: "ann", TTL: time.Hour},
		{Subject: "ann", Roles: AllRoles},
		{Subject: "ann", Roles: AllRoles, TTL: time.Hour, Prefixes: []string{strings.Repeat("a", MaxTokenBytes)}},
	} {
		if _, _, err := s.Issue(g); recantpb.CodeOf(err) == recantpb.Code_CODE_UNSPECIFIED {
			t.Errorf("grant %d: %v", i, err)
		}
	}
}

func TestTheCacheIsBounded(t *testing.T) {
	c := cache{claims: map[string]*Claims{}}
	const size = MaxTokenBytes
	for i := range 2 * maxCacheBytes / size {
		token := fmt.Sprintf("%0*d", size, i)
		if c.put(token, new(Claims)); c.get(token) == nil {
			t.Fatalf("token %d was dropped at once", i)
		}
	}
	if want := maxCacheBytes / size; len(c.claims) != want || c.bytes != want*size {
		t.Errorf("%d tokens in %d bytes, want %d tokens", len(c.claims), c.bytes, want)
	}
}

func BenchmarkVerify(b *testing.B) {
	s := NewSigner(testKey(1), "c1", time.Now)
	token := issue(b, s)
	for name, verify := range map[string]func(string) (*Claims, error){"new": s.parse, "known": s.Verify} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := verify(token); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
