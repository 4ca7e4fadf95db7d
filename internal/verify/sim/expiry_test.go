package sim

import (
	"path"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/knownbug"
	"github.com/harbor-mutual/recant/recantpb"
)

func TestTokensExpireByTheAgreedTimeOnceTheClocksAreMended(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		via := s.machines[0]
		want := func(what, token string, code recantpb.Code) {
			t.Helper()
			if _, err := get(via.bearer(token), "k"); recantpb.CodeOf(err) != code {
				t.Errorf("%s gives %v", what, err)
			}
		}
		good := s.issue("good", time.Hour)
		revoked := answer(s, recantpb.RecantClient.IssueToken, &recantpb.IssueTokenRequest{Subject: "bad", Roles: []string{"reader"}, TtlS: 1800})
		answer(s, recantpb.RecantClient.Revoke, &recantpb.RevokeRequest{Id: revoked.Id})
		for _, skew := range []time.Duration{2 * time.Hour, 0} {
			for _, m := range s.machines {
				m.skew.Store(int64(skew))
			}
			time.Sleep(10 * time.Second)
			s.mustRevoke(via, "another") // which drops the revocations of tokens that seem to have expired
		}
		want("a token with time left", good, recantpb.Code_CODE_UNSPECIFIED)
		want("a revoked token", revoked.Token, recantpb.Code_CODE_UNAUTHENTICATED)
		brief, leaked := s.issue("brief", 10*time.Second), s.issue("leaked", time.Hour)
		s.mustRevoke(via, "leaked")
		want("a new token", brief, recantpb.Code_CODE_UNSPECIFIED)
		want("a token whose subject was revoked", leaked, recantpb.Code_CODE_UNAUTHENTICATED)
		want("its successor", s.issue("leaked", time.Hour), recantpb.Code_CODE_UNSPECIFIED)
		time.Sleep(12 * time.Second)
		want("a new token past its lifetime", brief, recantpb.Code_CODE_UNAUTHENTICATED)
	})
}

func TestAnExpiredTokenStaysSoThroughASetbackAndARestart(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		brief, lasting := s.issue("brief", 30*time.Second), s.issue("lasting", time.Hour)
		requireExpired := func(when string) {
			for _, m := range s.machines {
				if _, err := get(m.bearer(brief), "k"); recantpb.CodeOf(err) != recantpb.Code_CODE_UNAUTHENTICATED {
					t.Errorf("%s, the expired token gives %v", when, err)
				}
				if _, err := get(m.bearer(lasting), "k"); err != nil {
					t.Errorf("%s, a token with time left gives %v", when, err)
				}
			}
		}
		time.Sleep(35 * time.Second)
		requireExpired("at first")
		for _, m := range s.machines {
			m.skew.Store(int64(-2 * time.Minute))
		}
		time.Sleep(10 * time.Second)
		requireExpired("after the setback")
		for _, m := range s.machines {
			m.stop()
		}
		s.machines[0].lose(path.Join(path.Dir(dataDir), "odometer"))
		for _, m := range s.machines {
			m.start()
		}
		s.awaitHealth()
		requireExpired("after a restart")
	})
}

func TestATokenThatExpiredWhileAllWereOffStaysSo(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		brief, lasting := s.issue("brief", 30*time.Second), s.issue("lasting", time.Hour)
		for _, spell := range []struct{ off, skew time.Duration }{{40 * time.Second, 0}, {0, -2 * time.Minute}} {
			for _, m := range s.machines {
				m.stop()
				m.skew.Store(int64(spell.skew))
			}
			time.Sleep(spell.off)
			for _, m := range s.machines {
				m.start()
			}
			s.awaitHealth()
			for _, m := range s.machines {
				if _, err := get(m.bearer(brief), "k"); recantpb.CodeOf(err) != recantpb.Code_CODE_UNAUTHENTICATED {
					t.Errorf("with the clocks out by %v, the expired token gives %v", spell.skew, err)
				}
				if _, err := get(m.bearer(lasting), "k"); err != nil {
					t.Errorf("with the clocks out by %v, a token with time left gives %v", spell.skew, err)
				}
			}
		}
	})
}

func TestANodeThatRanAloneEndsNoTokenEarly(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		alone, others := s.machines[2], s.machines[:2]
		for _, m := range others {
			m.stop()
		}
		time.Sleep(40 * time.Second)
		alone.stop()
		for _, m := range others {
			m.start()
		}
		time.Sleep(5 * time.Second)
		token := s.issue("brief", 30*time.Second)
		if _, err := get(others[0].bearer(token), "k"); err != nil {
			t.Fatal(err)
		}
		alone.start()
		time.Sleep(5 * time.Second)
		if _, err := get(others[0].bearer(token), "k"); err != nil {
			t.Error(err)
		}
	})
}

func TestAStartWithTheClocksBehindEndsNoTokenOnceTheyAreMended(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		token := s.issue("brief", time.Hour)
		s.restartWithSkews(-2*time.Hour, 0)
		if _, err := get(s.machines[0].bearer(token), "k"); err != nil {
			t.Error(err)
		}
	})
}

// restartWithSkews stops and starts all nodes together, once for each skew of their clocks.
func (s *scenario) restartWithSkews(skews ...time.Duration) {
	for _, skew := range skews {
		for _, m := range s.machines {
			m.stop()
			m.skew.Store(int64(skew))
		}
		for _, m := range s.machines {
			m.start()
		}
		s.awaitHealth()
	}
}

func TestAStartWithTheClocksAheadEndsNoTokenEarly(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		token, lasting := s.issue("brief", time.Hour), s.issue("lasting", 30*24*time.Hour)
		s.restartWithSkews(60*24*time.Hour, 0)
		if _, err := get(s.machines[0].bearer(lasting), "k"); err != nil {
			t.Errorf("a token with over a week left gives %v", err)
		}
		_, err := get(s.machines[0].bearer(token), "k")
		if err != nil && recantpb.CodeOf(err) != recantpb.Code_CODE_UNAUTHENTICATED {
			t.Fatal(err)
		}
		knownbug.Shows(t, "token-ends-early", err)
	})
}

func TestARevokedTokenStaysVoidThroughASecondSmallerJump(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		via := s.machines[0]
		jump := func(by time.Duration) {
			for _, skew := range []time.Duration{by, 0} {
				for _, m := range s.machines {
					m.skew.Store(int64(skew))
				}
				time.Sleep(10 * time.Second)
				s.mustRevoke(via, "another")
			}
		}
		jump(5 * time.Hour)
		revoked := answer(s, recantpb.RecantClient.IssueToken, &recantpb.IssueTokenRequest{Subject: "bad", Roles: []string{"reader"}, TtlS: 3600})
		answer(s, recantpb.RecantClient.Revoke, &recantpb.RevokeRequest{Id: revoked.Id})
		jump(2 * time.Hour)
		if _, err := get(via.bearer(revoked.Token), "k"); recantpb.CodeOf(err) != recantpb.Code_CODE_UNAUTHENTICATED {
			t.Errorf("the revoked token gives %v", err)
		}
		if _, err := get(via.bearer(s.issue("new", time.Minute)), "k"); err != nil {
			t.Errorf("a new token gives %v", err)
		}
	})
}
