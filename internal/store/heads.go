package store

import (
	"hash/maphash"
	"maps"
	"math/bits"
	"runtime"
	"slices"
	"strings"
	"sync"
	"unsafe"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/arena"
)

// head returns a key's newest applied version, or zero.
func (g *Group) head(key string) (hlc.Timestamp, error) {
	cache := g.store.heads
	g.mu.RLock()
	hash := g.headSeeds.hash(key)
	version, known, phase := cache.get(hash)
	g.mu.RUnlock()
	if known {
		return version, nil
	}
	g.countMisses(1)
	row, err := g.storedRow(headPrefix + key)
	if err != nil {
		return 0, g.notice(err)
	}
	g.mu.RLock()
	defer g.mu.RUnlock()
	return cache.fill(hash, versionOf(row), phase), nil
}

// headsOf is head for many keys, at far less cost than a look-up for each. It is only for prefetching:
// it gives zero for an error, and after a copy the hashes may be out of date.
func (g *Group) headsOf(keys []string, hashes []keyHash) []hlc.Timestamp {
	type miss struct {
		i     int
		phase uint64
	}
	var misses []miss
	cache, heads := g.store.heads, make([]hlc.Timestamp, len(keys))
	cache.preload(hashes)
	for i, hash := range hashes {
		version, known, phase := cache.get(hash)
		if heads[i] = version; !known {
			misses = append(misses, miss{i, phase})
		}
	}
	if len(misses) == 0 {
		return heads
	}
	g.countMisses(len(misses))
	slices.SortFunc(misses, func(a, b miss) int { return strings.Compare(keys[a.i], keys[b.i]) })
	rows := make([]string, len(misses))
	for n, m := range misses {
		rows[n] = headPrefix + keys[m.i]
	}
	rows, err := g.store.db.GetMany(g.space(), rows)
	if err != nil || g.dropped.Load() {
		return heads
	}
	for n, m := range misses {
		heads[m.i] = cache.fill(hashes[m.i], versionOf(rows[n]), m.phase)
	}
	return heads
}

func (g *Group) seeds() headSeeds {
	g.mu.RLock()
	defer g.mu.RUnlock()
	return g.headSeeds
}

func (g *Group) hashKeys(keys []string) []keyHash {
	seeds := g.seeds()
	hashes := make([]keyHash, len(keys))
	for i, key := range keys {
		hashes[i] = seeds.hash(key)
	}
	return hashes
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

func (s headSeeds) hashVersion(version hlc.Timestamp) keyHash {
	return keyHash{maphash.Comparable(s[0], version), maphash.Comparable(s[1], version)}
}

// hashCopy tells a version's copy from its kit.
func (s headSeeds) hashCopy(version hlc.Timestamp) keyHash { return s.hashVersion(^version) }

// headCache maps keys to their newest versions. It is the only index of the heads that no checkpoint
// has stored yet, so it forgets none of those: they spill from a full set into a map.
type headCache struct {
	sets   []headSet // of table
	table  *arena.Table[headSet]
	shards [headShards]headShard
}

const headShards = 64

// headShard guards every 64th set.
type headShard struct {
	mu sync.Mutex
	// phase rises when a checkpoint begins and when it ends, so it is odd during one.
	phase uint64
	// A key is in its set or here, never both.
	spilled map[keyHash]spilledHead
	number  int
	_       [lineBytes - 32]byte
}

// A headMark's low bits count the checkpoints begun before the head was applied. They wrap, which only
// makes a few very old heads spill that could have been forgotten.
type headMark uint8

// wanted marks a head that has been looked up. Most others are of groups that another node leads.
const wanted headMark = 0x80

// era returns the mark of a head that was applied some checkpoints ago.
func (s *headShard) era(ago uint64) headMark { return headMark((s.phase+1)/2-ago) &^ wanted }

func (s *headShard) unstored(m headMark) bool { return (s.era(0)-m)&^wanted <= headMark(s.phase%2) }

// headSet fills two cache lines. Its entries are in order of last write.
type headSet struct {
	entries [headWays]headEntry
	marks   [headWays]headMark
}

const headWays = 5

type headEntry struct {
	hash    keyHash
	version hlc.Timestamp
}

type spilledHead struct {
	version hlc.Timestamp
	mark    headMark
}

func newHeadCache(bytes int64) *headCache {
	c := new(headCache)
	c.table = arena.NewTable[headSet](max(int(bytes)/int(unsafe.Sizeof(headSet{})), 1))
	c.sets = c.table.Items
	for i := range c.shards {
		c.shards[i].number, c.shards[i].spilled = i, map[keyHash]spilledHead{}
	}
	return c
}

func (c *headCache) setOf(hash keyHash) (*headSet, *headShard) {
	i, _ := bits.Mul64(hash[0], uint64(len(c.sets)))
	return &c.sets[i], &c.shards[i%uint64(len(c.shards))]
}

// preload starts to fetch the keys' sets from memory. Under their locks, each would wait for the last.
func (c *headCache) preload(hashes []keyHash) {
	for _, hash := range hashes {
		set, _ := c.setOf(hash)
		arena.Fetch(unsafe.Pointer(set), int(unsafe.Sizeof(*set)))
	}
	runtime.KeepAlive(c)
}

func (s *headShard) find(set *headSet, hash keyHash) (_ hlc.Timestamp, known bool) {
	for i := range set.entries {
		if set.entries[i].hash == hash {
			set.marks[i] |= wanted
			return set.entries[i].version, true
		}
	}
	head, known := s.spilled[hash]
	return head.version, known
}

// get returns a head. If it is not known, the rows have it, and phase is for fill.
func (c *headCache) get(hash keyHash) (_ hlc.Timestamp, known bool, phase uint64) {
	set, shard := c.setOf(hash)
	shard.mu.Lock()
	defer shard.mu.Unlock()
	version, known := shard.find(set, hash)
	return version, known, shard.phase
}

// fill takes a head that was read from the rows after get missed it, and returns the newest known.
func (c *headCache) fill(hash keyHash, stored hlc.Timestamp, phase uint64) hlc.Timestamp {
	set, shard := c.setOf(hash)
	shard.mu.Lock()
	defer shard.mu.Unlock()
	if newer, known := shard.find(set, hash); known {
		return newer
	}
	// After a checkpoint, a newer head may have come and been forgotten.
	if shard.phase == phase {
		c.insert(shard, set, headEntry{hash, stored}, shard.era(2)|wanted)
	}
	return stored
}

// headPhases has each shard's phase.
type headPhases [headShards]uint64

func (c *headCache) phases() *headPhases {
	phases := new(headPhases)
	for i := range c.shards {
		shard := &c.shards[i]
		shard.mu.Lock()
		phases[i] = shard.phase
		shard.mu.Unlock()
	}
	return phases
}

// offer is fill for a head that nobody has asked for yet, and was read from the rows after phases was
// called. It takes no wanted head's place, and reports whether there was room.
func (c *headCache) offer(hash keyHash, stored hlc.Timestamp, phases *headPhases) bool {
	set, shard := c.setOf(hash)
	shard.mu.Lock()
	defer shard.mu.Unlock()
	if _, known := shard.find(set, hash); known || shard.phase != phases[shard.number] {
		return true
	}
	room := set.hasRoom()
	if room {
		c.insert(shard, set, headEntry{hash, stored}, shard.era(2)|wanted)
	}
	return room
}

// put takes a head that is being applied. Its group must be locked, so that a checkpoint which
// begins later finds the group changed.
func (c *headCache) put(hash keyHash, version hlc.Timestamp) {
	set, shard := c.setOf(hash)
	shard.mu.Lock()
	defer shard.mu.Unlock()
	c.insert(shard, set, headEntry{hash, version}, shard.era(0))
}

func (c *headCache) insert(s *headShard, set *headSet, entry headEntry, mark headMark) {
	i := slices.IndexFunc(set.entries[:], func(e headEntry) bool { return e.hash == entry.hash })
	switch {
	case i >= 0:
		mark |= set.marks[i] & wanted
	case mark&wanted == 0 && !set.hasRoom():
		s.spilled[entry.hash] = spilledHead{entry.version, mark}
		return
	default:
		delete(s.spilled, entry.hash)
		i = s.evict(set)
		c.table.Added()
	}
	copy(set.entries[1:i+1], set.entries[:i])
	copy(set.marks[1:i+1], set.marks[:i])
	set.entries[0], set.marks[0] = entry, mark
}

// hasRoom reports whether any way holds no wanted head.
func (set *headSet) hasRoom() bool {
	return slices.ContainsFunc(set.marks[:], func(m headMark) bool { return m&wanted == 0 })
}

// evict frees the way of the oldest head that is not wanted, or else of the oldest.
func (s *headShard) evict(set *headSet) (way int) {
	way = headWays - 1
	for i, mark := range set.marks {
		if mark&wanted == 0 {
			way = i
		}
	}
	if old := set.entries[way]; old.version != 0 && s.unstored(set.marks[way]) {
		s.spilled[old.hash] = spilledHead{old.version, set.marks[way]}
	}
	return way
}

// nextPhase is called before a checkpoint looks at any group, and again once it has succeeded.
func (c *headCache) nextPhase() {
	for i := range c.shards {
		shard := &c.shards[i]
		shard.mu.Lock()
		if shard.phase++; shard.phase%2 == 0 {
			maps.DeleteFunc(shard.spilled, func(_ keyHash, head spilledHead) bool { return !shard.unstored(head.mark) })
		}
		shard.mu.Unlock()
	}
}
