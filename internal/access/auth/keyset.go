package auth

import (
	"context"
	"crypto"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"
)

const (
	providerTimeout  = 3 * time.Second
	maxProviderBytes = 1 << 20
	// Each unknown signature asks for the keys again, so bad tokens could flood the provider.
	providerRequestGap   = 250 * time.Millisecond
	providerRequestBurst = 4
	// While tokens are in use, the keys are fetched every renewEvery and nobody waits for that. After a
	// pause of rediscoverEvery, the next caller does wait. So that bounds how long a withdrawn key works.
	renewEvery      = time.Minute
	rediscoverEvery = 5 * time.Minute
	// While the keys cannot be fetched, maxKeyAge is that bound.
	maxKeyAge = time.Hour
)

// algorithms are those with a public key.
var algorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.ES256, jose.ES384, jose.ES512, jose.PS256, jose.PS384, jose.PS512, jose.EdDSA,
}

// keySet is a node's copy of one issuer's signing keys. Only a list that was read whole replaces the
// last. The library's own set cannot be renewed without losing its keys, nor asked whether it still has one.
type keySet struct {
	issuer string
	now    func() time.Time
	client *http.Client
	log    *slog.Logger

	fetching singleflight.Group
	known    atomic.Pointer[published]
}

// published is what the provider last said. It does not change.
type published struct {
	discovery
	keys []providerKey
	// triedAt is when the keys were last asked for, and fetchedAt when they last came.
	triedAt, fetchedAt moment
	// date is the provider's own time when they came, if it gave that.
	date time.Time
	// failing says that the last try failed.
	failing bool
}

type discovery struct {
	KeysURL string `json:"jwks_uri"`
	readAt  moment
}

// thumbprint stands for a public key. A provider may give one ID to one key after another.
type thumbprint string

type providerKey struct {
	jose.JSONWebKey
	thumbprint thumbprint
}

func newKeySet(issuer string, now func() time.Time, log *slog.Logger) *keySet {
	line := providerLine{rate.NewLimiter(rate.Every(providerRequestGap), providerRequestBurst)}
	s := &keySet{issuer: issuer, now: now, log: log, client: &http.Client{Transport: line, Timeout: providerTimeout}}
	s.known.Store(&published{})
	return s
}

// moment is read from two clocks. The agreed time may be set back, and the monotonic one stands still while the machine sleeps.
type moment struct{ agreed, monotonic time.Time }

func (s *keySet) moment() moment { return moment{s.now(), time.Now()} }

func (s *keySet) since(m moment) time.Duration {
	return max(s.now().Sub(m.agreed), time.Since(m.monotonic))
}

// current returns the keys to go by, which in the provider's outage are the last that it gave.
func (s *keySet) current() *published {
	known := s.known.Load()
	if age := s.since(known.triedAt); age >= rediscoverEvery {
		<-s.renew()
		return s.known.Load()
	} else if age >= renewEvery {
		s.renew()
	}
	return known
}

func (s *keySet) tooOld(p *published) bool { return s.since(p.fetchedAt) >= maxKeyAge }

// hasExpired reports whether a token's expiry has passed by the provider's own clock, which no setback of the cluster's time moves.
func (s *keySet) hasExpired(expires time.Time) bool {
	known := s.known.Load()
	return !known.date.IsZero() && known.date.Add(time.Since(known.fetchedAt.monotonic)).After(expires)
}

// check returns an error unless the provider has lately published a key.
func (s *keySet) check(key thumbprint) error {
	switch known := s.current(); {
	case !slices.ContainsFunc(known.keys, func(k providerKey) bool { return k.thumbprint == key }):
		return unauthenticatedf("the identity provider has withdrawn the key that signed the token")
	case s.tooOld(known):
		s.renew()
		return errProviderDown
	}
	return nil
}

func (s *keySet) renew() <-chan singleflight.Result {
	return s.fetching.DoChan("", func() (_ any, err error) {
		next := *s.known.Load()
		defer func() {
			if err != nil && !next.failing {
				s.log.Warn("cannot get the identity provider's keys", "issuer", s.issuer, "error", err)
			} else if err == nil && next.failing {
				s.log.Info("has the identity provider's keys again", "issuer", s.issuer)
			}
			next.triedAt, next.failing = s.moment(), err != nil
			s.known.Store(&next)
		}()
		if s.since(next.readAt) >= rediscoverEvery {
			if found, err := s.discover(); err == nil {
				next.discovery = found
			} else if next.KeysURL == "" {
				return nil, err
			}
		}
		keys, date, err := s.fetch(next.KeysURL)
		if err == nil {
			next.keys, next.date, next.fetchedAt = keys, date, s.moment()
		}
		return nil, err
	})
}

func (s *keySet) discover() (found discovery, err error) {
	provider, err := oidc.NewProvider(oidc.ClientContext(context.Background(), s.client), s.issuer)
	if err == nil {
		err = provider.Claims(&found)
	}
	if err == nil && found.KeysURL == "" {
		err = errors.New(`its discovery document has no "jwks_uri"`)
	}
	found.readAt = s.moment()
	return found, err
}

func (s *keySet) fetch(url string) (keys []providerKey, date time.Time, err error) {
	req, err := http.NewRequest(http.MethodGet, url, nil)
	if err != nil {
		return nil, date, err
	}
	req.Header.Set("Cache-Control", "no-cache")
	resp, err := s.client.Do(req)
	if err != nil {
		return nil, date, err
	}
	defer resp.Body.Close()
	var list struct{ Keys []json.RawMessage }
	if err := json.NewDecoder(resp.Body).Decode(&list); err != nil || resp.StatusCode != http.StatusOK || list.Keys == nil {
		return nil, date, fmt.Errorf("%s answered %s, with no list of keys", url, resp.Status)
	}
	for _, text := range list.Keys {
		var key jose.JSONWebKey
		// RFC 7517 has a reader ignore the keys that it does not understand.
		if key.UnmarshalJSON(withoutCertificate(text)) != nil || !key.IsPublic() || key.Use == "enc" {
			continue
		}
		if sum, err := key.Thumbprint(crypto.SHA256); err == nil {
			keys = append(keys, providerKey{key, thumbprint(sum)})
		}
	}
	date, _ = http.ParseTime(resp.Header.Get("Date"))
	return keys, date, nil
}

// withoutCertificate drops members that are of no use here, and for whose flaws the library would refuse a sound key.
func withoutCertificate(key []byte) []byte {
	var members map[string]json.RawMessage
	_ = json.Unmarshal(key, &members) // what is no object becomes null, which is no key either
	maps.DeleteFunc(members, func(name string, _ json.RawMessage) bool { return strings.HasPrefix(name, "x5") })
	key, _ = json.Marshal(members)
	return key
}

var errUnknownKey = errors.New("none of the provider's keys signed it")

// signerOf returns the key that signed a token, and what was signed. It asks for the keys again if none did.
func (s *keySet) signerOf(token string) (key thumbprint, payload []byte, err error) {
	signed, err := jose.ParseSignedCompact(token, algorithms)
	if err != nil {
		return "", nil, err
	}
	known := s.current()
	if key, payload = known.signerOf(signed); key != "" && !s.tooOld(known) {
		return key, payload, nil
	}
	if (<-s.renew()).Err != nil {
		return "", nil, errProviderDown
	}
	if key, payload = s.known.Load().signerOf(signed); key == "" {
		return "", nil, errUnknownKey
	}
	return key, payload, nil
}

func (p *published) signerOf(signed *jose.JSONWebSignature) (thumbprint, []byte) {
	for _, key := range p.keys {
		if id := signed.Signatures[0].Header.KeyID; id == "" || id == key.KeyID {
			if payload, err := signed.Verify(key.JSONWebKey); err == nil {
				return key.thumbprint, payload
			}
		}
	}
	return "", nil
}

// providerLine carries every request to the provider, redirects included.
type providerLine struct{ pace *rate.Limiter }

func (l providerLine) RoundTrip(req *http.Request) (resp *http.Response, err error) {
	if err := CheckProviderURL(req.URL.String()); err != nil {
		return nil, err
	}
	if err := l.pace.Wait(req.Context()); err != nil {
		return nil, err
	}
	if resp, err = http.DefaultTransport.RoundTrip(req); err == nil {
		resp.Body = http.MaxBytesReader(nil, resp.Body, maxProviderBytes)
	}
	return resp, err
}
