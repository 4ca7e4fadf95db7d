package control

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/control/plan"
)

// An import is followed by lighter work, in which most groups get new leaders.
func TestNewLeadersDoNotMakeAnEvenLoadLookUneven(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meters, work := make([]meter, 12), uint64(0)
		var weights map[cluster.GroupID]int
		step := func(rate, extraForFirst uint64) {
			time.Sleep(loadMemory / 30)
			work += rate * uint64(loadMemory/30/time.Second)
			loads := make([]float64, len(meters))
			for g := range meters {
				loads[g] = meters[g].load(work + extraForFirst*uint64(1-min(g, 1)))
			}
			weights = plan.Reweigh(weights, loads)
		}
		for n := range 150 {
			rate := uint64(1 << 20)
			if n < 60 {
				rate *= 10
			} else if n < 70 {
				meters[n-60] = meter{}
			}
			if step(rate, 0); len(weights) > 0 {
				t.Fatalf("after %d steps, the weights are %v", n, weights)
			}
		}
		for n := range uint64(30) {
			step(1<<20, n<<21*uint64(loadMemory/30/time.Second))
		}
		meters[0] = meter{}
		if step(1<<20, 0); weights[0] < 2 || len(weights) > 1 {
			t.Errorf("with one hot group, which has a new leader, the weights are %v", weights)
		}
	})
}

func TestABurstInOneGroupMovesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var quiet, bursting meter
		for second := range uint64(1800) {
			time.Sleep(time.Second)
			burst := min(max(second, 900), 960) - 900 // a minute at five times the load
			loads := slices.Repeat([]float64{quiet.load(second << 20)}, 100)
			loads[0] = bursting.load((second + 4*burst) << 20)
			if weights := plan.Reweigh(nil, loads); len(weights) > 0 {
				t.Fatalf("after %d s, the weights are %v", second, weights)
			}
		}
	})
}
