package sim

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"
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
