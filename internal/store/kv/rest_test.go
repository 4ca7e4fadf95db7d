package kv

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestRestsThatEndEarlyAreTakenLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const burst = 2 * burstLength
		var early bool
		p := (&DB{rest: func(length time.Duration) {
			if !early {
				time.Sleep(length)
			}
		}}).newPacer()
		for _, bursts := range []time.Duration{1, 10, 1, 1000, 1} {
			began := time.Now()
			for i := range bursts {
				time.Sleep(burst)
				early = i < bursts-1
				p.pace()
			}
			if rested, want := time.Since(began)-bursts*burst, min(bursts*burst*restPerBurst, longestRest); rested != want {
				t.Errorf("after %d bursts it rested for %v, not %v", bursts, rested, want)
			}
		}
	})
}
