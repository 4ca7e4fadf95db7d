package control

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/control/plan"
)

// An import is followed by lighter work, in which most groups get new leaders.
func TestNewLeadersDoNotMakeAnEvenLoadLookUneven(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meters, work := make([]meter, 12), uint64(0)
		var weights map[cluster.GroupID]int
		step := func(rate, extraForFirst uint64) {
			time.Sleep(time.Second)
			work += rate
			loads := make([]float64, len(meters))
			for g := range meters {
				loads[g] = meters[g].load(work + extraForFirst*uint64(1-min(g, 1)))
			}
			weights = plan.Reweigh(weights, loads)
		}
		for second := range 150 {
			rate := uint64(1 << 20)
			if second < 60 {
				rate *= 10
			} else if second < 70 {
				meters[second-60] = meter{}
			}
			if step(rate, 0); len(weights) > 0 {
				t.Fatalf("after %d s, the weights are %v", second, weights)
			}
		}
		for second := range uint64(30) {
			step(1<<20, second<<21)
		}
		meters[0] = meter{}
		if step(1<<20, 0); weights[0] < 2 || len(weights) > 1 {
			t.Errorf("with one hot group, which has a new leader, the weights are %v", weights)
		}
	})
}
