package column

import (
	"math/bits"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/arena"
)

const cacheWays = 8

// Cache holds raw blocks for any number of columns. A slot takes its buffer on first use and
// keeps it, and readers copy their record out under the set's lock, so it makes no garbage.
type Cache struct {
	slotBytes int
	sets      []cacheSet
	memory    *arena.Log
	allocated atomic.Int64
}

type blockID struct {
	column uint64 // never zero, so no block matches an empty slot
	first  hlc.Timestamp
}

type cacheSet struct {
	mu     sync.Mutex
	hand   uint8
	used   [cacheWays]bool // read since the hand last passed
	ids    [cacheWays]blockID
	blocks [cacheWays][]byte
	marks  [cacheWays]bookmark
}

// NewCache returns a cache of about totalBytes, for blocks of up to slotBytes.
func NewCache(totalBytes int64, slotBytes int) *Cache {
	sets := max(totalBytes/int64(slotBytes*cacheWays), 1)
	c := &Cache{slotBytes: slotBytes, sets: make([]cacheSet, sets)}
	c.memory = arena.NewLog(len(c.sets) * cacheWays * slotBytes)
	return c
}

// TouchNext has the system supply the next page of the cache's first bytes, and reports whether there was one.
func (c *Cache) TouchNext(bytes int) bool { return c.memory.TouchNext(bytes) }

func (c *Cache) setOf(id blockID) *cacheSet {
	const golden = 0x9e3779b97f4a7c15
	hi, lo := bits.Mul64(uint64(id.first)^id.column*golden, golden)
	i, _ := bits.Mul64(hi^lo, uint64(len(c.sets)))
	return &c.sets[i]
}

// get appends a record from a cached block.
func (c *Cache) get(dst []byte, id blockID, version hlc.Timestamp) (_ []byte, found, cached bool) {
	defer runtime.KeepAlive(c)
	set := c.setOf(id)
	set.mu.Lock()
	defer set.mu.Unlock()
	for way := range set.ids {
		if set.ids[way] == id {
			set.used[way] = true
			dst, found = appendRecord(dst, set.blocks[way], version, &set.marks[way])
			return dst, found, true
		}
	}
	return dst, false, false
}

func (c *Cache) has(id blockID) bool {
	_, _, cached := c.get(nil, id, 0)
	return cached
}

// put copies a block in, unless it is too large for a slot.
func (c *Cache) put(id blockID, raw []byte) {
	if len(raw) > c.slotBytes {
		return
	}
	defer runtime.KeepAlive(c)
	set := c.setOf(id)
	set.mu.Lock()
	defer set.mu.Unlock()
	for set.used[set.hand] {
		set.used[set.hand] = false
		set.hand = (set.hand + 1) % cacheWays
	}
	way := set.hand
	set.hand = (way + 1) % cacheWays
	if set.blocks[way] == nil {
		end := int(c.allocated.Add(int64(c.slotBytes)))
		set.blocks[way] = c.memory.Bytes[end-c.slotBytes : end : end]
		c.memory.Reach(end)
	}
	set.ids[way], set.marks[way], set.blocks[way] = id, bookmark{}, append(set.blocks[way][:0], raw...)
}
