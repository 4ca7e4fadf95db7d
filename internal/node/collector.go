package node

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// holdHeapSize keeps a busy node's heap at the size that a GOGC of typicalPercent gives the typical live heap.
//
// At a fixed GOGC, a checkpoint or a rollback that holds 100 MB for a moment makes the heap 400 MB larger, and Go then gives that back. Each
// such swing touches new memory as fast as the node allocates, and in some virtual machines a new huge page stops its thread for 10 ms.
func holdHeapSize(typicalPercent int64) {
	live, last := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}, typicalPercent
	afterEachCollection(func() {
		metrics.Read(live)
		// Setting it stops the world, so small steps are left out.
		if percent := gcPercent(typicalPercent, int64(live[0].Value.Uint64())); max(percent-last, last-percent) > (100+last)/32 {
			debug.SetGCPercent(int(percent))
			last = percent
		}
	})
}

// gcPercent keeps an idle node's heap small, and leaves room for garbage however much is live.
func gcPercent(typicalPercent, liveBytes int64) int64 {
	return min(max(typicalHeap*(100+typicalPercent)/max(liveBytes, 1)-100, leastGCPercent), 2*typicalPercent)
}

func afterEachCollection(do func()) {
	// An object with a pointer shares its memory with no other, so the next collection frees it.
	runtime.AddCleanup(new(*byte), func(do func()) {
		do()
		afterEachCollection(do)
	}, do)
}
