package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

func TestAGroupWhoseDisksAreAllEmptyAsksForAnOperator(t *testing.T) {
	sh := oneGroup(1)
	sh.nodes, sh.groups = 4, 4
	runScenario(t, sh, func(s *scenario) {
		s.awaitHealth()
		before, err := s.machines[0].status()
		s.must(err)
		named := func(name string) *machine {
			return s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return m.name == name })]
		}
		via := s.machines[0]
		at := slices.IndexFunc(before.Groups, func(g *recantpb.GroupStatus) bool { return g.Leader != via.name })
		emptied := named(before.Groups[at].Leader)
		emptied.kill()
		emptied.wait()
		whole := emptied.disk.Snapshot()
		emptied.lose(dataDir)
		emptied.start()
		time.Sleep(30 * time.Second) // of the simulation's clock
		status, err := via.status()
		s.must(err)
		if g := status.Groups[at]; g.Leader != "" || g.Replicas[0].State != "doubtful" {
			s.t.Fatalf("the group should be in doubt: %v", g)
		}
		if g := status.Groups[at]; !g.Replicas[0].NeedsVouch || !strings.Contains(strings.Join(status.Advice, " "), "empty or old") {
			s.t.Errorf("the group asks for no operator: %v, with the advice %q", g, status.Advice)
		}
		if _, err := call(via, api.Vouch, &recantpb.VouchRequest{All: true, Reason: "a guess"}); err == nil {
			s.t.Error("a vouch gave up the group's history")
		}
		emptied.swapDisk(whole)
		emptied.start()
	})
}
