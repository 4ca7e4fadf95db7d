package sim

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/internal/verify/sim/simdisk"
)

// stallLinks holds up what one machine is sent, for about as long as a connection survives that. The first
// heartbeat then gets through ahead of the rest, as when a paused process answers before it has read them all.
func (w *world) stallLinks(to *machine) {
	const heartbeat, stall = 100 * time.Millisecond, 2500 * time.Millisecond
	for _, late := range []time.Duration{stall, stall + heartbeat} {
		heal := func() {}
		for _, from := range w.except(to) {
			heal = both(heal, w.network.Lengthen(from.host, to.host, late))
		}
		time.Sleep(heartbeat)
		heal()
	}
	time.Sleep(stall + heartbeat)
}

// failover returns how long it takes until one of the writes that are begun every 10 ms succeeds. It then heals the fault.
func (s *scenario) failover(heal func(), via *machine) time.Duration {
	var writers sync.WaitGroup
	var resumed atomic.Bool
	defer writers.Wait()
	defer heal()
	began := time.Now()
	for ; !resumed.Load() && time.Since(began) < callPatience; time.Sleep(10 * time.Millisecond) {
		writers.Go(func() {
			if _, err := s.tryWrite(via); err == nil {
				resumed.Store(true)
			}
		})
	}
	return time.Since(began)
}

func (w *world) deafen(m *machine) (heal func()) { return w.cutOneWay(w.except(m), set(m)) }

func TestAStallThatIsOverDoesNotSlowTheNextFailover(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		leader, others := s.roles()
		s.stallLinks(others[0])
		time.Sleep(200 * time.Millisecond)
		s.requireWithin(time.Second, s.failover(s.deafen(leader), others[1]), "the time until writes resumed")
	})
}

// handBack restarts the first group's preferred leader, which will soon ask for the group again.
func (s *scenario) handBack() (successor *machine, others []*machine) {
	successor, others = s.roles()
	successor.kill()
	time.Sleep(time.Second)
	successor.start()
	return successor, others
}

// A first run finds when the handover ends. Each of its steps takes longer than the gap between two of the moments that are tried.
func TestASuccessorThatFailsAtAnyStepOfAHandoverIsSoonReplaced(t *testing.T) {
	slow.Test(t)
	sh := oneGroup(3)
	sh.latency, sh.syncTime = 8*time.Millisecond, 4*time.Millisecond
	var handedOver time.Duration
	runScenario(t, sh, func(s *scenario) {
		s.handBack()
		for before := s.elections(); s.elections() == before && handedOver < healPatience; handedOver += time.Millisecond {
			time.Sleep(time.Millisecond)
		}
	})
	for name, fault := range map[string]struct {
		limit  time.Duration
		inject func(*machine) (heal func())
	}{
		"killed":  {400 * time.Millisecond, func(m *machine) func() { m.kill(); return m.start }},
		"cut off": {800 * time.Millisecond, func(m *machine) func() { return m.world.isolate(m) }},
		"deaf":    {1600 * time.Millisecond, func(m *machine) func() { return m.world.deafen(m) }},
	} {
		t.Run(name, func(t *testing.T) {
			for early := time.Duration(0); early < 50*time.Millisecond; early += 7 * time.Millisecond {
				runScenario(t, sh, func(s *scenario) {
					successor, others := s.handBack()
					time.Sleep(handedOver - early)
					s.requireWithin(fault.limit, s.failover(fault.inject(successor), others[0]), "the time until writes resumed")
				})
			}
		})
	}
}

// A deaf leader calls on its followers one after another. Here each is called on before it hears of the other's campaign.
func TestAVoteThatSplitsBesideADeafNodeIsSoonRepeated(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		leader, others := s.roles()
		a, b := others[0].host, others[1].host
		heal := s.deafen(leader)
		quicken := both(s.network.Lengthen(a, b, 120*time.Millisecond), s.network.Lengthen(b, a, 120*time.Millisecond))
		time.Sleep(800 * time.Millisecond)
		quicken()
		s.requireWithin(700*time.Millisecond, s.failover(heal, others[0]), "the further time until writes resumed")
	})
}

// The successor's campaign deposes the leader, and never reaches the third replica.
func TestAFollowerDoesNotWaitForALeaderThatIsCampaigning(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		successor, others := s.handBack()
		leader := others[0].leader()
		third, term := s.except(successor, leader)[0], leader.replicaOf(leader).Term
		defer s.cut(set(successor), set(third))()
		time.Sleep(400 * time.Millisecond)
		voted := make(chan struct{})
		noteVote := sync.OnceFunc(func() { close(voted) })
		leader.disk.Trap(func(op simdisk.Op) error {
			if isLogSync(op) {
				noteVote()
			}
			return nil
		})
		<-voted
		successor.kill()
		s.requireWithin(400*time.Millisecond, s.failover(successor.start, leader), "the time until writes resumed")
		if now := leader.replicaOf(leader).Term; now < term+2 {
			t.Errorf("the term went from %d to %d, so the leader was not deposed", term, now)
		}
	})
}
