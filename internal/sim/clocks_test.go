package sim

import (
	"math"
	"testing"
	"time"

	"github.com/harbor-mutual/recant/internal/hlc"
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
