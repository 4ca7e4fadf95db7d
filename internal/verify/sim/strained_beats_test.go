package sim

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
)

// swamp keeps a long queue of jobs' batches at a machine.
func (m *machine) swamp() (stop func()) {
	ctx, cancel := context.WithCancel(m.world.t.Context())
	var jobs sync.WaitGroup
	for range 200 {
		jobs.Go(func() {
			for b := m.budget.Load(); ctx.Err() == nil; time.Sleep(time.Millisecond) {
				_ = b.Bulk(ctx, func() error { time.Sleep(20 * time.Millisecond); return nil }) // a refusal only shortens the queue
			}
		})
	}
	return func() { cancel(); jobs.Wait() }
}

func TestPeersOfAStrainedNodeTakeLongerBeatsUntilItIsLost(t *testing.T) {
	slow.Test(t)
	sh := withGroups(beating(), 7, 14)
	runScenario(t, sh, func(s *scenario) {
		time.Sleep(5 * time.Second)
		// A lone caller's saves take a beat each.
		expect := func(when string, least, most time.Duration) {
			defer s.keepBusyWith(24)()
			const saves = 20
			began := time.Now()
			s.write(s.machines[0], saves)
			if each := time.Since(began) / saves; each < least || each > most {
				t.Errorf("%s, a save took %v", when, each)
			}
		}
		stop := s.machines[6].swamp()
		defer stop()
		time.Sleep(time.Second)
		expect("under strain", 3*beat/2, 4*beat+beat/2)
		s.machines[6].losePower(0)
		time.Sleep(5 * time.Second)
		expect("once the node has gone", 0, 3*beat/2)
		s.machines[6].start()
	})
}
