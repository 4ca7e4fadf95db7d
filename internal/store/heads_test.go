package store

import (
	"maps"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// The cache is far too small, and there are enough checkpoints for its eras to wrap several times.
func TestTheHeadCacheForgetsOnlyStoredHeads(t *testing.T) {
	const keys = 200
	d, cache := newDice(1), newHeadCache(1<<10)
	applied, stored := map[keyHash]hlc.Timestamp{}, map[keyHash]hlc.Timestamp{}
	var hashes [keys]keyHash
	for i := range hashes {
		hashes[i] = keyHash{d.Uint64(), d.Uint64()}
	}
	var now hlc.Timestamp
	// An offer's rows may have been read any time ago.
	phases, offered := cache.phases(), stored
	work := func() {
		if d.oneIn(3) {
			phases, offered = cache.phases(), stored
		}
		for range d.IntN(40) {
			hash := hashes[d.IntN(1+d.IntN(keys))]
			if d.oneIn(2) {
				now++
				applied[hash] = now
				cache.put(hash, now)
				continue
			}
			if d.oneIn(3) {
				cache.offer(hash, offered[hash], phases)
			}
			version, known, phase := cache.get(hash)
			if !known {
				version = cache.fill(hash, stored[hash], phase)
			}
			same(t, "the head", version, applied[hash])
		}
	}
	for range 1000 {
		work()
		cache.nextPhase()
		frozen := maps.Clone(applied)
		work()
		stored = frozen
		cache.nextPhase()
	}
	cache.nextPhase()
	cache.nextPhase()
	for i := range cache.shards {
		same(t, "the heads still spilled", len(cache.shards[i].spilled), 0)
	}
}
