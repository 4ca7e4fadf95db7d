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
	const fitting, conflicts, bound = 1_300_000, 3_000_000, 64 << 20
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
	lookUpsFrom := func(first int) int {
		records := make([]*recantpb.Record, 1000)
		for i := range records {
			records[i] = &recantpb.Record{Key: strconv.Itoa(first + i)}
		}
		return len(m.Annotate(records)["rb"])
	}
	if held, spilled, clean := lookUpsFrom(fitting), lookUpsFrom(conflicts-1000), lookUpsFrom(conflicts); held > 0 || spilled < 1000 || clean > 10 {
		t.Errorf("of 1,000 reads, %d of early conflicts are looked up, %d of late ones, and %d of other keys", held, spilled, clean)
	}
	if m.Close(); liveBytes()-before > 1<<20 {
		t.Error("closed marks hold memory")
	}
	runtime.KeepAlive(m)
}

// Two groups share a room that is too small, and one's term ends on the way.
func TestEachMarkIsKnownExactlyOrLeftToTheReader(t *testing.T) {
	const keys, rollbacks, bytes = 60, 5, 64 << 10
	rng, room := rand.New(rand.NewPCG(1, 2)), NewRoom(bytes)
	groups := []*Marks{New(room), New(room)}
	var isOpen [2][keys][rollbacks]bool
	var known, left int
	for step := range 20_000 {
		g, k, id, kind := rng.IntN(2), rng.IntN(keys), rng.IntN(rollbacks), Kind(rng.IntN(3))
		groups[g].Set(strconv.Itoa(id), hlc.Timestamp(step/8), kind, strconv.Itoa(k), strconv.Itoa(k/2))
		if isOpen[g][k][id], isOpen[g][k/2][id] = kind == FiledOpen, kind == FiledOpen; step == 10_000 {
			groups[0].Close()
		}

		k = rng.IntN(keys)
		record := &recantpb.Record{Key: strconv.Itoa(k)}
		spilled := groups[g].Annotate([]*recantpb.Record{record})
		for id, open := range isOpen[g][k] {
			if name := strconv.Itoa(id); slices.Contains(record.OpenConflicts, name) != (open && spilled[name] == nil) {
				t.Fatalf("after step %d, with %v spilled, %v should have %v", step, spilled, record, isOpen[g][k])
			}
		}
		if g == 1 && len(groups[g].spilled) > 0 {
			known, left = known+len(record.OpenConflicts), left+len(spilled)
		}
	}
	if known == 0 || left == 0 {
		t.Errorf("once out of room, %d marks were known and %d left to the reader", known, left)
	}
	if groups[1].Close(); room.marks.Load()+room.filters.Load() != bytes {
		t.Errorf("%d and %d bytes are left", room.marks.Load(), room.filters.Load())
	}
}
