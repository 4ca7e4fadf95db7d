package store

import (
	"bytes"
	"testing"

	"github.com/harbor-mutual/recant/internal/base/hlc"
)

func TestTheValueCacheGivesOnlyWhatWasPut(t *testing.T) {
	d, cache := newDice(1), newValueCache(256<<10)
	hashes, records := make([]keyHash, 400), make([]Record, 400)
	for i := range hashes {
		hashes[i] = keyHash{d.Uint64(), d.Uint64()}
	}
	hits := 0
	for version := range hlc.Timestamp(200_000) {
		i := d.IntN(1 + d.IntN(len(hashes)))
		if d.oneIn(2) {
			records[i] = Record{Version: version + 1, Actor: "actor", Value: bytes.Repeat([]byte{byte(version), byte(i)}, 1+d.IntN(1<<d.IntN(13)))}
			cache.put(hashes[i], records[i], 0)
		} else if got, ok := cache.get(bytes.Clone, hashes[i], records[i].Version, 0, uint8(d.IntN(fullLives))); ok {
			hits++
			same(t, "the record", got, records[i])
		}
	}
	same(t, "most reads hit", hits > 50_000, true)
}

func TestValuesThatAreReadOutlastAJob(t *testing.T) {
	const cacheBytes = 4 << 20
	d, cache := newDice(1), newValueCache(cacheBytes)
	record := Record{Version: 1, Actor: "actor", Value: make([]byte, 1000)}
	put := func() keyHash {
		hash := keyHash{d.Uint64(), d.Uint64()}
		cache.put(hash, record, 0)
		return hash
	}
	var read []keyHash
	for range 100 {
		hash := put()
		cache.get(bytes.Clone, hash, 1, 0, fullLives)
		read = append(read, hash)
	}
	keptAfter := func(laps int) (kept int) {
		for range laps * cacheBytes / len(record.Value) {
			put()
		}
		for _, hash := range read {
			if cache.has(hash, 1, 0) {
				kept++
			}
		}
		return kept
	}
	same(t, "nearly all outlast three laps", keptAfter(3) > 90, true)
	same(t, "those left after many more", keptAfter(2*fullLives), 0)
}

func TestALentValueStaysAsItIs(t *testing.T) {
	d, cache := newDice(1), newValueCache(256<<10)
	hash, record := keyHash{1, 2}, Record{Version: 1, Actor: "actor", Value: d.text(1000)}
	cache.put(hash, record, 0)
	lent := cache.lend(hash, 1, 0, func(_, value []byte) {
		edit := d.edit(record.Value).Delta
		same(t, "edited", cache.edit(hash, 1, &valueLabel{version: 2}, must(edit.Outline(nil))(t), edit, func([]byte) {}), false)
		cache.put(hash, Record{Version: 2, Actor: "other", Value: d.text(900)}, 0)
		for range 1000 {
			cache.put(keyHash{d.Uint64(), d.Uint64()}, Record{Version: 1, Actor: "filler", Value: make([]byte, 1000)}, 0)
		}
		same(t, "the value", value, record.Value)
	})
	same(t, "lent", lent, true)
	cache.put(hash, Record{Version: 2, Actor: "other", Value: d.text(900)}, 0)
	same(t, "replaced afterwards", cache.has(hash, 2, 0), true)
}
