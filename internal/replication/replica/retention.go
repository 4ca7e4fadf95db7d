package replica

import "runtime/debug"

// While a peer fetches a copy or entries, and for copyGraceTicks after, up to copyRetention times as much log stays in memory for it.
// One peer may lag in all of a node's groups, so that is held to a part of the heap's limit. The log on disk serves the rest.
const copyRetention, copyGraceTicks, retainedHeapPart = 8, 200, 8

// retainedBytes returns how much of its applied log the replica keeps in memory. It runs in each tick.
func (r *Replica) retainedBytes() int {
	h := r.host
	if r.copying.Load() > 0 {
		r.copiedTick = h.ticks
	}
	bytes := int64(h.RetainBytes)
	if r.copiedTick != 0 && h.ticks < r.copiedTick+copyGraceTicks {
		bytes = max(bytes, min(copyRetention*bytes, debug.SetMemoryLimit(-1)/retainedHeapPart))
	}
	return int(bytes) / len(h.Replicas())
}
