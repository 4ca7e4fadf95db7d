package auth

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

// movableClock is the present, and however far a test has skipped.
type movableClock struct{ skipped atomic.Int64 }

func (c *movableClock) now() time.Time       { return time.Now().Add(time.Duration(c.skipped.Load())) }
func (c *movableClock) skip(d time.Duration) { c.skipped.Add(int64(d)) }

func TestARevocationCoversTokensDatedAhead(t *testing.T) {
	var clock movableClock
	s, idp := trusting(t, clock.now)
	dated := func(lead time.Duration) string {
		return idp.Token(said{"groups": "staff", "iat": clock.now().Add(lead).Unix()})
	}
	used, unused := dated(45*time.Second), dated(59*time.Second)
	wantCode(t, s, "before the revocation", used, accepted)
	edit(t, s, func(p *Policy) { p.RevokedSubjects["sso:ann"] = clock.now() })
	for range 2 {
		wantCode(t, s, "a token in use", used, unauthenticated)
		wantCode(t, s, "one not yet shown", unused, unauthenticated)
		clock.skip(62 * time.Second)
	}
	wantCode(t, s, "signed in again", dated(0), accepted)
}

func TestAnotherClientsTokenIsRefused(t *testing.T) {
	s, idp := trusting(t, time.Now)
	shared := []string{"payroll", "recant"}
	want := func(aud, azp any, code recantpb.Code) {
		t.Helper()
		wantCode(t, s, "azp", idp.Token(said{"groups": "staff", "aud": aud, "azp": azp}), code)
	}
	want(shared, "payroll", unauthenticated)
	want(shared, "desk", unauthenticated)
	want(shared, "", unauthenticated)
	want(shared, []string{"payroll"}, unauthenticated)
	want(shared, "recant", accepted)
	want(shared, nil, accepted)
	want("recant", "desk", accepted)

	edit(t, s, func(p *Policy) { p.Provider.Clients = []string{"desk"} })
	want(shared, "desk", accepted)
	want(shared, "payroll", unauthenticated)
	want("recant", "payroll", unauthenticated)
}

func TestACachedTokenEndsWithItsKey(t *testing.T) {
	for _, step := range []time.Duration{30 * time.Minute, 10 * time.Second} { // after a pause, and in steady use
		var clock movableClock
		s, idp := trusting(t, clock.now)
		token := idp.Token(staff)
		onStream := wantCode(t, s, "at first", token, accepted)
		idp.ReplaceKey()
		for began := clock.now(); clock.now().Sub(began) < 6*time.Minute; {
			_ = s.Check(onStream)
			clock.skip(step)
		}
		wantCode(t, s, "after its key was withdrawn", token, unauthenticated)
		if s.Check(onStream) == nil {
			t.Error("an open stream goes on")
		}
		wantCode(t, s, "the new key", idp.Token(staff), accepted)
	}
}

func TestKeysOutlastAnOutageOfTheirEndpoint(t *testing.T) {
	says := func(text string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, text) }
	}
	for name, reply := range map[string]http.HandlerFunc{
		"an error": func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) },
		"a page":   says("<html>Back soon</html>"), "other JSON": says(`{"error":"busy"}`), "half a list": says(`{"keys":[`),
	} {
		var clock movableClock
		s, idp := trusting(t, clock.now)
		cached := idp.Token(staff)
		wantCode(t, s, "at first", cached, accepted)
		idp.KeysReply.Store(&reply)
		clock.skip(30 * time.Minute)
		wantCode(t, s, name+", a cached token", cached, accepted)
		wantCode(t, s, name+", a new token", idp.Token(staff), accepted)
		edit(t, s, func(p *Policy) { p.Provider.SubjectPrefix = "staff:" })
		wantCode(t, s, name+", under new settings", idp.Token(staff), accepted)
		idp.ReplaceKey()
		wantCode(t, s, name+", an unknown key", idp.Token(staff), unavailable)
	}
}

func TestAWithdrawnKeyEndsThoughItsEndpointIsDown(t *testing.T) {
	var clock movableClock
	s, idp := trusting(t, clock.now)
	forADay := said{"groups": "staff", "exp": time.Now().Add(24 * time.Hour).Unix()}
	cached, unused := idp.Token(forADay), idp.Token(said{"sub": "bob", "groups": "staff", "exp": forADay["exp"]})
	onStream := wantCode(t, s, "at first", cached, accepted)
	down := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) })
	idp.KeysReply.Store(&down)
	clock.skip(55 * time.Minute)
	wantCode(t, s, "within the hour, after a failed fetch", cached, accepted)
	clock.skip(6 * time.Minute)
	wantCode(t, s, "a cached token", cached, unavailable)
	wantCode(t, s, "a new token", unused, unavailable)
	if err := s.Check(onStream); recantpb.CodeOf(err) != unavailable {
		t.Errorf("an open stream got %v", err)
	}

	idp.KeysReply.Store(nil)
	<-onStream.providerKeys.renew() // an attempt from the outage may still be under way
	wantCode(t, s, "a new token, after the outage", unused, accepted)
	wantCode(t, s, "a cached token, after the outage", cached, accepted)
}

func TestAnAddressIsVerifiedOrInTheProvidersOwnDomain(t *testing.T) {
	s, idp := trusting(t, time.Now)
	edit(t, s, func(p *Policy) { p.Provider.SubjectClaim, p.Provider.EmailDomains = "email", []string{"park.example"} })
	for _, test := range []struct {
		address  string
		verified any
		want     recantpb.Code
	}{
		{"ann@park.example", nil, accepted}, {"ann@Park.Example", nil, accepted},
		{"ann@other.example", true, accepted}, {"ann@other.example", "true", accepted},
		{"ann@park.example", false, unauthenticated}, {"ann@park.example", "false", unauthenticated},
		{"ann@other.example", nil, unauthenticated}, {"ann@carpark.example", nil, unauthenticated},
		{"ann@park.example@other.example", nil, unauthenticated}, {"ann@par\u212a.example", nil, unauthenticated},
		{"park.example", nil, unauthenticated},
	} {
		wantCode(t, s, test.address, idp.Token(said{"groups": "staff", "email": test.address, "email_verified": test.verified}), test.want)
	}
}

func TestOnlyTokensForSigningInAreAccepted(t *testing.T) {
	s, idp := trusting(t, time.Now)
	for kind, want := range map[string]recantpb.Code{
		"": accepted, "JWT": accepted, "at+jwt": accepted, "application/AT+JWT": accepted,
		"logout+jwt": unauthenticated, "application/Logout+JWT": unauthenticated, "secevent+jwt": unauthenticated, "token-introspection+jwt": unauthenticated,
	} {
		wantCode(t, s, "the type "+kind, idp.TokenOfType(kind, staff), want)
	}
	logout := said{"http://schemas.openid.net/event/backchannel-logout": said{}}
	wantCode(t, s, "a logout with no type", idp.Token(said{"groups": "staff", "events": logout}), unauthenticated)
	wantCode(t, s, "a refresh token", idp.Token(said{"groups": "staff", "typ": "Refresh"}), unauthenticated)
	wantCode(t, s, "a provider's own claims", idp.Token(said{"groups": "staff", "typ": "Bearer", "events": []string{"fair"}}), accepted)
}
