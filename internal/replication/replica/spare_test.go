package replica

import (
	"testing"
	"time"
)

func TestANodeHasTimeToSpareOnlyWhileCoresIdleAndJobsKeepUp(t *testing.T) {
	var s spareTime
	now, cpu, waited := time.Now(), time.Second, time.Duration(0)
	for i, step := range []struct {
		cores         int
		used, waiting float64
		want          bool
	}{{1, 0.7, 0.2, true}, {1, 0.95, 0.2, false}, {8, 5, 0, true}, {8, 2, 0.6, false}, {8, 2, 0.1, true}} {
		for range 5 * spareTicks {
			now, cpu, waited = now.Add(tickEvery), cpu+time.Duration(step.used*float64(tickEvery)), waited+time.Duration(step.waiting*float64(tickEvery))
			s.tick(now, cpu, waited, step.cores)
		}
		if s.some.Load() != step.want {
			t.Errorf("at step %d it is %v", i, s.some.Load())
		}
	}
}
