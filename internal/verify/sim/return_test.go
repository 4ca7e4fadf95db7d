package sim

import (
	"testing"
	"time"
)

func TestANodeThatHasReturnedIsCalledAtOnce(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		asker := s.machines[1]
		for _, i := range []int{0, 2} { // one dials the asker, and the other is dialled by it
			s.machines[i].kill()
			s.machines[i].wait()
			time.Sleep(10 * time.Millisecond)
			if status, err := asker.status(); err != nil || status.Nodes[i].Up {
				t.Fatalf("while %s is down: %v, %v", s.machines[i], status.GetNodes(), err)
			}
			s.machines[i].start()
			time.Sleep(40 * time.Millisecond)
			if status, err := asker.status(); err != nil || !status.Nodes[i].Up {
				t.Errorf("after the return of %s: %v, %v", s.machines[i], status.GetNodes(), err)
			}
			s.awaitHealth()
		}
	})
}
