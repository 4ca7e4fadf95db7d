package repair

import (
	"testing"

	"github.com/harbor-mutual/recant/internal/store"
)

func TestEachStateThatIsToBeRepairedNeedsAStep(t *testing.T) {
	var s Repairs
	for _, state := range store.States() {
		if state.Recovery == store.Repaired {
			if s.CheckSteps() == nil {
				t.Errorf("a node could start with no step for %s", state.Name)
			}
			s.AddStep(nil, state)
		}
	}
	if err := s.CheckSteps(); err != nil {
		t.Error(err)
	}
}
