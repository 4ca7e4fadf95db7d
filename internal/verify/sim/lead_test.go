package sim

import (
	"crypto/ed25519"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"github.com/harbor-mutual/recant/internal/base/knownbug"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// setClocks moves all clocks, and makes one write once the agreed time has followed.
func (s *scenario) setClocks(skew time.Duration) {
	for _, m := range s.machines {
		m.skew.Store(int64(skew))
	}
	time.Sleep(10 * time.Second)
	s.write(s.machines[0], 1)
}

// leaveVersionsAhead puts all clocks ahead for one write, and mends them.
func (s *scenario) leaveVersionsAhead(lead time.Duration) {
	s.setClocks(lead)
	s.setClocks(0)
}

func TestAFeedFromNowInAnOutageAfterTheClocksWereAhead(t *testing.T) {
	for _, lead := range []time.Duration{0, time.Hour} {
		runScenario(t, oneGroup(3), func(s *scenario) { s.startFeedInOutage(lead, s.machines[0], s.machines[0]) })
	}
}

func TestAFeedFromNowThatReachesOnlySomeLeaders(t *testing.T) {
	runScenario(t, manyGroups(5), func(s *scenario) {
		holders, rest := s.policyHolders()
		s.startFeedInOutage(time.Hour, holders[0], rest[0], holders[2])
	})
}

func TestAFeedFromNowThatReachesNoReplicaOfAGroup(t *testing.T) {
	slow.Test(t)
	runScenario(t, manyGroups(5), func(s *scenario) { s.startFeedInOutage(time.Hour, s.machines[0], s.machines[0]) })
}

// startFeedInOutage requires a refusal while some machines are cut off, and afterwards exactly the changes that follow the start.
func (s *scenario) startFeedInOutage(lead time.Duration, via *machine, down ...*machine) {
	s.leaveVersionsAhead(lead)
	s.write(via, 40)
	time.Sleep(10 * time.Second)
	heal := s.isolate(down...)
	if _, err := call(via, recantpb.RecantClient.Feed, &recantpb.FeedRequest{FromNow: true}); recantpb.CodeOf(err) != recantpb.Code_CODE_UNAVAILABLE {
		s.t.Errorf("a feed from now that began in an outage got %v", err)
	}
	heal()
	s.awaitHealth()
	start, err := call(via, recantpb.RecantClient.Feed, &recantpb.FeedRequest{FromNow: true})
	s.must(err)
	before := len(s.acked)
	s.write(via, 40)
	var got, want []uint64
	for _, w := range s.acked[before:] {
		want = append(want, w.Version)
	}
	for cursor, more := start.Cursor, true; more; {
		page := answer(s, recantpb.RecantClient.Feed, &recantpb.FeedRequest{Audit: &recantpb.AuditRequest{Cursor: cursor, Limit: 7}})
		for _, change := range page.Changes {
			got = append(got, change.Version)
		}
		cursor, more = page.Cursor, len(page.Changes) > 0
	}
	if slices.Sort(want); !slices.Equal(got, want) {
		s.t.Errorf("the feed gives %d changes, and %d followed its start:\n%x\n%x", len(got), len(want), got, want)
	}
}

// inMemory answers HTTP requests with no socket, which would stop the simulated time.
type inMemory struct{ http.Handler }

func (h inMemory) RoundTrip(req *http.Request) (*http.Response, error) {
	reply := httptest.NewRecorder()
	h.ServeHTTP(reply, req)
	return reply.Result(), nil
}

// runWithProvider gives a scenario the means to make ann's token, for a day from a date, and to use one.
func runWithProvider(t *testing.T, run func(s *scenario, token func(time.Time) string, use func(string) error)) {
	const issuer = "https://provider.test"
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	idp := &oidctest.Server{Algorithms: []string{oidc.EdDSA}, PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "k", Algorithm: oidc.EdDSA}}}
	idp.SetIssuer(issuer)
	usual := http.DefaultTransport
	http.DefaultTransport = inMemory{idp}
	defer func() { http.DefaultTransport = usual }()

	runScenario(t, oneGroup(3), func(s *scenario) {
		answer(s, recantpb.RecantClient.SetProvider, &recantpb.SetProviderRequest{Provider: &recantpb.Provider{
			Issuer: issuer, Audience: "recant", Rules: []*recantpb.RoleRule{{Claim: "groups", Value: "staff", Roles: []string{"reader"}}},
		}})
		token := func(at time.Time) string {
			claims := fmt.Sprintf(`{"iss":%q,"aud":"recant","sub":"ann","groups":"staff","iat":%d,"exp":%d}`, issuer, at.Unix(), at.Unix()+24*3600)
			return oidctest.SignIDToken(key, "k", oidc.EdDSA, claims)
		}
		run(s, token, func(token string) error {
			_, err := get(s.machines[0].bearer(token), "k")
			if recantpb.CodeOf(err) != recantpb.Code_CODE_UNAUTHENTICATED {
				s.must(err)
			}
			return err
		})
	})
}

// lockout revokes a user after the clocks were ahead, and returns what her token from 70 s later gets.
func lockout(t *testing.T, lead time.Duration) (broken error) {
	runWithProvider(t, func(s *scenario, token func(time.Time) string, use func(string) error) {
		s.leaveVersionsAhead(lead)
		s.must(use(token(time.Now())))
		s.mustRevoke(s.machines[0], "oidc:ann")
		time.Sleep(70 * time.Second)
		broken = use(token(time.Now()))
	})
	return broken
}

func TestARevokedUserSignsInAgainAfterTheClocksWereAhead(t *testing.T) {
	slow.Test(t)
	if err := lockout(t, 0); err != nil {
		t.Fatalf("with no jump of the clocks: %v", err)
	}
	knownbug.Shows(t, "revoked-user-locked-out-for-clock-lead", lockout(t, 5*time.Hour))
}

func TestARevocationCoversATokenFromTimesThatTheClocksJumpedOver(t *testing.T) {
	slow.Test(t)
	for _, revokedBefore := range []bool{false, true} {
		runWithProvider(t, func(s *scenario, token func(time.Time) string, use func(string) error) {
			inUse := token(time.Now().Add(4 * time.Hour))
			s.setClocks(5 * time.Hour)
			s.must(use(inUse))
			if revokedBefore {
				s.mustRevoke(s.machines[0], "oidc:ann")
			}
			s.setClocks(0)
			s.mustRevoke(s.machines[0], "oidc:ann")
			s.setClocks(6 * time.Hour) // by when it is not dated in the future
			s.must(use(token(time.Now().Add(6 * time.Hour))))
			if use(inUse) == nil {
				t.Errorf("the token is good after its revocation (revoked before too: %v)", revokedBefore)
			}
		})
	}
}

// Tokens are made at each step, by a provider that keeps the true time and by one that shares the cluster's.
func TestNoRevokedTokenComesBackAsTheClocksMove(t *testing.T) {
	slow.Test(t)
	for _, skews := range [][]time.Duration{{0, 5 * time.Hour, 0}, {0, -5 * time.Hour}, {0, 5 * time.Hour, -time.Hour}} {
		runWithProvider(t, func(s *scenario, token func(time.Time) string, use func(string) error) {
			var tokens []string
			for _, skew := range skews {
				s.setClocks(skew)
				tokens = append(tokens, token(time.Now()), token(time.Now().Add(skew)))
			}
			s.mustRevoke(s.machines[0], "ann")
			s.setClocks(6 * time.Hour) // by when none is dated in the future
			s.must(use(token(time.Now().Add(6 * time.Hour))))
			for i, token := range tokens {
				if use(token) == nil {
					t.Errorf("with the clocks at %v, token %d is good after its revocation", skews, i)
				}
			}
		})
	}
}
