package sim

import (
	"testing"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

func TestAVouchIsRecordedThoughItsNodeRestartsFirst(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		dead, others := s.powerCut()
		time.Sleep(5 * time.Second)
		s.vouchFor(others[0], others[0])
		others[0].kill()
		others[0].start()
		dead.start()
		s.awaitHealth()
		s.requireVouchesOnRecord(others[0], others[:1])
		history := answer(s, recantpb.RecantClient.Audit, &recantpb.AuditRequest{Prefix: "_vouch/"}).Changes
		if len(history) != 1 || history[0].Actor != "admin" {
			t.Errorf("history has %v", history)
		}
	})
}
