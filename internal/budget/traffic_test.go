package budget

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestWaitsForACoreCutTheSpareTimeOnlyBesideTraffic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, calls := New(10), uint64(0)
		b.Protect(func() uint64 { return calls })
		job := b.Start(Export, "")
		pressFor := func(d time.Duration) float64 {
			for range d / adjustEvery {
				for range 8 {
					b.pace.ofAll.note(2 * pressedWait)
				}
				if err := job.Step(t.Context()); err != nil {
					t.Fatal(err)
				}
				job.Pause()
				time.Sleep(adjustEvery)
			}
			return b.SpareCores()
		}
		if cores := pressFor(time.Second); cores != 5 {
			t.Errorf("with no traffic it is %v cores, not half of 10", cores)
		}
		for range 5 {
			calls++
			if cores := pressFor(quietAfter / 2); cores != 0.05 {
				t.Errorf("beside two calls a second it is %v cores, not the least of 0.05", cores)
			}
		}
		if cores := pressFor(6 * time.Second); cores != 5 {
			t.Errorf("after the traffic it is %v cores, not half of 10", cores)
		}
	})
}
