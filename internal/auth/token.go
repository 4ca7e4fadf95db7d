// Package auth issues and verifies tokens: JWTs signed with the cluster's Ed25519 key and bound to
// its ID. A token names a subject, its roles and the key prefixes that it may touch, and it expires.
// What each role may do is decided in package service.
package auth

import (
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/harbor-mutual/recant/recantpb"
)

// MaxTokenBytes keeps a token within the header size that common proxies accept.
const MaxTokenBytes = 8000

// Grant is what a new token allows.
type Grant struct {
	Subject string
	Roles   []Role
	// Prefixes limits the token to keys that begin with one of them. None means every key.
	Prefixes []string
	TTL      time.Duration
}

// Claims is what a token says. It is shared between requests and must not be changed.
type Claims struct {
	ID       string
	Subject  string
	Roles    []Role
	Prefixes []string
	Expires  time.Time
}

// Has reports whether the token holds role, or one that implies it.
func (c *Claims) Has(role Role) bool {
	return slices.Contains(c.Roles, role) || role == Reader && slices.Contains(c.Roles, Writer)
}

// Limited reports whether there are keys that the token may not touch.
func (c *Claims) Limited() bool { return !c.Covers("") }

// Covers reports whether the token may touch key, and so also every key that begins with it.
func (c *Claims) Covers(key string) bool {
	for _, prefix := range c.Prefixes {
		if strings.HasPrefix(key, prefix) {
			return true
		}
	}
	return len(c.Prefixes) == 0
}

// payload is Claims as a JWT carries them. The audience is the cluster's ID.
type payload struct {
	jwt.RegisteredClaims
	Roles    []Role   `json:"roles"`
	Prefixes []string `json:"prefixes,omitempty"`
}

// Signer issues and verifies one cluster's tokens. It is safe for concurrent use.
type Signer struct {
	key       ed25519.PrivateKey
	clusterID string
	now       func() time.Time
	verified  cache
}

// NewSigner returns a Signer that judges expiry by now, which should be the cluster's agreed time,
// so that a node with a wrong clock neither refuses good tokens nor accepts old ones.
func NewSigner(key ed25519.PrivateKey, clusterID string, now func() time.Time) *Signer {
	return &Signer{key: key, clusterID: clusterID, now: now, verified: cache{claims: map[string]*Claims{}}}
}

// Issue returns a new token and what it says. The expiry is rounded up to a whole second.
func (s *Signer) Issue(g Grant) (string, *Claims, error) {
	if g.Subject == "" || len(g.Roles) == 0 || g.TTL <= 0 {
		return "", nil, recantpb.Invalidf("a token needs a subject, at least one role and a lifetime")
	}
	p := payload{
		RegisteredClaims: jwt.RegisteredClaims{
			ID: rand.Text(), Subject: g.Subject, Audience: jwt.ClaimStrings{s.clusterID},
			ExpiresAt: jwt.NewNumericDate(s.now().Add(g.TTL).Add(time.Second - 1)),
		},
		Roles: slices.Clone(g.Roles), Prefixes: slices.Clone(g.Prefixes),
	}
	token, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, p).SignedString(s.key)
	if err != nil {
		return "", nil, fmt.Errorf("signing a token: %w", err)
	}
	if len(token) > MaxTokenBytes {
		return "", nil, recantpb.Errorf(recantpb.Code_CODE_TOO_LARGE,
			"the token would be %d bytes, and the limit is %d; use fewer or shorter prefixes", len(token), MaxTokenBytes)
	}
	return token, p.claims(), nil
}

// Verify returns what token says, or an error with the code "unauthenticated".
func (s *Signer) Verify(token string) (*Claims, error) {
	claims := s.verified.get(token)
	if claims == nil {
		var err error
		if claims, err = s.parse(token); err != nil {
			return nil, err
		}
		s.verified.put(token, claims)
	}
	if err := s.CheckExpiry(claims); err != nil {
		return nil, err
	}
	return claims, nil
}

// CheckExpiry returns an error with the code "unauthenticated" once claims have expired.
// It is for connections that outlast the call to Verify.
func (s *Signer) CheckExpiry(claims *Claims) error {
	if s.now().Before(claims.Expires) {
		return nil
	}
	return unauthenticatedf("the token expired at %s", claims.Expires.UTC().Format(time.RFC3339))
}

// parse checks everything but the expiry, which is all that can change about a token.
func (s *Signer) parse(token string) (*Claims, error) {
	if len(token) > MaxTokenBytes {
		return nil, unauthenticatedf("the token is longer than %d bytes", MaxTokenBytes)
	}
	var p payload
	_, err := jwt.ParseWithClaims(token, &p, func(*jwt.Token) (any, error) { return s.key.Public(), nil },
		jwt.WithValidMethods([]string{jwt.SigningMethodEdDSA.Alg()}), jwt.WithStrictDecoding(), jwt.WithoutClaimsValidation())
	switch {
	case err != nil || !slices.Contains(p.Audience, s.clusterID):
		return nil, unauthenticatedf("the token is damaged, or was not issued by this cluster")
	case p.ID == "" || p.Subject == "" || p.ExpiresAt == nil:
		return nil, unauthenticatedf("the token lacks an ID, a subject or an expiry")
	}
	return p.claims(), nil
}

func (p *payload) claims() *Claims {
	return &Claims{ID: p.ID, Subject: p.Subject, Roles: p.Roles, Prefixes: p.Prefixes, Expires: p.ExpiresAt.Time}
}

func unauthenticatedf(format string, args ...any) error {
	return recantpb.Errorf(recantpb.Code_CODE_UNAUTHENTICATED, format, args...)
}
