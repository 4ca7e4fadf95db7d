// Package auth issues and verifies tokens: the cluster's own, which are JWTs signed with an Ed25519
// key and bound to its ID, and those of an OpenID Connect provider. A token yields a subject, its
// roles and the key prefixes that it may touch, until it expires or the Policy stops accepting it.
// What each role may do is decided in package service.
package auth

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/harbor-mutual/recant/recantpb"
)

// MaxTokenBytes keeps a token within the header size that common proxies accept.
const MaxTokenBytes = 8000

// A token outlasts a setback of the time by its own lifetime, or by leastSetback if that is more.
const leastSetback = 5 * time.Minute

// NotBefore returns the earliest time at which a token is good, given its expiry and its lifetime.
func NotBefore(expires time.Time, ttl time.Duration) time.Time {
	return expires.Add(-ttl).Add(-max(ttl, leastSetback))
}

// Grant is what a new token allows.
type Grant struct {
	Subject string
	Roles   []Role
	// Prefixes limits the token to keys that begin with one of them. None means every key.
	Prefixes []string
	TTL      time.Duration
	// By is the token that asks for this one. It is nil for a cluster's first, and in signing a token again.
	By *Claims
	// ID, Issued, Expires and Lineage are for signing a token again. Without them it gets a new ID, and the present.
	ID      string
	Issued  time.Time
	Expires time.Time
	Lineage Lineage
}

// Claims is what a token says. It is shared between requests and must not be changed.
type Claims struct {
	// ID is empty for a provider's token.
	ID       string
	Subject  string
	Roles    []Role
	Prefixes []string
	Expires  time.Time

	issued  time.Time
	lineage Lineage
	// notBefore keeps one of the cluster's own tokens from lasting much longer if the time is set back.
	notBefore time.Time
	// untilRun is the cluster's running time by which it has expired, in seconds, or zero.
	untilRun int64
	// name is what a provider calls the subject.
	name string
	// said is the payload of a provider's token, in which earlier settings may find other names.
	said []byte
	// Either provider mapped the token to these claims, or the key of a generation signed it.
	provider   *Provider
	key        string
	generation uint32
	// A provider's token is good only while providerKeys has the key that signed it.
	providerKeys *keySet
	providerKey  thumbprint
	// lastsUntil ends a rescue token by the monotonic clock, in case the time is set back.
	lastsUntil time.Time
	// acceptedAt is the serial of the last policy that accepted it.
	acceptedAt atomic.Uint64
}

// Generation returns that of the key that signed one of the cluster's own tokens.
func (c *Claims) Generation() uint32 { return c.generation }

// Issued returns when the token was issued.
func (c *Claims) Issued() time.Time { return c.issued }

// Lineage returns whose revocation ends one of the cluster's own tokens.
func (c *Claims) Lineage() Lineage { return c.lineage }

// FromProvider reports whether the identity provider issued the token.
func (c *Claims) FromProvider() bool { return c.provider != nil }

// Has reports whether the token holds role, or one that implies it.
func (c *Claims) Has(role Role) bool {
	return slices.Contains(c.Roles, role) || role == Reader && slices.Contains(c.Roles, Writer)
}

// Limited reports whether there are keys that the token may not touch.
func (c *Claims) Limited() bool { return !c.Covers("") }

// Covers reports whether the token may touch key, and so also every key that begins with it.
func (c *Claims) Covers(key string) bool { return recantpb.Within(c.Prefixes, key) }

// payload is Claims as a JWT carries them. The audience is the cluster's ID.
type payload struct {
	jwt.RegisteredClaims
	Roles    []Role   `json:"roles"`
	Prefixes []string `json:"prefixes,omitempty"`
	// IssuedNS is finer than "iat", so that a subject can get a new token right after a revocation.
	IssuedNS   int64  `json:"issued_ns"`
	Generation uint32 `json:"generation,omitempty"`
	// UntilRunS is the cluster's running time by which the token has expired, in seconds.
	UntilRunS int64 `json:"until_run,omitempty"`
	Lineage
}

// Signer issues and verifies one cluster's tokens. It is safe for concurrent use.
type Signer struct {
	// Refresh adopts the newest policy, or says why it cannot be sure of having it. Set it before use.
	Refresh func() error
	// KnowsTime returns an error while now is only a guess. Set it before use.
	KnowsTime func() error
	// KnowsRestore returns an error until the policy has any RestoredAt that is due. Set it before use.
	KnowsRestore func() error
	// Stamp orders tokens and revocations. Unlike the time, it never goes back, so it may be far ahead. Set it before use.
	Stamp func() time.Time
	// RunTime is how long the cluster has run, whatever its clocks have said, or zero if that is not counted. Set it before use.
	RunTime func() time.Duration
	// Log, if it is set before use, hears why a provider's keys cannot be had.
	Log *slog.Logger

	lasting, renewed Sealer

	// key is generation 0's. It seals auditors' cursors even after it is retired.
	key       ed25519.PrivateKey
	clusterID string
	now       func() time.Time
	verified  *cache
	policy    atomic.Pointer[adopted]
	signing   atomic.Pointer[SigningKey]
}

// NewSigner returns a Signer that judges expiry by now, which should be the cluster's agreed time,
// so that a node with a wrong clock neither refuses good tokens nor accepts old ones.
func NewSigner(key ed25519.PrivateKey, clusterID string, now func() time.Time) *Signer {
	sure := func() error { return nil }
	s := &Signer{Refresh: sure, KnowsTime: sure, KnowsRestore: sure, Stamp: now, RunTime: func() time.Duration { return 0 }, key: key, clusterID: clusterID, now: now, verified: &cache{claims: map[string]*Claims{}}}
	s.lasting = Sealer{newSealingKey(key.Seed(), clusterID)}
	s.signing.Store(&SigningKey{private: key})
	_ = s.Adopt(0, nil) // there is nothing to decode
	return s
}

// Now returns the time by which tokens are judged.
func (s *Signer) Now() time.Time { return s.now() }

// Issue returns a new token and what it says. The expiry is rounded up to a whole second.
func (s *Signer) Issue(g Grant) (string, *Claims, error) {
	if g.Subject == "" || len(g.Roles) == 0 || g.TTL <= 0 {
		return "", nil, recantpb.Invalidf("a token needs a subject, at least one role and a lifetime")
	}
	key, now := s.signing.Load(), cmp.Or(g.Issued, s.Stamp())
	if g.By != nil {
		// One policy both judges the issuer and dates the lineage, so each recall either refuses this call or applies to
		// the new token. It is read after the key, so no recall that applies is dropped while that key is good.
		policy := s.policy.Load()
		if err := policy.Refuses(g.By); err != nil {
			return "", nil, err
		}
		g.Lineage = policy.lineageFrom(g.By)
	} else if g.ID == "" && !s.policy.Load().needsNoIssuer(g.Subject) { // whoever has the key is as good as a rescuer
		g.Lineage.IssuedBy = []Issuer{{Subject: rescueSubject}}
	}
	p := payload{
		RegisteredClaims: jwt.RegisteredClaims{
			ID: cmp.Or(g.ID, rand.Text()), Subject: g.Subject, Audience: jwt.ClaimStrings{s.clusterID},
			ExpiresAt: jwt.NewNumericDate(cmp.Or(g.Expires, cmp.Or(g.Issued, s.now()).Add(g.TTL).Add(time.Second-1))),
		},
		Roles: slices.Clone(g.Roles), Prefixes: slices.Clone(g.Prefixes), IssuedNS: now.UnixNano(), Generation: key.generation, Lineage: g.Lineage,
	}
	p.NotBefore = jwt.NewNumericDate(NotBefore(p.ExpiresAt.Time, g.TTL))
	p.UntilRunS = s.RunTimeAt(p.ExpiresAt.Time)
	unsigned := jwt.NewWithClaims(jwt.SigningMethodEdDSA, p)
	if key.id != "" {
		unsigned.Header["kid"] = key.id
	}
	token, err := unsigned.SignedString(key.private)
	if err != nil {
		return "", nil, fmt.Errorf("signing a token: %w", err)
	}
	if len(token) > MaxTokenBytes {
		return "", nil, recantpb.Errorf(recantpb.Code_CODE_TOO_LARGE,
			"the token would be %d bytes, and the limit is %d; use fewer or shorter prefixes, or issue it with a token that has passed through fewer hands", len(token), MaxTokenBytes)
	}
	return token, p.claims(key.id), nil
}

// Verify returns what token says. Its error has the code "unauthenticated"; or "forbidden" if a
// provider's token earns no role; or "unavailable" if the key to judge it by cannot be had.
func (s *Signer) Verify(token string) (*Claims, error) {
	if claims := s.verified.get(token); claims != nil {
		// Under other settings, a provider's token may still be good for other roles. A key that is not listed may be in a later policy.
		err := s.Check(claims)
		if err == nil || !errors.Is(err, errForeign) && (claims.provider == nil || claims.provider.equal(s.policy.Load().Provider)) {
			return orError(claims, err)
		}
	}
	claims, err := s.parse(token)
	if err == nil {
		err = s.Check(claims)
	}
	if err == nil {
		s.verified.put(token, claims)
	}
	return orError(claims, err)
}

func orError(claims *Claims, err error) (*Claims, error) {
	if err != nil {
		return nil, err
	}
	return claims, nil
}

// Check returns an error with the code "unauthenticated" once claims have expired or been revoked, or their key withdrawn.
// It is for connections that outlast the call to Verify.
func (s *Signer) Check(claims *Claims) error {
	guessing, now := s.KnowsTime(), s.now()
	if now.Before(claims.notBefore) {
		return cmp.Or(guessing, unauthenticatedf("the cluster's time has been set far back since the token was issued; get a new one"))
	}
	if err := s.checkExpiry(claims, now); err != nil {
		return cmp.Or(guessing, err)
	}
	if !claims.lastsUntil.IsZero() && !time.Now().Before(claims.lastsUntil) {
		return unauthenticatedf("the rescue token's hour is over")
	}
	if claims.provider != nil {
		if err := s.KnowsRestore(); err != nil {
			return err
		}
	}
	if p := s.policy.Load(); claims.acceptedAt.Load() != p.serial {
		if err := p.Refuses(claims); err != nil {
			return err
		}
		if claims.ID != "" {
			if err := s.CheckRemembered(claims.issued, claims.Expires); err != nil {
				return err
			}
		}
		claims.acceptedAt.Store(p.serial)
	}
	if claims.provider != nil {
		return claims.providerKeys.check(claims.providerKey)
	}
	return nil
}

// CheckRemembered refuses a token whose revocation may have been dropped, while the time was wrongly past its expiry.
func (s *Signer) CheckRemembered(issued, expires time.Time) error {
	if last := s.policy.Load().Signing.Dropped; !issued.After(last.At) && !expires.After(last.Expiry) {
		return unauthenticatedf("the token expired while the cluster's clocks were ahead")
	}
	return nil
}

// Stale reports whether the policy has changed since it last accepted claims.
func (s *Signer) Stale(claims *Claims) bool {
	return claims.acceptedAt.Load() != s.policy.Load().serial
}

var errForeign = unauthenticatedf("the token is damaged, or was issued by neither this cluster nor its identity provider")

// parse checks a token's signature and form. Whether its key is trusted is for Check to say.
func (s *Signer) parse(token string) (*Claims, error) {
	if len(token) > MaxTokenBytes {
		return nil, unauthenticatedf("the token is longer than %d bytes", MaxTokenBytes)
	}
	if issuer := issuerOf(token); issuer != "" {
		return s.parseProviders(token, issuer)
	}
	var p payload
	var key string
	_, err := jwt.ParseWithClaims(token, &p, func(t *jwt.Token) (any, error) {
		key, _ = t.Header["kid"].(string)
		return s.publicKey(key)
	}, jwt.WithValidMethods([]string{jwt.SigningMethodEdDSA.Alg()}), jwt.WithStrictDecoding(), jwt.WithoutClaimsValidation())
	switch {
	case err != nil || !slices.Contains(p.Audience, s.clusterID):
		return nil, errForeign
	case p.ID == "" || p.Subject == "" || p.ExpiresAt == nil:
		return nil, unauthenticatedf("the token lacks an ID, a subject or an expiry")
	}
	claims := p.claims(key)
	return claims, s.awaitKey(claims)
}

// parseProviders refuses a token only by settings that are known to be the newest.
func (s *Signer) parseProviders(token, issuer string) (*Claims, error) {
	verify := func(policy *adopted) (*Claims, error) {
		if policy.Provider == nil || issuer != policy.Provider.Issuer {
			return nil, errForeign
		}
		return policy.Provider.verify(token, policy.providerKeys)
	}
	guessing, policy := s.KnowsTime(), s.policy.Load()
	claims, err := verify(policy)
	if err == nil || recantpb.CodeOf(err) == recantpb.Code_CODE_UNAVAILABLE {
		return claims, err
	}
	if guessing != nil { // it may have been refused for its dates
		return nil, guessing
	}
	if err := s.Refresh(); err != nil {
		return nil, err
	}
	if newest := s.policy.Load(); newest != policy {
		return verify(newest)
	}
	return nil, err
}

// issuerOf returns who a token says that it is from, unverified. The cluster's own name nobody.
func issuerOf(token string) string {
	var said jwt.RegisteredClaims
	_, _, _ = jwt.NewParser().ParseUnverified(token, &said) // a damaged token is refused either way
	return said.Issuer
}

func (p *payload) claims(key string) *Claims {
	c := &Claims{
		ID: p.ID, Subject: p.Subject, Roles: p.Roles, Prefixes: p.Prefixes, Expires: p.ExpiresAt.Time,
		issued: time.Unix(0, p.IssuedNS), lineage: p.Lineage, key: key, untilRun: p.UntilRunS,
	}
	if p.NotBefore != nil {
		c.notBefore = p.NotBefore.Time
	}
	if key != "" { // or the holder of a retired first key could claim a later generation
		c.generation = p.Generation
	}
	return c
}

func unauthenticatedf(format string, args ...any) error {
	return recantpb.Errorf(recantpb.Code_CODE_UNAUTHENTICATED, format, args...)
}
