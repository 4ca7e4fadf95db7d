package replica

import (
	"runtime/debug"
	"testing"
)

func TestALaggingPeerCannotFillASmallHeapWithLog(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	const usual = 128 << 20
	h := &Host{Config: Config{RetainBytes: usual}, ticks: 1}
	r := &Replica{host: h}
	h.holding.Store(&holding{sorted: []*Replica{r}})
	r.copying.Add(1)
	for heap, want := range map[int64]int{900 << 20: usual, 2 << 30: 2 * usual, 64 << 30: copyRetention * usual} {
		if debug.SetMemoryLimit(heap); r.retainedBytes() != want {
			t.Errorf("a heap of %d MiB keeps %d MiB, want %d", heap>>20, r.retainedBytes()>>20, want>>20)
		}
	}
}
