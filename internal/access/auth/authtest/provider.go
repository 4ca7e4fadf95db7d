// Package authtest runs an OpenID Connect provider on loopback, for tests.
package authtest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"maps"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"github.com/golang-jwt/jwt/v5"
)

// Audience is whom the provider's tokens are for.
const Audience = "recant"

// Provider serves discovery and keys until its test ends.
type Provider struct {
	Issuer string
	// Down makes it answer 503.
	Down     atomic.Bool
	Requests atomic.Int64
	// KeysReply, if it is set, answers requests for the keys, while discovery goes on working.
	KeysReply atomic.Pointer[http.HandlerFunc]

	t       testing.TB
	current atomic.Pointer[keyed]
}

type keyed struct {
	oidctest.Server
	key *ecdsa.PrivateKey
}

// Start starts a provider.
func Start(t testing.TB) *Provider {
	p := &Provider{t: t}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if p.Requests.Add(1); p.Down.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		if reply := p.KeysReply.Load(); reply != nil && r.URL.Path == "/keys" {
			(*reply)(w, r)
			return
		}
		p.current.Load().ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	p.Issuer = server.URL
	p.ReplaceKey()
	return p
}

// ReplaceKey withdraws the provider's key, and signs with a new one.
func (p *Provider) ReplaceKey() {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		p.t.Fatal(err)
	}
	next := &keyed{key: key}
	next.PublicKeys = []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: rand.Text(), Algorithm: oidc.ES256}}
	next.Algorithms = []string{oidc.ES256}
	next.SetIssuer(p.Issuer)
	p.current.Store(next)
}

// Token returns an hour's token for "ann". The claims add to the usual ones or replace them.
func (p *Provider) Token(claims map[string]any) string { return p.TokenOfType("JWT", claims) }

// TokenOfType is Token with a value for the header "typ".
func (p *Provider) TokenOfType(kind string, claims map[string]any) string {
	all := jwt.MapClaims{"iss": p.Issuer, "aud": Audience, "sub": "ann", "iat": time.Now().Unix(), "exp": time.Now().Add(time.Hour).Unix()}
	maps.Copy(all, claims)
	maps.DeleteFunc(all, func(_ string, claim any) bool { return claim == nil })
	k, unsigned := p.current.Load(), jwt.NewWithClaims(jwt.SigningMethodES256, all)
	unsigned.Header["typ"], unsigned.Header["kid"] = kind, k.PublicKeys[0].KeyID
	token, err := unsigned.SignedString(k.key)
	if err != nil {
		p.t.Fatal(err)
	}
	return token
}
