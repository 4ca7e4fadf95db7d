package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

func TestACutOffNodeStopsAnsweringForThePast(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		leader, others := s.roles()
		past := s.acked[len(s.acked)-1]
		want := func(m *machine, code recantpb.Code, when string) {
			t.Helper()
			_, auditErr := call(m, recantpb.RecantClient.Audit, &recantpb.AuditRequest{To: past.Version})
			_, readErr := call(m, recantpb.RecantClient.Read, &recantpb.ReadRequest{Keys: []string{past.Key}, AsOf: past.Version})
			for _, err := range []error{auditErr, readErr} {
				if recantpb.AsError(err, recantpb.Code_CODE_INVALID).GetCode() != code {
					t.Errorf("%s, %s answers with %v, want %v", when, m, err, code)
				}
			}
		}
		heal := s.isolate(leader)
		time.Sleep(500 * time.Millisecond)
		want(leader, recantpb.Code_CODE_UNSPECIFIED, "just after the cut")
		time.Sleep(1500 * time.Millisecond)
		want(leader, recantpb.Code_CODE_UNAVAILABLE, "2 s after the cut")
		time.Sleep(8 * time.Second)
		want(leader, recantpb.Code_CODE_UNAVAILABLE, "over 10 s after the cut")
		want(others[0], recantpb.Code_CODE_UNSPECIFIED, "with the majority")
		leader.kill()
		leader.start()
		time.Sleep(2 * time.Second)
		want(leader, recantpb.Code_CODE_UNAVAILABLE, "after a restart")
		if _, err := leader.status(); err != nil {
			t.Errorf("it no longer gives its status: %v", err)
		}
		heal()
		s.awaitHealth()
		s.await(func() error { // a replica can follow a heartbeat before its node has the time
			status, err := leader.status()
			if slices.ContainsFunc(status.GetNodes(), func(n *recantpb.NodeStatus) bool { return n.WaitingForTime != "" }) {
				return fmt.Errorf("a node waits for the time: %v", status)
			}
			return err
		})
		want(leader, recantpb.Code_CODE_UNSPECIFIED, "once the cut has healed")
	})
}
