package sim

import (
	"testing"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

func TestARevokedJoinTokenAdmitsNoNode(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		first := s.machines[0]
		for i, by := range []string{"its own ID", "its maker's ID", "its maker's subject"} {
			maker, err := call(first, recantpb.RecantClient.IssueToken, &recantpb.IssueTokenRequest{Subject: by, Roles: []string{"operator"}, TtlS: 5})
			if err != nil {
				t.Fatal(err)
			}
			token, err := call(first.bearer(maker.Token), recantpb.RecantClient.CreateJoinToken, &recantpb.CreateJoinTokenRequest{})
			if err != nil {
				t.Fatal(err)
			}
			if _, err := call(first, recantpb.RecantClient.Revoke, []*recantpb.RevokeRequest{{Id: token.Id}, {Id: maker.Id}, {Subject: by}}[i]); err != nil {
				t.Errorf("revoking by %s: %v", by, err)
			}
			// The next change of the policy drops the revocations that are no longer needed.
			time.Sleep(10 * time.Second)
			s.mustRevoke(first, "another")
			if err := s.blankMachine(4+i).join(token, "new"); recantpb.CodeOf(err) != recantpb.Code_CODE_UNAUTHENTICATED {
				t.Errorf("after a revocation by %s, a join gives %v", by, err)
			}
		}
	})
}

func TestAJoinTokenDoesNotLastForAsLongAsTheTimeIsSetBack(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		setClocks := func(skew time.Duration) {
			for _, m := range s.machines {
				m.skew.Store(int64(skew))
			}
			time.Sleep(10 * time.Second)
		}
		setClocks(5 * time.Hour)
		hours := answer(s, api.CreateJoinToken, &recantpb.CreateJoinTokenRequest{})
		days := answer(s, api.CreateJoinToken, &recantpb.CreateJoinTokenRequest{TtlS: 24 * 60 * 60})
		setClocks(0)
		if err := s.blankMachine(4).join(hours, "n4"); recantpb.CodeOf(err) != recantpb.Code_CODE_UNAUTHENTICATED {
			t.Errorf("an hour's token gives %v", err)
		}
		s.must(s.blankMachine(5).join(days, "n5"))
		s.must(s.blankMachine(6).join(answer(s, api.CreateJoinToken, &recantpb.CreateJoinTokenRequest{}), "n6"))
	})
}
