package store

import (
	"math/bits"
	"runtime"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/store/arena"
)

const (
	valueRings = 16
	// Entries start on a cache line, and an index slot counts their position in lines.
	lineBytes = 64
	// There is an index slot for each ringBytesPerSlot of a ring.
	ringBytesPerSlot = 512
	slotTagBits      = 16
)

// writerID tells one Writer's versions from another's. A version that was never applied can be given
// out again, for another value. Zero marks a value that was read from applied history.
type writerID uint64

// valueCache holds the newest values of recently used keys, whole. Building one from history takes
// several block reads and a decompression.
//
// Each ring is written in order, and the oldest entries are overwritten. A key's next value takes
// the place of its last if it fits, so edits do not push other keys out.
type valueCache [valueRings]valueRing

type valueRing struct {
	mu     sync.Mutex
	index  []slotSet
	data   []byte
	memory *arena.Log
	// head counts the bytes ever written. The entry at position p is intact while head-p <= len(data).
	head uint64
	_    [lineBytes]byte
}

// A slot is an entry's position and a few bits of its key's hash, or zero.
type slotSet [8]uint64

// valueEntry is followed by the actor and the value.
type valueEntry struct {
	hash                         keyHash
	version                      hlc.Timestamp
	writer                       writerID
	room, actorBytes, valueBytes uint32
}

const entryBytes = int(unsafe.Sizeof(valueEntry{}))

func newValueCache(bytes int64) *valueCache {
	c := new(valueCache)
	for i := range c {
		ring := &c[i]
		size := max(int(bytes)/valueRings, 8*ringBytesPerSlot) &^ (lineBytes - 1)
		ring.memory, ring.index = arena.NewLog(size), arena.Make[slotSet](c, size/ringBytesPerSlot/8)
		ring.data, ring.head = ring.memory.Bytes, uint64(size) // so that no position is zero
	}
	return c
}

func (c *valueCache) ringOf(hash keyHash) *valueRing { return &c[hash[1]%valueRings] }

func (r *valueRing) setOf(hash keyHash) *slotSet {
	i, _ := bits.Mul64(hash[0], uint64(len(r.index)))
	return &r.index[i]
}

func tagOf(hash keyHash) uint64 { return hash[1] >> (64 - slotTagBits) }

// at returns the entry at a position, and the ring from its actor on.
func (r *valueRing) at(position uint64) (*valueEntry, []byte) {
	data := r.data[position%uint64(len(r.data)):]
	return (*valueEntry)(unsafe.Pointer(&data[0])), data[entryBytes:]
}

// find returns a key's slot and entry. If it has none, it returns the slot with the oldest entry.
func (r *valueRing) find(hash keyHash) (slot *uint64, e *valueEntry, body []byte) {
	set := r.setOf(hash)
	slot = &set[0]
	for i, s := range set {
		position := s >> slotTagBits * lineBytes
		if s&(1<<slotTagBits-1) == tagOf(hash) && s != 0 && r.head-position <= uint64(len(r.data)) {
			if e, body := r.at(position); e.hash == hash {
				return &set[i], e, body
			}
		}
		if s < *slot {
			slot = &set[i]
		}
	}
	return slot, nil, nil
}

// holds trusts applied history and one Writer. A nil entry holds nothing.
func (e *valueEntry) holds(version hlc.Timestamp, trusted writerID) bool {
	return e != nil && e.version == version && (e.writer == 0 || e.writer == trusted)
}

// preload starts to fetch the keys' slots from memory.
func (c *valueCache) preload(hashes []keyHash) {
	for _, hash := range hashes {
		atomic.LoadUint64(&c.ringOf(hash).setOf(hash)[0])
	}
	runtime.KeepAlive(c)
}

func (c *valueCache) has(hash keyHash, version hlc.Timestamp, trusted writerID) bool {
	r := c.ringOf(hash)
	r.mu.Lock()
	defer r.mu.Unlock()
	_, e, _ := r.find(hash)
	return e.holds(version, trusted)
}

// get returns a version of a key, with the value appended to what room returns.
func (c *valueCache) get(room Room, hash keyHash, version hlc.Timestamp, trusted writerID) (Record, bool) {
	r := c.ringOf(hash)
	r.mu.Lock()
	defer r.mu.Unlock()
	_, e, body := r.find(hash)
	if !e.holds(version, trusted) {
		return Record{}, false
	}
	return Record{version, string(body[:e.actorBytes]), append(room(int(e.valueBytes)), body[e.actorBytes:][:e.valueBytes]...)}, true
}

// put keeps a record that has a value, unless the trusted Writer has a newer one there.
func (c *valueCache) put(hash keyHash, record Record, by, trusted writerID) {
	size := len(record.Actor) + len(record.Value)
	r := c.ringOf(hash)
	r.mu.Lock()
	defer r.mu.Unlock()
	slot, e, body := r.find(hash)
	if e != nil && e.version > record.Version && (e.writer == 0 || e.writer == trusted) {
		return
	}
	if e == nil || int(e.room) < size {
		// Edits change a value's length a little, so there is room for it to grow.
		total := (entryBytes + size + min(size/4, 256) + size/32 + lineBytes - 1) &^ (lineBytes - 1)
		if total > len(r.data)/4 {
			return
		}
		if left := uint64(len(r.data)) - r.head%uint64(len(r.data)); left < uint64(total) {
			r.head += left
		}
		*slot = r.head/lineBytes<<slotTagBits | tagOf(hash)
		e, body = r.at(r.head)
		e.hash, e.room = hash, uint32(total-entryBytes)
		r.head += uint64(total)
		r.memory.Reach(int(r.head) - len(r.data))
	}
	e.version, e.writer, e.actorBytes, e.valueBytes = record.Version, by, uint32(len(record.Actor)), uint32(len(record.Value))
	copy(body[copy(body, record.Actor):], record.Value)
}
