package store

import (
	"hash/maphash"
	"math/bits"
	"sync"
	"unsafe"

	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/store/arena"
)

// head returns a key's newest applied version, or zero.
func (g *Group) head(key string) (hlc.Timestamp, error) {
	cache := g.store.heads
	g.mu.RLock()
	hash, epoch := g.headSeeds.hash(key), g.epoch
	version, known := cache.get(hash)
	g.mu.RUnlock()
	if known {
		return version, nil
	}
	rowKey := headPrefix + key
	row, err := g.get(rowKey)
	if err != nil {
		return 0, err
	}
	// Apply writes through to the cache, so a row may go in only if no newer one has been applied
	// since it was read. Within one epoch, any such row is in the dirty layer.
	g.mu.RLock()
	defer g.mu.RUnlock()
	if newer, ok := g.dirty.Get(rowKey); ok {
		row = newer
	}
	if g.epoch == epoch {
		cache.put(hash, versionOf(row))
	}
	return versionOf(row), nil
}

// keyHash stands for a key in the cache. It has 128 bits under secret seeds, so that no caller can
// find two keys that share one.
type keyHash [2]uint64

// headSeeds are a group's own. New ones make the cache forget the group.
type headSeeds [2]maphash.Seed

func newHeadSeeds() headSeeds { return headSeeds{maphash.MakeSeed(), maphash.MakeSeed()} }

func (s headSeeds) hash(key string) keyHash {
	return keyHash{maphash.String(s[0], key), maphash.String(s[1], key)}
}

// headCache maps keys to their newest versions.
type headCache struct {
	sets  []headSet
	locks [64]struct {
		sync.Mutex
		_ [lineBytes - 8]byte
	}
}

// headSet fills two cache lines. Its entries are in order of last write.
type headSet struct {
	entries [5]headEntry
	_       uint64
}

type headEntry struct {
	hash    keyHash
	version hlc.Timestamp
}

func newHeadCache(bytes int64) *headCache {
	c := new(headCache)
	c.sets = arena.Make[headSet](c, max(int(bytes)/int(unsafe.Sizeof(headSet{})), 1))
	return c
}

func (c *headCache) setOf(hash keyHash) (*headSet, *sync.Mutex) {
	i, _ := bits.Mul64(hash[0], uint64(len(c.sets)))
	return &c.sets[i], &c.locks[i%uint64(len(c.locks))].Mutex
}

func (c *headCache) get(hash keyHash) (_ hlc.Timestamp, known bool) {
	set, mu := c.setOf(hash)
	mu.Lock()
	defer mu.Unlock()
	for i := range set.entries {
		if set.entries[i].hash == hash {
			return set.entries[i].version, true
		}
	}
	return 0, false
}

func (c *headCache) put(hash keyHash, version hlc.Timestamp) {
	set, mu := c.setOf(hash)
	mu.Lock()
	defer mu.Unlock()
	i := 0
	for i < len(set.entries)-1 && set.entries[i].hash != hash {
		i++
	}
	copy(set.entries[1:i+1], set.entries[:i])
	set.entries[0] = headEntry{hash, version}
}
