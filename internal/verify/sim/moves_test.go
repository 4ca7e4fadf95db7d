package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/verify/faults/history"
)

// TestMovingSeeds is TestSeeds while nodes join, and are drained, brought back, lost and removed.
func TestMovingSeeds(t *testing.T) {
	slow.Test(t)
	for seed := *firstSeed; seed < *firstSeed+(*seedCount+4)/5; seed++ {
		fmt.Printf("seed %d: replay with MOVING=1 internal/verify/sim/run.sh %d\n", seed, seed)
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runMovingSeed(t, seed) })
	}
}

func runMovingSeed(t *testing.T, seed uint64) {
	cryptotest.SetGlobalRandom(t, seed)
	rng := rand.New(rand.NewPCG(seed, 2))
	faults := shuffled(rng, allFaults)[:pick(rng, 1, 2, 3, 5, 8, len(allFaults))]
	simulate(t, randomShape(rng, seed), func(w *world) {
		w.logf("%+v, with %v", w.shape, faults)
		w.checkUnderLoad(w.machines, nil, func() []history.Window {
			newcomer := w.grow(w.nodes+1, "")
			if rng.IntN(2) == 0 {
				w.grow(w.nodes+2, "")
			}
			var operator sync.WaitGroup
			own := rand.New(rand.NewPCG(rng.Uint64(), 0))
			operator.Go(func() { w.meddle(own, 2*stormLength) })
			windows := w.rage(rng, faults, 2*stormLength, nil)
			operator.Wait()
			for _, m := range w.machines {
				w.change(undrain, m)
			}
			if rng.IntN(2) == 0 {
				w.change(remove, newcomer)
				newcomer.requireExit(nil)
				w.machines = w.except(newcomer)
			} else {
				w.awaitRest() // a replica that is still doubtful would wait for it
				w.destroy(newcomer)
				w.change(remove, newcomer)
			}
			w.awaitRest()
			return windows
		})
	})
}

// meddle drains one node after another, and often changes its mind before the shards have arrived.
func (w *world) meddle(rng *rand.Rand, length time.Duration) {
	for end := time.Now().Add(length); time.Now().Before(end); {
		m := pick(rng, w.machines...)
		_ = pick(rng, w.machines...).ask(drain, m) // the storm may have taken the control group
		time.Sleep(upTo(rng, pick(rng, 500*time.Millisecond, 3*time.Second)))
		_ = pick(rng, w.machines...).ask(undrain, m)
	}
}

func TestALostZoneIsRebuiltUnderLoad(t *testing.T) {
	slow.Test(t)
	simulate(t, withGroups(oneGroup(3), 3, 6), func(w *world) {
		for number := 4; number <= 6; number++ {
			w.grow(number, fmt.Sprint("n", number-3))
		}
		w.replaceAfter(5)
		w.awaitRest()
		zone := set(w.machines[0], w.machines[3])
		w.checkUnderLoad(w.except(zone...), nil, func() []history.Window {
			time.Sleep(2 * time.Second)
			w.destroy(zone...)
			w.awaitRest()
			// A third zone comes, and takes a replica of every group.
			replacement := w.grow(7, "new")
			for _, g := range w.awaitRest().Groups {
				if !slices.Contains(holders(g, w.machines), replacement) {
					t.Errorf("a group is still in two zones: %v", g)
				}
			}
			return nil
		})
	})
}
