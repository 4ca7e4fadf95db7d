package hlc

import (
	"testing"
	"testing/synctest"
	"time"
)

// A node's first round trips wait for handshakes and for its own start, so they can be slow in one direction alone.
func TestAStartingNodeTakesNoLeadFromALopsidedTrip(t *testing.T) {
	for _, skew := range []time.Duration{0, 60 * time.Millisecond, -60 * time.Millisecond, year} {
		for _, slow := range []time.Duration{8 * time.Millisecond, 40 * time.Millisecond} {
			synctest.Test(t, func(t *testing.T) {
				nodes := startNodes("a", "b", "c")
				n := nodes[0]
				n.skew = skew
				for _, peer := range nodes[1:] {
					reading := n.agreement.ReadingFor(peer.name)
					time.Sleep(slow)
					peer.agreement.Receive(n.name, reading)
					n.agreement.Receive(peer.name, peer.agreement.ReadingFor(n.name))
				}
				n.agreement.Settle()
				if off := time.Until(n.clock.Now().Time()); !n.clock.Known() || off.Abs() > time.Millisecond {
					t.Errorf("with its clock %v wrong, after a trip of %v it is %v from true time", skew, slow, off)
				}
			})
		}
	}
}
