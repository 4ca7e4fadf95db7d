package node

import (
	"runtime"
	"testing"
	"time"
)

func TestABusyNodesHeapKeepsItsSize(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct{ typicalPercent, liveMiB, wantMiB int64 }{
		{300, 256, 1024}, {300, 160, 1024}, {300, 512, 1024}, {300, 640, 1024},
		{300, 10, 70}, {300, 2000, 3000}, {50, 256, 384}, {50, 100, 200}, {50, 400, 600},
	} {
		if got := c.liveMiB * (100 + gcPercent(c.typicalPercent, c.liveMiB*mib)) / 100; got != c.wantMiB {
			t.Errorf("%+v: the heap may grow to %d MiB", c, got)
		}
	}
}

func TestEachCollectionIsNoticed(t *testing.T) {
	noticed := make(chan struct{}, 1)
	afterEachCollection(func() {
		select {
		case noticed <- struct{}{}:
		default:
		}
	})
	for seen, deadline := 0, time.Now().Add(time.Minute); seen < 3; {
		if time.Now().After(deadline) {
			t.Fatalf("only %d were noticed", seen)
		}
		runtime.GC()
		select {
		case <-noticed:
			seen++
		default:
		}
	}
}
