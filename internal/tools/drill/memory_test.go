package drill

import (
	"math"
	"runtime/debug"
	"testing"

	"github.com/harbor-mutual/recant/internal/node"
)

func TestTheHeapIsHeldWithinTheMemory(t *testing.T) {
	const untouched = 1 << 20
	memory, err := node.HeapLimit(1, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	for given, want := range map[int64]int64{math.MaxInt64: memory + untouched, memory - 1: memory - 1} {
		debug.SetMemoryLimit(given)
		restore, err := limitHeap(untouched)
		if err != nil {
			t.Fatal(err)
		}
		during := debug.SetMemoryLimit(-1)
		if restore(); during != want || debug.SetMemoryLimit(-1) != given {
			t.Errorf("a limit of %d became %d, not %d, and then %d", given, during, want, debug.SetMemoryLimit(-1))
		}
	}
}
