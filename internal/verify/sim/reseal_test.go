package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/recantpb"
)

// runResealed replaces the authority, begins a scan and finalizes. want asks every node for the second page.
func runResealed(t *testing.T, test func(s *scenario, want func(when string, code recantpb.Code))) {
	runUnfinalized(t, oneGroup(3), func(s *scenario) {
		s.replaceAuthorityAtOnce()
		answer(s, api.Write, &recantpb.WriteRequest{Writes: jobsWrites("rate/a", "rate/b")})
		page := &recantpb.ScanRequest{Prefix: "rate/", Limit: 1}
		page.Cursor = answer(s, api.Scan, page).Cursor
		answer(s, api.Finalize, &recantpb.FinalizeRequest{})
		test(s, func(when string, code recantpb.Code) {
			for i, m := range s.machines {
				if _, err := call(m, api.Scan, page); recantpb.CodeOf(err) != code {
					t.Errorf("%s, node %d gives %v", when, i+1, err)
				}
			}
		})
	})
}

func (s *scenario) restartWithIdentities(edit func(*cluster.Identity) error) {
	for _, m := range s.machines {
		m.stop()
		m.wait()
		folder, _ := m.disk.Mount()
		s.must(node.EditIdentity(folder, "/", edit))
	}
	startAll(s.machines...)
	s.awaitHealth()
}

func (s *scenario) replaceAuthorityAtOnce() {
	next, err := cluster.NewAuthority("next")
	s.must(err)
	s.restartWithIdentities(func(id *cluster.Identity) error { return errors.Join(id.Trust(next), id.Use(next), id.Forget(next)) })
}

func TestARestartAfterTheFinalizeKeepsCursors(t *testing.T) {
	runResealed(t, func(s *scenario, want func(string, recantpb.Code)) {
		restart := func() { s.restartWithIdentities(func(*cluster.Identity) error { return nil }) }
		want("at once", recantpb.Code_CODE_UNSPECIFIED)
		restart()
		want("after a restart", recantpb.Code_CODE_UNSPECIFIED)
		s.grow(4, "")
		s.awaitHealth()
		want("after a join", recantpb.Code_CODE_UNSPECIFIED)

		time.Sleep(5 * time.Second)
		for _, m := range s.machines {
			m.skew.Store(int64(cluster.ResealGrace))
		}
		time.Sleep(10 * time.Second)
		want("after a day", recantpb.Code_CODE_INVALID)
		restart()
		want("after a day and a restart", recantpb.Code_CODE_INVALID)
	})
}

func TestAnAuthorityFromAfterTheFinalizeEndsTheFirstKeyAtOnce(t *testing.T) {
	runResealed(t, func(s *scenario, want func(string, recantpb.Code)) {
		s.replaceAuthorityAtOnce()
		want("under it", recantpb.Code_CODE_INVALID)
	})
}

func TestANewDiskDoesNotReopenTheFirstKey(t *testing.T) {
	runResealed(t, func(s *scenario, want func(string, recantpb.Code)) {
		s.replaceAuthorityAtOnce()
		m := s.machines[2]
		for _, path := range []string{dataDir, "/layout", "/reseal"} {
			m.lose(path)
		}
		m.start()
		s.awaitHealth()
		want("after a new disk", recantpb.Code_CODE_INVALID)
	})
}

func TestANewAuthorityEndsTheFirstKeyInAClusterThatWasNeverUpgraded(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		answer(s, api.Write, &recantpb.WriteRequest{Writes: jobsWrites("rate/a", "rate/b")})
		page := &recantpb.ScanRequest{Prefix: "rate/", Limit: 1}
		page.Cursor = answer(s, api.Scan, page).Cursor
		s.replaceAuthorityAtOnce()
		for i, m := range s.machines {
			if _, err := call(m, api.Scan, page); recantpb.CodeOf(err) != recantpb.Code_CODE_INVALID {
				t.Errorf("node %d gives %v", i+1, err)
			}
		}
	})
}
