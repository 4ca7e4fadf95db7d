package sim

import (
	"context"
	"flag"
	"fmt"
	"hash/fnv"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/verify/faults/check"
	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	"github.com/harbor-mutual/recant/internal/verify/faults/workload"
)

var (
	firstSeed = flag.Uint64("sim.seed", 1, "the first seed")
	seedCount = flag.Uint64("sim.seeds", 30, "how many seeds to run")
)

const (
	stormLength    = 5 * time.Second
	clockTolerance = 20 * time.Millisecond
)

// TestSeeds runs the recording workload through a storm of faults, heals the cluster, and checks every promise.
func TestSeeds(t *testing.T) {
	slow.Test(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		// Printed first, since a panic in a node ends the process.
		fmt.Printf("seed %d: replay with internal/verify/sim/run.sh %d\n", seed, seed)
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runSeed(t, seed) })
	}
}

func randomShape(rng *rand.Rand, seed uint64) shape {
	size := pick(rng, [2]int{3, 3}, [2]int{3, 3}, [2]int{3, 3}, [2]int{4, 3}, [2]int{5, 5})
	return shape{
		seed: seed, nodes: size[0], replicas: size[1], groups: pick(rng, 1, 2, 3, 4),
		latency:    pick(rng, 200*time.Microsecond, time.Millisecond, 5*time.Millisecond),
		syncTime:   pick(rng, 500*time.Microsecond, 4*time.Millisecond, 20*time.Millisecond),
		blockBytes: pick(rng, 256, 1024), segmentBytes: pick[int64](rng, 2<<10, 16<<10),
		logFileBytes: pick[int64](rng, 4<<10, 16<<10, 64<<10), retainBytes: pick(rng, 8<<10, 64<<10, 1<<20),
		directUpTo:  int(seed % 4 / 3), // not drawn, so that a seed keeps its other choices
		memoryBytes: seed % 3 / 2, keptLogBytes: int64(seed % 5 / 3), deployed: seed%8 >= 4,
	}
}

func runSeed(t *testing.T, seed uint64) {
	cryptotest.SetGlobalRandom(t, seed) // keys, IDs and Raft's timeouts
	rng := rand.New(rand.NewPCG(seed, 1))
	// A few kinds of fault at a time meet each other more often than all of them would.
	faults := shuffled(rng, allFaults)[:pick(rng, 1, 2, 3, 5, 8, len(allFaults))]
	simulate(t, randomShape(rng, seed), func(w *world) {
		w.logf("%+v, with %v", w.shape, faults)
		cues, cueEvery := make(chan struct{}), pick[uint64](rng, 5, 20, 1000)
		var steps atomic.Uint64
		onStep := func(workload.Step) {
			if steps.Add(1)%cueEvery == 0 {
				select {
				case cues <- struct{}{}:
				default:
				}
			}
		}
		w.checkUnderLoad(w.machines, onStep, func() []history.Window { return w.rage(rng, faults, stormLength, cues) })
	})
}

// checkUnderLoad runs faults beside the recording workload, which calls the given machines, and checks every promise.
func (w *world) checkUnderLoad(called []*machine, onStep func(workload.Step), faults func() []history.Window) {
	config := workload.Config{
		Token: w.token, Dial: w.callers.Dial, Seed: w.seed, Mix: workload.Light(), Patience: healPatience, ClockTolerance: clockTolerance,
		OnStep: onStep, Faults: func(context.Context) []history.Window { return faults() },
	}
	for _, m := range called {
		config.Nodes = append(config.Nodes, workload.Node{Name: m.name, HTTP: "http://" + string(m.host) + ":1", GRPC: m.address()})
	}
	h, err := workload.Run(context.Background(), config)
	if err != nil {
		w.t.Fatal(err)
	}
	if err := check.All(h).Err(); err != nil {
		w.t.Error(err)
	}
	w.awaitHealth()
	w.t.Logf("%d changes, %d rollbacks, %d failed calls, %.1f s, fingerprint %016x",
		len(h.Ledger), len(h.Rollbacks), len(h.Failures), time.Since(w.began).Seconds(), fingerprint(w, h))
}

// fingerprint differs between two runs unless every change, read, failure and log line is the same, to the nanosecond.
func fingerprint(w *world, h *history.History) uint64 {
	sum := fnv.New64a()
	_, _ = io.WriteString(sum, w.diary.String())
	for _, c := range h.Ledger {
		fmt.Fprint(sum, history.ChangeRow(c))
	}
	for _, g := range h.Gets {
		fmt.Fprint(sum, g.End.Seq, g.Rows)
	}
	for _, f := range h.Failures {
		fmt.Fprint(sum, f.End.Seq, f.Err.Code)
	}
	return sum.Sum64()
}
