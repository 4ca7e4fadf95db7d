package sim

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// requireTrueTime writes through a machine until one write succeeds, and holds its version against the real time.
func (s *scenario) requireTrueTime(via *machine) {
	s.t.Helper()
	var began time.Time
	s.await(func() error { began = time.Now(); _, err := s.tryWrite(via); return err })
	stamped := hlc.Timestamp(s.acked[len(s.acked)-1].Version).Time()
	if off := max(began.Sub(stamped), time.Until(stamped)); off > clockTolerance {
		s.t.Errorf("a version is %v away from its write", off)
	}
}

func TestOneWrongClockMovesNoVersion(t *testing.T) {
	const year = 365 * 24 * time.Hour
	sh := oneGroup(3)
	sh.nodes = 4 // one of them holds no group
	runScenario(t, sh, func(s *scenario) {
		for _, m := range s.machines {
			for _, skew := range []time.Duration{year, -year, 0} {
				m.skew.Store(int64(skew))
				time.Sleep(4 * time.Second)
				s.requireTrueTime(m)
				m.stop()
				m.start()
				s.requireTrueTime(m)
			}
		}
	})
}

// To a node whose own packets are slow, the others' clocks seem to be ahead by half the delay.
func TestALopsidedDelayMovesNoVersion(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		slow, others := s.roles()
		slow.stop()
		heal := both(s.network.Delay(slow.host, others[0].host, 400*time.Millisecond), s.network.Delay(slow.host, others[1].host, 400*time.Millisecond))
		slow.start()
		for range 30 {
			time.Sleep(100 * time.Millisecond)
			if status, err := slow.status(); err == nil && math.Abs(status.Nodes[0].ClockOffsetMs) > float64(clockTolerance.Milliseconds()) {
				t.Fatalf("a right clock is taken to be wrong: %v", status.Nodes[0])
			}
		}
		heal()
	})
}

func TestASlowLinkDoesNotMakeAWrongClockLookRight(t *testing.T) {
	const skew = 200 * time.Millisecond
	runScenario(t, oneGroup(3), func(s *scenario) {
		adrift, others := s.roles()
		adrift.skew.Store(int64(skew))
		var heals []func()
		for _, m := range others {
			heals = append(heals, s.network.Delay(adrift.host, m.host, 500*time.Millisecond), s.network.Delay(m.host, adrift.host, 500*time.Millisecond))
		}
		for range 10 {
			time.Sleep(500 * time.Millisecond)
			if status, err := adrift.status(); err == nil && math.Abs(status.Nodes[0].ClockOffsetMs-float64(skew.Milliseconds())) > float64(clockTolerance.Milliseconds()) {
				t.Fatalf("the agreed time has moved: %v", status.Nodes[0])
			}
		}
		for _, heal := range heals {
			heal()
		}
	})
}

// requireNoTime checks that a machine refuses writes for a while, and says why.
func (s *scenario) requireNoTime(m *machine, why string) {
	s.t.Helper()
	time.Sleep(5 * time.Second)
	if _, err := s.tryWrite(m); err == nil || !strings.Contains(err.Error(), why) {
		s.t.Fatalf("%s should refuse a write, saying %q, and says: %v", m, why, err)
	}
}

func (s *scenario) stopAll() {
	for _, m := range s.machines {
		m.kill()
		m.wait()
	}
}

func TestAStartWaitsWhileTwoClocksDisagree(t *testing.T) {
	runScenario(t, oneGroup(3), func(s *scenario) {
		s.stopAll()
		time.Sleep(2 * time.Hour) // so that the last stamps are no help
		s.machines[0].skew.Store(int64(-time.Hour))
		s.machines[0].start()
		s.machines[1].start()
		s.requireNoTime(s.machines[0], "differ by 1h0m0s")
		s.requireNoTime(s.machines[1], "differ by 1h0m0s")
		s.machines[2].start()
		s.requireTrueTime(s.machines[0])

		// One peer that has kept the time is enough.
		s.machines[2].kill()
		s.machines[0].kill()
		s.machines[0].start()
		s.requireTrueTime(s.machines[0])

		// So are two clocks that agree.
		s.stopAll()
		s.machines[1].start()
		s.machines[2].start()
		s.requireTrueTime(s.machines[1])
		s.machines[0].start()
	})
}

func TestAMinorityThatStartsFirstDoesNotSetTheTime(t *testing.T) {
	sh := oneGroup(3)
	sh.nodes, sh.groups = 6, 6
	runScenario(t, sh, func(s *scenario) {
		s.stopAll()
		for _, m := range s.machines[:2] {
			m.skew.Store(int64(24 * time.Hour))
			m.start()
		}
		s.requireNoTime(s.machines[0], "only 2 of the 6 nodes' clocks can be heard")
		for _, m := range s.machines[2:] {
			m.start()
			time.Sleep(3 * time.Second)
		}
		for _, m := range s.machines {
			s.requireTrueTime(m)
		}
	})
}
