package hedge

import (
	"testing"
	"time"
)

func TestOneSlowLeaderIsHedgedAndASlowClusterIsNot(t *testing.T) {
	const quick, slow = time.Millisecond, 40 * time.Millisecond
	var p Policy
	for i := range 1000 {
		p.Note([]time.Duration{quick, quick, slow}[i%3])
	}
	if after := p.After(); after < quick+leastWait/2 || after > 2*(quick+leastWait) {
		t.Errorf("with one slow leader of three, it hedges after %v", after)
	}
	for range 1000 {
		p.Note(slow)
	}
	if after := p.After(); after < slow*3/2 {
		t.Errorf("where every read takes %v, it hedges after %v", slow, after)
	}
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
