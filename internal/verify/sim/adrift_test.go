package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
)

// longOutage takes the doubt about the time past what is waited out.
const longOutage = 45 * time.Minute

func TestHalfOfTheNodesRefuseWritesOnceTheyCannotKeepOrder(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(3), 4, 1), func(s *scenario) {
		via, lost := s.machines[0], s.machines[2:]
		s.replaceAfter(24 * 60 * 60) // or else the lost nodes are declared dead, and their clocks no longer missed
		killSettled(lost...)
		time.Sleep(longOutage)
		if _, err := s.tryWrite(via); err == nil || !strings.Contains(err.Error(), "unavailable: most nodes have been out of reach") {
			s.t.Errorf("a write gave %v", err)
		}
		_, err := get(via, "policy/1")
		succeed(s.t, err)
		lost[0].start()
		for _, m := range s.except(lost[1]) { // the news takes a few heartbeats to reach them all
			s.requireTrueTime(m)
		}
		lost[1].start()
		s.requireTrueTime(lost[1])
	})
}
