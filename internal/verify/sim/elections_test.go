package sim

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
	"github.com/harbor-mutual/recant/recantpb"
)

// A candidate that has long had no leader must wait for its votes, though they take several ticks to come.
func TestAGroupElectsALeaderOverSlowLinksAfterAnOutage(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		runScenario(t, oneGroup(replicas), func(s *scenario) {
			first, others := s.roles()
			for _, m := range others {
				m.kill()
			}
			time.Sleep(5 * time.Second)
			for _, from := range s.machines {
				for _, to := range s.except(from) {
					defer s.network.Lengthen(from.host, to.host, 85*time.Millisecond)()
				}
			}
			term := first.replicaOf(first).Term
			for _, m := range others {
				m.start()
			}
			s.await(func() error { _, err := s.tryWrite(first); return err })
			if now := first.replicaOf(first).Term; now > term+5 {
				t.Errorf("the term went from %d to %d", term, now)
			}
		})
	}
}

func TestANodeWhoseLogStallsCostsItsGroupsOneElection(t *testing.T) {
	slow.Test(t)
	runScenario(t, withGroups(oneGroup(3), 3, 24), func(s *scenario) {
		// Simulated machines that start together tick together, which is the next test's case.
		s.machines[1].stop()
		time.Sleep(5*time.Second - time.Since(s.began)%time.Second + 25*time.Millisecond)
		s.machines[1].start()
		time.Sleep(5 * time.Second)
		if err := s.stallAtHandover(); err != nil {
			t.Error(err)
		}
	})
}

// With timers drawn at random, about one handover in four had a group in which two ended together.
func TestNodesThatTickTogetherReplaceAStalledCandidateAtOnce(t *testing.T) {
	slow.Test(t)
	rounds := 100
	if testing.Short() {
		rounds = 16 // which miss that once in a hundred runs
	}
	for round := 0; round < rounds && !t.Failed(); round++ {
		runScenario(t, withGroups(oneGroup(3), 3, 24), func(s *scenario) { succeed(s.t, s.stallAtHandover()) })
	}
}

// stallAtHandover stalls the third node's idle log, so that nothing shows the stall until the node has been given votes.
// It fails unless the next election in each group succeeds, and writes wait for under 2 s.
func (s *scenario) stallAtHandover() error {
	sound, stalled := s.machines[0], s.machines[2]
	s.makeReluctant(stalled)
	before := s.terms(sound)
	defer stalled.stallSyncs(simdisk.Op.OnLog)()
	for began := time.Now(); slices.Equal(before, s.terms(sound)); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 20*time.Second {
			s.t.Fatal("it was handed no group")
		}
	}
	began := time.Now()
	var writers errgroup.Group
	for range 100 {
		writers.Go(func() error { _, err := s.tryWrite(sound); return err })
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	if took := time.Since(began); took > 2*time.Second {
		return fmt.Errorf("the longest write took %v", took)
	}
	for group, term := range s.terms(sound) {
		if term > before[group]+2 {
			return fmt.Errorf("the term of group %d went from %d to %d", group, before[group], term)
		}
	}
	return nil
}

func TestANodeAsksForNoGroupWhileItsDiskStalls(t *testing.T) {
	runScenario(t, withGroups(oneGroup(3), 3, 3), func(s *scenario) {
		sound, stalled := s.machines[0], s.machines[2]
		s.makeReluctant(stalled)
		before := s.terms(sound)
		thaw := stalled.stallSyncs(func(op simdisk.Op) bool { return op.OnLog() || path.Ext(op.Path) == ".probe" })
		time.Sleep(4 * time.Second)
		if now := s.terms(sound); !slices.Equal(before, now) {
			t.Errorf("the terms went from %v to %v", before, now)
		}
		thaw()
		if time.Sleep(2 * time.Second); stalled.leads() == 0 {
			t.Error("its disk answers again, and it leads nothing")
		}
	})
}

// makeReluctant has a node give up its groups for a stall, and returns about 2.5 s before it would ask for them again.
func (s *scenario) makeReluctant(m *machine) {
	sound := s.except(m)[0]
	thaw := m.stallSyncs(simdisk.Op.OnLog)
	defer thaw()
	for began := time.Now(); m.leads() > 0; time.Sleep(10 * time.Millisecond) {
		if _, _ = s.tryWrite(sound); time.Since(began) > 20*time.Second {
			s.t.Fatalf("%s still leads", m)
		}
	}
	thaw()
	time.Sleep(17500 * time.Millisecond)
}

func (m *machine) stallSyncs(stalls func(simdisk.Op) bool) (thaw func()) {
	thawed := make(chan struct{})
	m.disk.Trap(func(op simdisk.Op) error {
		if op.Kind == simdisk.Sync && stalls(op) {
			<-thawed
		}
		return nil
	})
	return sync.OnceFunc(func() { close(thawed) })
}

// terms has each group's latest term.
func (s *scenario) terms(via *machine) (terms []uint64) {
	status, err := via.status()
	succeed(s.t, err)
	for _, g := range status.Groups {
		terms = append(terms, slices.MaxFunc(g.Replicas, func(a, b *recantpb.ReplicaStatus) int { return cmp.Compare(a.Term, b.Term) }).Term)
	}
	return terms
}
