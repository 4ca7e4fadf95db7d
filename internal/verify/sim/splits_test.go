package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/verify/faults/history"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
	"github.com/harbor-mutual/recant/recantpb"
)

// TestSplittingSeeds is TestSeeds while groups are split. In every other seed, nodes also join and are drained.
func TestSplittingSeeds(t *testing.T) {
	slow.Test(t)
	for seed := *firstSeed; seed < *firstSeed+(*seedCount+9)/10; seed++ {
		fmt.Printf("seed %d: replay with SPLITTING=1 internal/verify/sim/run.sh %d\n", seed, seed)
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runSplittingSeed(t, seed) })
	}
}

func runSplittingSeed(t *testing.T, seed uint64) {
	cryptotest.SetGlobalRandom(t, seed)
	rng := rand.New(rand.NewPCG(seed, 4))
	faults := shuffled(rng, allFaults)[:pick(rng, 1, 2, 3, 5, 8, len(allFaults))]
	simulate(t, randomShape(rng, seed), func(w *world) {
		w.logf("%+v, with %v", w.shape, faults)
		w.checkUnderLoad(w.machines, nil, func() []history.Window {
			time.Sleep(upTo(rng, 2*time.Second)) // so that there is history to share
			var operator sync.WaitGroup
			if seed%2 == 0 {
				w.grow(w.nodes+1, "")
				own := rand.New(rand.NewPCG(rng.Uint64(), 0))
				operator.Go(func() { w.meddle(own, stormLength) })
			}
			w.splitInto(8)
			cues, stop := w.cueAtSplits()
			windows := w.rage(rng, faults, 2*stormLength, cues)
			stop()
			operator.Wait()
			for _, m := range w.machines {
				w.change(undrain, m)
			}
			w.awaitGroups(8)
			return windows
		})
	})
}

func (w *world) splitInto(groups uint32) {
	w.t.Helper()
	if _, err := call(w.machines[0], recantpb.RecantClient.Configure, &recantpb.ConfigureRequest{LeastGroups: groups}); err != nil {
		w.t.Fatal(err)
	}
}

// cueAtSplits gives a cue whenever a node has made some heirs.
func (w *world) cueAtSplits() (cues <-chan struct{}, stop func()) {
	c := make(chan struct{})
	w.diary.watch(func(line string) {
		if strings.Contains(line, "split a group") {
			select {
			case c <- struct{}{}:
			default:
			}
		}
	})
	return c, func() { w.diary.watch(nil) }
}

// awaitGroups waits until there are at least so many, and all are at rest.
func (w *world) awaitGroups(least int) *recantpb.StatusResponse {
	w.t.Helper()
	w.await(func() error {
		status, err := w.machines[0].status()
		if len(status.GetGroups()) < least {
			return fmt.Errorf("the groups are %v: %w", status.GetGroups(), err)
		}
		return nil
	})
	return w.awaitRest()
}

// requireAudit checks that an audit and a summary have every acknowledged write once.
func (s *scenario) requireAudit(via *machine) {
	s.t.Helper()
	req := &recantpb.AuditRequest{Prefix: "policy/", Limit: 1000}
	page, err := call(via, recantpb.RecantClient.Audit, req)
	if err != nil || len(page.Changes) != len(s.acked) {
		s.t.Fatalf("of %d writes, an audit through %s has %d: %v", len(s.acked), via, len(page.GetChanges()), err)
	}
}

func TestADefaultClusterGrowsUntilEveryNodeLeads(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(3), 3, 0), func(s *scenario) {
		s.write(s.machines[0], 100)
		stop := s.writeThroughout(s.machines[1])
		for number := 4; number <= 9; number++ {
			s.grow(number, "")
		}
		status := s.awaitGroups(24)
		stop()
		if len(status.Groups) != 24 || slices.ContainsFunc(status.Nodes, func(n *recantpb.NodeStatus) bool { return n.ShardsLed == 0 }) {
			t.Errorf("there are %d groups, on %v", len(status.Groups), status.Nodes)
		}
		s.requireAudit(s.machines[8])
	})
}

func TestGroupsSplitDownToOneForEachShard(t *testing.T) {
	runScenario(t, withGroups(oneGroup(1), 1, 48), func(s *scenario) {
		s.write(s.machines[0], 100)
		s.splitInto(64)
		s.awaitGroups(64)
		s.requireAudit(s.machines[0])
		if _, err := call(s.machines[0], recantpb.RecantClient.Configure, &recantpb.ConfigureRequest{LeastGroups: 65}); recantpb.CodeOf(err) != recantpb.Code_CODE_INVALID {
			t.Errorf("asking for more groups than shards gave %v", err)
		}
	})
}

// atFirstHeir has act run once, as a machine that has applied a seal is about to do the nth thing to its disk for the heirs. The channel is then closed.
func (m *machine) atFirstHeir(n int64, act func()) <-chan struct{} {
	var done atomic.Int64
	struck := make(chan struct{})
	m.disk.Trap(func(op simdisk.Op) error {
		if (done.Load() > 0 || strings.Contains(op.Path, ".unborn/")) && done.Add(1) == n {
			act()
			close(struck)
		}
		return nil
	})
	return struck
}

// The third node has applied the seal, and is away while the heirs start without it. When it is back, they must do without another.
func TestANodeKilledAtAnyStepOfASplitNeedsNobodysWord(t *testing.T) {
	slow.Test(t)
	for step := int64(1); step < 100; step += 7 {
		runScenario(t, oneGroup(3), func(s *scenario) {
			n1, n2, n3 := s.machines[0], s.machines[1], s.machines[2]
			s.write(n1, 30)
			struck := n3.atFirstHeir(step, n3.killAtOnce)
			s.splitInto(2)
			<-struck
			time.Sleep(time.Second)
			s.write(n1, 10)
			n2.kill()
			n3.start()
			s.await(func() error { _, err := n3.status(); return err })
			s.write(n3, 10)
			s.requireAudit(n3)
			n2.start()
			s.awaitGroups(2)
		})
	}
}

// Only n1 and n3 have the heirs' first writes. n3 then gets back a disk on which it has yet to make the heirs.
func TestADiskFromBeforeASplitMakesDoubtfulHeirs(t *testing.T) {
	for _, how := range []string{"in place", "on its old machine"} {
		t.Run(how, func(t *testing.T) {
			runScenario(t, oneGroup(3), func(s *scenario) {
				n1, n2, n3 := s.machines[0], s.machines[1], s.machines[2]
				var image simdisk.Image
				var left simdisk.Machine
				away := n2.atFirstHeir(1, n2.killAtOnce)
				sealed := n3.atFirstHeir(1, func() { image = n3.disk.Snapshot(); n3.killAtOnce() })
				s.splitInto(2)
				<-away
				<-sealed
				if how != "in place" {
					left = n3.move()
					n2.start() // the moved node waits for its word
					time.Sleep(time.Millisecond)
				}
				n3.start()
				time.Sleep(3 * time.Second)
				n2.kill()
				s.write(n1, 10)
				n1.kill()
				if how == "in place" {
					n3.swapDisk(image)
				} else {
					n3.goBack(left)
				}
				n2.start()
				n3.start()
				s.requireNoService(n2, n3)
				n1.start()
				s.awaitGroups(2)
				s.requireAudit(n3)
			})
		})
	}
}

// Two of three go back to before the split, and the third has only a tombstone of the parent.
func TestDisksFromBeforeASplitDoNotReviveTheParent(t *testing.T) {
	slow.Test(t)
	runScenario(t, oneGroup(3), func(s *scenario) {
		n1, n2, n3 := s.machines[0], s.machines[1], s.machines[2]
		images := []simdisk.Image{n2.disk.Snapshot(), n3.disk.Snapshot()}
		s.splitInto(4)
		s.awaitGroups(4)
		s.write(n1, 10)
		heal := s.isolate(n1)
		n2.restore(images[0])
		n3.restore(images[1])
		s.requireNoService(n2, n3)
		heal()
		s.requireWaitForLostMajority()
		s.acceptLostMajority(n1)
		s.awaitGroups(4)
		s.requireAudit(n2)
	})
}

// The node hears of the groups and of their planned splits in one layout, and no other follows until it has prepared them.
func TestADiskFromBeforeOneSplitDoesNotHoldUpTheNext(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		n3 := s.machines[2]
		image := n3.disk.Snapshot()
		s.splitInto(2)
		s.awaitGroups(2)
		s.splitInto(4)
		n3.swapDisk(image)
		time.Sleep(time.Second)
		n3.start()
		s.awaitGroups(4)
	})
}

func TestHeirsOutlastTheLossOfEverySavedLayout(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		s.splitInto(4)
		s.awaitGroups(4)
		s.write(s.machines[0], 10)
		for _, m := range s.machines {
			m.lose("/layout")
		}
		for _, m := range s.machines {
			m.start()
		}
		s.awaitGroups(4)
		s.requireAudit(s.machines[1])
	})
}
