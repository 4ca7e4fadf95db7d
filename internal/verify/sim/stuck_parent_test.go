package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/recantpb"
)

// n3 gets back a disk from before a split, while the two that have made the heirs reboot. It makes none until an operator acts.
func TestHeirsNameNoNodeThatItselfWaitsForAnOperator(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		n1, n2, n3 := s.machines[0], s.machines[1], s.machines[2]
		s.write(n1, 3)
		image := n3.disk.Snapshot()
		s.write(n1, 3)
		sealed := n3.atFirstHeir(1, n3.killAtOnce)
		s.splitInto(2)
		<-sealed
		time.Sleep(3 * time.Second)
		s.write(n1, 10)
		n1.losePower(0)
		n2.losePower(0)
		n3.swapDisk(image)
		for _, m := range s.machines {
			m.start()
		}
		s.requireNoService(n1, n2, n3)
		s.await(func() error {
			status, err := n1.status()
			if err == nil && (len(status.Advice) == 0 || slices.ContainsFunc(status.Groups, awaitsANode)) {
				err = errors.New("all nodes are up, and the status is " + status.String())
			}
			return err
		})
		if _, err := call(n1, api.Vouch, &recantpb.VouchRequest{All: true}); err != nil {
			s.t.Fatal(err)
		}
		s.awaitGroups(2)
		s.requireAcked(n3)
	})
}
