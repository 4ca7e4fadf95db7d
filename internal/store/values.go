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
	// A value that is read from the cache lasts for fullLives more turns of its ring. Under jobs' traffic
	// a turn may take only seconds.
	fullLives = 7
	// maxCarried bounds the entries that one put moves.
	maxCarried = 8
)

// writerID tells one Writer's versions from another's. A version that was never applied can be given
// out again, for another value. Zero marks a value that was read from applied history.
type writerID uint64

// valueCache holds the newest values of recently used keys, whole. Building one from history takes
// several block reads and a decompression.
//
// Each ring is written in order, and the oldest entries are overwritten, but for those that have been
// read lately, which are carried forward. A key's next value takes the place of its last if it fits, so
// edits do not push other keys out.
type valueCache [valueRings]valueRing

type valueRing struct {
	mu     sync.Mutex
	index  []slotSet
	data   []byte
	memory *arena.Log
	// head counts the bytes ever written. Entries lie end to end from tail to head, and none wraps around.
	tail, head uint64
	_          [lineBytes]byte
}

// A slot is an entry's position and a few bits of its key's hash, or zero.
type slotSet [8]uint64

// valueEntry is followed by the actor and the value.
type valueEntry struct {
	hash                         keyHash
	version                      hlc.Timestamp
	writer                       writerID
	room, actorBytes, valueBytes uint32
	lives                        uint32 // the turns of the ring that it has left after this one
}

const entryBytes = int(unsafe.Sizeof(valueEntry{}))

func newValueCache(bytes int64) *valueCache {
	c := new(valueCache)
	for i := range c {
		ring := &c[i]
		size := max(int(bytes)/valueRings, 8*ringBytesPerSlot) &^ (lineBytes - 1)
		ring.memory, ring.index = arena.NewLog(size), arena.Make[slotSet](c, size/ringBytesPerSlot/8)
		ring.data, ring.tail, ring.head = ring.memory.Bytes, uint64(size), uint64(size) // so that no position is zero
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
		if s&(1<<slotTagBits-1) == tagOf(hash) && position >= r.tail {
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

// get returns a version of a key, with the value appended to what room returns. The entry is left with
// at least that many lives.
func (c *valueCache) get(room Room, hash keyHash, version hlc.Timestamp, trusted writerID, lives uint32) (Record, bool) {
	r := c.ringOf(hash)
	r.mu.Lock()
	defer r.mu.Unlock()
	_, e, body := r.find(hash)
	if !e.holds(version, trusted) {
		return Record{}, false
	}
	e.lives = max(e.lives, lives)
	return Record{version, string(body[:e.actorBytes]), append(room(int(e.valueBytes)), body[e.actorBytes:][:e.valueBytes]...)}, true
}

// put keeps a record that has a value, unless the trusted Writer has a newer one there.
func (c *valueCache) put(hash keyHash, record Record, by, trusted writerID) {
	size := len(record.Actor) + len(record.Value)
	r := c.ringOf(hash)
	r.mu.Lock()
	defer r.mu.Unlock()
	_, e, body := r.find(hash)
	if e != nil && e.version > record.Version && (e.writer == 0 || e.writer == trusted) {
		return
	}
	if e == nil || int(e.room) < size {
		// Edits change a value's length a little, so there is room for it to grow.
		total := (entryBytes + size + min(size/4, 256) + size/32 + lineBytes - 1) &^ (lineBytes - 1)
		if total > len(r.data)/4 {
			return
		}
		r.makeRoom(uint64(total))
		var lives uint32
		slot, old, _ := r.find(hash)
		if old != nil {
			lives, old.lives = old.lives, 0
		}
		e, body = r.at(r.take(slot, hash, uint64(total)))
		e.hash, e.room, e.lives = hash, uint32(total-entryBytes), lives
		r.memory.Reach(int(r.head) - len(r.data))
	}
	e.version, e.writer, e.actorBytes, e.valueBytes = record.Version, by, uint32(len(record.Actor)), uint32(len(record.Value))
	copy(body[copy(body, record.Actor):], record.Value)
}

// gap returns how much of the ring's end is too short for an entry.
func (r *valueRing) gap(size uint64) uint64 {
	if left := uint64(len(r.data)) - r.head%uint64(len(r.data)); left < size {
		return left
	}
	return 0
}

// take gives a key's slot the next free bytes, and returns their position.
func (r *valueRing) take(slot *uint64, hash keyHash, size uint64) uint64 {
	if gap := r.gap(size); gap > 0 {
		filler, _ := r.at(r.head)
		*filler = valueEntry{room: uint32(gap) - uint32(entryBytes)}
		r.head += gap
	}
	*slot = r.head/lineBytes<<slotTagBits | tagOf(hash)
	r.head += size
	return r.head - size
}

// makeRoom frees the oldest entries until one of that size fits.
func (r *valueRing) makeRoom(size uint64) {
	for carried := 0; r.head+r.gap(size)+size-r.tail > uint64(len(r.data)); {
		e, _ := r.at(r.tail)
		oldest := unsafe.Slice((*byte)(unsafe.Pointer(e)), entryBytes+int(e.room))
		if e.lives > 0 && carried < maxCarried {
			// It moves down over free bytes and its own, so it harms no other.
			if slot, current, _ := r.find(e.hash); current == e {
				e.lives, carried = e.lives-1, carried+1
				copy(r.data[r.take(slot, e.hash, uint64(len(oldest)))%uint64(len(r.data)):], oldest)
			}
		}
		r.tail += uint64(len(oldest))
	}
}
