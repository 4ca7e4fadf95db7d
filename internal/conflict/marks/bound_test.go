package marks

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/slow"
	"github.com/harbor-mutual/recant/recantpb"
)

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// The bound is the one that a node with a small cache has for each other part of a trace.
func TestMarksTakeBoundedMemory(t *testing.T) {
	slow.Test(t)
	const conflicts, bound = 1_500_000, 64 << 20
	m, before := New(NewRoom(bound)), liveBytes()
	for i := range conflicts {
		m.Set("rb", 1, FiledOpen, strconv.Itoa(i))
		if i%50_000 != 0 {
			continue
		}
		if held := liveBytes() - before; held > bound {
			t.Fatalf("%d open conflicts hold %d MiB", i, held>>20)
		}
	}
	if held, spilled := liveBytes()-before, m.Annotate(nil); held > 1<<20 || !slices.Equal(spilled, []string{"rb"}) {
		t.Errorf("%d bytes are held, and reads must look in %v", held, spilled)
	}
	runtime.KeepAlive(m)
}

// Two groups share a room that is too small, and one's term ends on the way.
func TestEachRollbackIsKnownExactlyOrLeftToTheReader(t *testing.T) {
	const keys, rollbacks, fit = 60, 5, 200
	rng, room := rand.New(rand.NewPCG(1, 2)), NewRoom(fit*markBytes)
	groups := []*Marks{New(room), New(room)}
	var isOpen [2][keys][rollbacks]bool
	for step := range 20_000 {
		g, k, id, kind := rng.IntN(2), rng.IntN(keys), rng.IntN(rollbacks), Kind(rng.IntN(3))
		groups[g].Set(strconv.Itoa(id), hlc.Timestamp(step), kind, strconv.Itoa(k))
		if isOpen[g][k][id] = kind == FiledOpen; step == 10_000 {
			groups[0].Close()
		}

		k = rng.IntN(keys)
		record := &recantpb.Record{Key: strconv.Itoa(k)}
		spilled := groups[g].Annotate([]*recantpb.Record{record})
		for id, open := range isOpen[g][k] {
			if name := strconv.Itoa(id); slices.Contains(record.OpenConflicts, name) != (open && !slices.Contains(spilled, name)) {
				t.Fatalf("after step %d, with %v spilled, %v should have %v", step, spilled, record, isOpen[g][k])
			}
		}
	}
	if spilled := len(groups[1].Annotate(nil)); spilled == 0 || spilled == rollbacks {
		t.Errorf("%d rollbacks were spilled", spilled)
	}
	if groups[1].Close(); room.left.Load() != fit {
		t.Errorf("room for %d marks is left", room.left.Load())
	}
}
