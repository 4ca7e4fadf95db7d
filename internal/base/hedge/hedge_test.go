package hedge

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOneSlowLeaderIsHedgedAndASlowClusterIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const quick, slow = time.Millisecond, 40 * time.Millisecond
		var p Policy
		read := func(length time.Duration, took ...time.Duration) time.Duration {
			for i := range int(length / (100 * time.Microsecond)) {
				time.Sleep(100 * time.Microsecond)
				p.Note(took[i%len(took)])
			}
			return p.After()
		}
		if after := read(5*time.Second, quick, quick, slow); after > quick+leastWait+quick/10 {
			t.Errorf("with one slow leader of three, it hedges after %v", after)
		}
		if after := read(50*time.Millisecond, slow); after > 2*quick+leastWait {
			t.Errorf("after a burst of late reads, it hedges after %v", after)
		}
		if after := read(3*time.Second, slow); after < slow*3/2 {
			t.Errorf("where every read takes %v, it hedges after %v", slow, after)
		}
	})
}

func TestHedgesAreAShareOfTheReads(t *testing.T) {
	const reads = 100_000
	var p Policy
	hedges := 0
	for range reads {
		if p.Allow() {
			hedges++
		}
		p.Note(time.Second)
	}
	if hedges < reads/readsPerHedge || hedges > reads/readsPerHedge+mostSaved+1 {
		t.Errorf("%d of %d reads were hedged", hedges, reads)
	}
}
