package auth

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/harbor-mutual/recant/recantpb"
)

const (
	providerTimeout  = 3 * time.Second
	maxProviderBytes = 1 << 20
	// The library asks for keys again at each unknown signature, so bad tokens could flood the provider.
	providerRequestGap   = 250 * time.Millisecond
	providerRequestBurst = 4
	// rediscoverEvery bounds how long a key that the provider has withdrawn still admits new tokens.
	rediscoverEvery = 10 * time.Minute
	// maxProviderLead is how far the provider's clock may be ahead. A token dated later would outlive a revocation.
	maxProviderLead = time.Minute
)

// providerVerifier checks one provider's tokens. It reaches the provider only when it needs keys.
type providerVerifier struct {
	settings *Provider
	now      func() time.Time
	client   *http.Client
	line     providerLine

	discovering singleflight.Group
	discovered  atomic.Pointer[discovery]
}

type discovery struct {
	verifier *oidc.IDTokenVerifier
	renewAt  time.Time
}

func newProviderVerifier(p *Provider, now func() time.Time) *providerVerifier {
	v := &providerVerifier{settings: p, now: now}
	v.line.pace = rate.NewLimiter(rate.Every(providerRequestGap), providerRequestBurst)
	v.client = &http.Client{Transport: &v.line, Timeout: providerTimeout}
	return v
}

// Reach checks that the provider answers, and calls itself by the name that the settings give.
func (p *Provider) Reach() error {
	_, err := newProviderVerifier(p, time.Now).discover()
	return err
}

func (v *providerVerifier) discover() (*oidc.IDTokenVerifier, error) {
	if d := v.discovered.Load(); d != nil && v.now().Before(d.renewAt) {
		return d.verifier, nil
	}
	_, err, _ := v.discovering.Do("", func() (any, error) {
		d := &discovery{renewAt: v.now().Add(rediscoverEvery)}
		provider, err := oidc.NewProvider(oidc.ClientContext(context.Background(), v.client), v.settings.Issuer)
		if err == nil {
			d.verifier = provider.Verifier(&oidc.Config{ClientID: v.settings.Audience, Now: v.now})
		} else if old := v.discovered.Load(); old != nil {
			d.verifier = old.verifier // its keys see callers through the provider's outage
		} else {
			return nil, err
		}
		v.discovered.Store(d)
		return nil, nil
	})
	if err != nil {
		return nil, err
	}
	return v.discovered.Load().verifier, nil
}

func (v *providerVerifier) verify(token string) (*Claims, error) {
	failures := v.line.failures.Load()
	verifier, err := v.discover()
	if err != nil {
		return nil, errProviderDown
	}
	verified, err := verifier.Verify(context.Background(), token)
	if err != nil && v.line.failures.Load() != failures {
		return nil, errProviderDown // the library's errors do not tell this from a bad signature
	}
	var said map[string]any
	if err == nil {
		err = verified.Claims(&said)
	}
	if err != nil {
		return nil, unauthenticatedf("the identity provider's token is refused: %.200s", err)
	}
	if verified.IssuedAt.After(v.now().Add(maxProviderLead)) {
		return nil, unauthenticatedf("the token was issued in the future; check the identity provider's clock")
	}
	return v.settings.claims(said, verified.IssuedAt, verified.Expiry)
}

// errProviderDown goes to callers who are not yet known, so it says nothing of the network.
var errProviderDown = recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "this node cannot get the identity provider's keys")

// providerLine carries every request to the provider, redirects included.
type providerLine struct {
	pace     *rate.Limiter
	failures atomic.Uint64
}

func (l *providerLine) RoundTrip(req *http.Request) (resp *http.Response, err error) {
	defer func() {
		if err != nil || resp.StatusCode >= http.StatusBadRequest {
			l.failures.Add(1)
		}
	}()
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
