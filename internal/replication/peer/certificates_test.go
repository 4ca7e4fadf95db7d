package peer

import (
	"testing"
	"testing/synctest"
	"time"
)

// The certificates are made on one machine, and checked on others whose clocks are a century away.
func TestNoClockIsWrongEnoughToFailACertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t, 2, 1)
		time.Sleep(100 * 365 * 24 * time.Hour)
		first, second := n.transport(1), n.transport(2)
		n.start(first)
		n.start(second)
		if time.Sleep(3 * time.Second); first.Silent(2) {
			t.Error("the nodes have no link")
		}
		if err := second.Ping(t.Context(), 1); err != nil {
			t.Error(err)
		}
	})
}
