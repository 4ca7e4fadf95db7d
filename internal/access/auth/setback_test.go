package auth

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/internal/base/knownbug"
)

// countedLine fails every request, and counts them by path.
type countedLine struct{ keys, discovery atomic.Int64 }

func (l *countedLine) RoundTrip(req *http.Request) (*http.Response, error) {
	if req.URL.Path == "/keys" {
		l.keys.Add(1)
	} else {
		l.discovery.Add(1)
	}
	return nil, errors.New("down")
}

func TestKeysAreFetchedAfterTheTimeIsSetBack(t *testing.T) {
	for _, lead := range []time.Duration{time.Minute, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			var clock movableClock
			var line countedLine
			clock.skip(lead)
			keys := newKeySet("https://provider.invalid", clock.now)
			keys.client.Transport = &line
			keys.known.Store(&published{discovery: discovery{KeysURL: "https://provider.invalid/keys", readAt: keys.moment()}, triedAt: keys.moment()})
			clock.skip(-lead)
			time.Sleep(rediscoverEvery)
			keys.current()
			if line.keys.Load() != 1 || line.discovery.Load() != 1 {
				t.Errorf("%v back: the caller waited for %d fetches and %d discoveries, want one of each", lead, line.keys.Load(), line.discovery.Load())
			}
		})
	}
}

func TestARescueTokenLastsAnHourThoughTheTimeIsSetBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var clock movableClock
		clock.skip(24 * time.Hour)
		s := NewSigner(testKey(1), "c1", clock.now)
		token := s.Rescue()
		clock.skip(-24 * time.Hour)
		time.Sleep(59 * time.Minute)
		wantCode(t, s, "within the hour", token, accepted)
		time.Sleep(time.Minute)
		wantCode(t, s, "after it", token, unauthenticated)
	})
}

func TestAShortTokenDoesNotLastForAsLongAsTheTimeIsSetBack(t *testing.T) {
	var clock movableClock
	clock.skip(24 * time.Hour)
	s := NewSigner(testKey(1), "c1", clock.now)
	short, _, errShort := s.Issue(Grant{Subject: "job", Roles: AllRoles, TTL: time.Hour})
	long, _, errLong := s.Issue(Grant{Subject: "ann", Roles: AllRoles, TTL: 30 * 24 * time.Hour})
	if err := errors.Join(errShort, errLong); err != nil {
		t.Fatal(err)
	}
	clock.skip(-30 * time.Minute)
	wantCode(t, s, "after a small setback", short, accepted)
	clock.skip(-23 * time.Hour)
	wantCode(t, s, "an hour's token", short, unauthenticated)
	wantCode(t, s, "a month's", long, accepted)
}

func TestAnExpiredTokenStaysSoWhenTheTimeIsSetBack(t *testing.T) {
	var clock movableClock
	s := NewSigner(testKey(1), "c1", clock.now)
	token, _, err := s.Issue(Grant{Subject: "job", Roles: AllRoles, TTL: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	clock.skip(2 * time.Hour)
	wantCode(t, s, "after its hour", token, unauthenticated)
	clock.skip(-90 * time.Minute)
	var revived error
	if _, err := s.Verify(token); err == nil {
		revived = errors.New("the token works again")
	}
	knownbug.Shows(t, "setback-lengthens-tokens", revived)
}
