package sim

import (
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

// Nodes look at what they owe once a second, so the vouch is tried at each part of a second.
func TestAVouchThatIsRecordedAtOnceKeepsItsReason(t *testing.T) {
	slow.Test(t)
	const reason = "only the power failed"
	for phase := time.Duration(0); phase < time.Second; phase += 100 * time.Millisecond {
		t.Run(phase.String(), func(t *testing.T) {
			runScenario(t, oneGroup(3), func(s *scenario) {
				dead, others := s.roles()
				rebooted, third := others[0], others[1]
				dead.kill()
				s.write(third, 3)
				rebooted.losePower(0)
				rebooted.start()
				s.requireNoService(rebooted, third)
				time.Sleep(phase)
				mustCall(third, api.Vouch, &recantpb.VouchRequest{Node: rebooted.name, Reason: reason})
				if audit := mustCall(third, api.Audit, &recantpb.AuditRequest{Prefix: "_vouch/"}); len(audit.Changes) != 1 || audit.Changes[0].Reason != reason {
					t.Errorf("history has %v", audit.Changes)
				}
				dead.start()
			})
		})
	}
}
