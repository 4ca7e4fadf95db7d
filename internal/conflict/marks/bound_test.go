package marks

import (
	"fmt"
	"runtime"
	"strconv"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/knownbug"
)

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// The bound is the one that a node with a small cache has for each other part of a trace.
func TestMarksTakeBoundedMemory(t *testing.T) {
	const conflicts, bound = 1_500_000, 64 << 20
	m, before := new(Marks), liveBytes()
	for i := range conflicts {
		m.Set("rb", 1, FiledOpen, strconv.Itoa(i))
	}
	var broken error
	if held := liveBytes() - before; held > bound {
		broken = fmt.Errorf("%d open conflicts hold %d MiB", conflicts, held>>20)
	}
	runtime.KeepAlive(m)
	knownbug.Shows(t, "marks-have-no-bound", broken)
}
