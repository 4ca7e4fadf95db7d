package store

import (
	"bytes"
	"testing"
)

// As in Harbor's mix on cold data, a hot key is read about once in four laps of the cache, of which those keys need 40%.
func TestHotValuesStayCachedAmongColdOnes(t *testing.T) {
	const hotKeys, coldForHot, reads = 1500, 6, 20_000
	d, cache := newDice(1), newValueCache(5<<20)
	record := Record{Version: 1, Actor: "actor", Value: make([]byte, 1000)}
	hot := make([]keyHash, hotKeys)
	for i := range hot {
		hot[i] = keyHash{d.Uint64(), d.Uint64()}
	}
	var misses int
	for range 5 {
		misses = 0
		for range reads {
			hash := hot[d.IntN(hotKeys)]
			if _, ok := cache.get(bytes.Clone, hash, 1, 0, fullLives); !ok {
				misses++
				cache.put(hash, record, 0)
			}
			for range coldForHot {
				cache.put(keyHash{d.Uint64(), d.Uint64()}, record, 0)
			}
		}
	}
	if misses > reads/8 {
		t.Errorf("%d of %d reads of hot keys missed", misses, reads)
	}
}
