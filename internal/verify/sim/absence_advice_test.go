package sim

import (
	"strings"
	"testing"
)

const absenceAdvice = "Down or out of reach: "

func asksForMoreThanAStart(advice string) bool { return !strings.HasPrefix(advice, absenceAdvice) }

func TestTheStatusAdvisesOnNodesThatAreDown(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		n2, n3 := s.machines[1], s.machines[2]
		n3.kill()
		s.awaitAdvice(absenceAdvice + n3.name + ". Start each with its own disk, or mend the network. Once a node has been down for")
		n2.kill()
		s.awaitAdvice(absenceAdvice + n2.name + ", " + n3.name)
		s.awaitAdvice("shards have a replica there and no leader")
		startAll(n2, n3)
		s.awaitAdvice("")
	})
}
