package sim

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/base/knownbug"
)

func TestTheFullestDisksTakeARevocation(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		s.leaveFree(quiteFull)
		knownbug.Shows(t, "fullest-disks-refuse-orders", revoke(s.machines[0], "leaked"))
		s.leaveFree(roomy)
	})
}
