package auth

import (
	"errors"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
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
			keys := newKeySet("https://provider.invalid", clock.now, slog.New(slog.DiscardHandler))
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
	s, run := NewSigner(testKey(1), "c1", clock.now), time.Hour
	s.RunTime = func() time.Duration { return run }
	issue := func(ttl time.Duration) string {
		token, _, err := s.Issue(Grant{Subject: "job", Roles: AllRoles, TTL: ttl})
		if err != nil {
			t.Fatal(err)
		}
		return token
	}
	short, long := issue(time.Hour), issue(3*time.Hour)
	run += 2 * time.Hour
	clock.skip(4 * time.Hour) // two of them wrongly
	wantCode(t, s, "after its hour", short, unauthenticated)
	clock.skip(-210 * time.Minute)
	wantCode(t, s, "after the setback", short, unauthenticated)
	wantCode(t, s, "one that only seemed to have expired", long, accepted)
}

func TestAProvidersTokenExpiresByItsOwnClockToo(t *testing.T) {
	var clock movableClock
	clock.skip(-90 * time.Minute)
	s, idp := trusting(t, clock.now)
	lasting := func(life time.Duration) string {
		return idp.Token(said{"groups": "staff", "iat": clock.now().Unix(), "exp": clock.now().Add(life).Unix()})
	}
	wantCode(t, s, "one that has expired", lasting(time.Hour), unauthenticated)
	wantCode(t, s, "one that has not", lasting(2*time.Hour), accepted)
}

func TestATokenThatEndsBeforeItsDateIsToldByWhichClock(t *testing.T) {
	var clock movableClock
	clock.skip(-90 * time.Minute)
	s, idp := trusting(t, clock.now)
	run := time.Hour
	s.RunTime = func() time.Duration { return run }
	own, _, err := s.Issue(Grant{Subject: "job", Roles: AllRoles, TTL: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	run += 2 * time.Hour
	users := idp.Token(said{"groups": "staff", "iat": clock.now().Unix(), "exp": clock.now().Add(time.Hour).Unix()})
	for token, clock := range map[string]string{own: "running time", users: "Date"} {
		if _, err := s.Verify(token); err == nil || !strings.Contains(err.Error(), clock) {
			t.Errorf("a token that has expired by the %s gives: %v", clock, err)
		}
	}
}
