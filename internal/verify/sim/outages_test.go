package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
)

// requireCause checks what a read and a write are told of an outage.
func (s *scenario) requireCause(via *machine, causes ...string) {
	s.t.Helper()
	_, read := get(via, "policy/1")
	_, write := s.tryWrite(via)
	for _, err := range []error{read, write} {
		for _, cause := range causes {
			if err == nil || !strings.Contains(err.Error(), cause) || strings.Contains(err.Error(), "revoked") {
				s.t.Errorf("%s should say %q, and says: %v", via, cause, err)
			}
		}
	}
}

func TestAnOutagesErrorNamesItsCause(t *testing.T) {
	t.Run("no majority", func(t *testing.T) {
		runScenario(t, oneGroup(3), func(s *scenario) {
			for _, m := range s.machines[1:] {
				m.kill()
				defer m.start()
			}
			// The read comes while the node is still sure of the sign-in policy, and the write after that.
			s.requireCause(s.machines[0], "no majority", "n2", "n3")
		})
	})
	t.Run("one node dead and one disk hung", func(t *testing.T) {
		runScenario(t, oneGroup(3), func(s *scenario) {
			leader, others := s.roles()
			defer others[1].stallSyncs(simdisk.Op.OnLog)()
			leader.kill()
			defer leader.start()
			time.Sleep(10 * time.Second)
			s.requireCause(others[0], "no leader", "cannot reach "+leader.name, others[1].name+" is slow")
		})
	})
}
