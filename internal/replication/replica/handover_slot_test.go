package replica

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyALargeClusterHasStretchesWithNoHandover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r Replica
		for _, c := range []struct {
			nodes   int
			tracing bool
			want    time.Duration
		}{{63, true, 0}, {64, true, 59 * time.Second}, {64, false, 4 * time.Second}} {
			time.Sleep(steadyFor)
			var calm, longest time.Duration
			for range 3 * time.Minute / tickEvery {
				if time.Sleep(tickEvery); c.tracing {
					r.PutOffHandovers()
				}
				if calm += tickEvery; r.inSlotAmong(c.nodes, time.Now()) {
					calm = 0
				}
				longest = max(longest, calm)
			}
			if longest != c.want {
				t.Errorf("%+v: there is no handover for %v", c, longest)
			}
		}
	})
}
