package sim

import (
	"errors"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/node"
	"github.com/harbor-mutual/recant/recantpb"
)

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

func TestANewAuthorityEndsTheFirstKey(t *testing.T) {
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
