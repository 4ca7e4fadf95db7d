package store

import (
	"cmp"
	"math/bits"
	"runtime"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/arena"
	"github.com/harbor-mutual/recant/internal/store/delta"
)

const (
	valueRings = 16
	// Entries start on a cache line, and an index slot counts their position in lines.
	lineBytes = 64
	// There is an index slot for each ringBytesPerSlot of a ring.
	ringBytesPerSlot = 512
	slotTagBits      = 16
	// A value that is read from the cache lasts for fullLives more laps of its ring, and one that is read
	// again and again for up to mostLives. Under jobs' traffic a lap may take less than a second.
	fullLives, mostLives = 7, 63
	// maxCarried bounds the entries that one put moves.
	maxCarried = 8
)

// writerID tells one Writer's versions from another's. A version that was never applied can be given
// out again, for another value. Zero marks a value that was read from applied history.
type writerID uint64

// valueCache holds the newest values of recently used keys, whole or packed. Building one from history takes
// several block reads and a decompression.
//
// Each ring is written in order, and the oldest entries are overwritten, but for those that have been
// read lately, which are carried forward. A key's next value takes the place of its last if it fits, so
// edits do not push other keys out.
type valueCache [valueRings]valueRing

type valueRing struct {
	mu     sync.Mutex
	index  []slotSet // its part of table
	table  *arena.Table[slotSet]
	data   []byte
	memory *arena.Log
	// head counts the bytes ever written. Entries lie end to end from tail to head, and none wraps around.
	tail, head uint64
	_          [lineBytes]byte
}

// A slot is an entry's position and a few bits of its key's hash, or zero.
type slotSet [8]uint64

// valueEntry is followed by its body: the actor, the tip, and the value with free bytes on each side. So an
// edit moves only the shorter side of the value.
type valueEntry struct {
	hash                                  keyHash
	version, commit                       hlc.Timestamp
	writer                                writerID
	room, actorBytes, valueAt, valueBytes uint32
	// lent counts those who read the entry with no lock. It is neither changed nor moved meanwhile.
	lent     uint32
	tipBytes uint16
	content  content
	lives    uint8 // the laps of the ring that it has left after this one
}

// valueLabel is what an entry says about its value.
type valueLabel struct {
	version, commit hlc.Timestamp
	writer          writerID
	actor, tip      []byte
	content         content
}

// content says what an entry holds.
type content uint8

const (
	wholeValue content = iota
	// valueAndTip has all that the key's next write needs.
	valueAndTip
	// packedValue is a packed.Value.
	packedValue
	// storedRecord is a kit or a copy.
	storedRecord
)

func labelOf(record Record, c content) *valueLabel {
	return &valueLabel{version: record.Version, commit: record.Commit, actor: unsafe.Slice(unsafe.StringData(record.Actor), len(record.Actor)), content: c}
}

func (l *valueLabel) size() int { return len(l.actor) + len(l.tip) }

// label writes all of an entry but its value, and returns the place for that.
func (e *valueEntry) label(body []byte, l *valueLabel, valueAt, valueBytes int) []byte {
	e.version, e.commit, e.writer, e.content = l.version, l.commit, l.writer, l.content
	e.actorBytes, e.tipBytes, e.valueAt, e.valueBytes = uint32(len(l.actor)), uint16(len(l.tip)), uint32(valueAt), uint32(valueBytes)
	copy(body[copy(body, l.actor):], l.tip)
	return e.value(body)
}

func (e *valueEntry) value(body []byte) []byte { return body[e.valueAt:][:e.valueBytes:e.valueBytes] }

// centre returns where to put a value, with more free bytes before it than after, since the tip grows there too.
func (e *valueEntry) centre(l *valueLabel, valueBytes int) int {
	return l.size() + (int(e.room)-l.size()-valueBytes)*3/4
}

func (e *valueEntry) isLent() bool { return atomic.LoadUint32(&e.lent) != 0 }

// lend needs the ring's lock.
func (e *valueEntry) lend() { atomic.AddUint32(&e.lent, 1) }

func (e *valueEntry) giveBack() { atomic.AddUint32(&e.lent, ^uint32(0)) }

// entryBytes must not pass lineBytes, which is the shortest gap that a filler has to fit.
const entryBytes = int(unsafe.Sizeof(valueEntry{}))

func newValueCache(bytes int64) *valueCache {
	c := new(valueCache)
	size := max(int(bytes)/valueRings, 8*ringBytesPerSlot) &^ (lineBytes - 1)
	sets := size / ringBytesPerSlot / len(slotSet{})
	table := arena.NewTable[slotSet](sets * valueRings)
	for i := range c {
		ring := &c[i]
		ring.memory, ring.table, ring.index = arena.NewLog(size), table, table.Items[i*sets:][:sets]
		ring.data, ring.tail, ring.head = ring.memory.Bytes, uint64(size), uint64(size) // so that no position is zero
	}
	return c
}

// forget makes every entry a miss. Those that are lent stay where they are.
func (c *valueCache) forget() {
	for i := range c {
		c[i].mu.Lock()
		for set := range c[i].index {
			for slot := range c[i].index[set] {
				atomic.StoreUint64(&c[i].index[set][slot], 0) // preload takes no lock
			}
		}
		c[i].mu.Unlock()
	}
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
	value, _ := c.check(hash, version, trusted)
	return value
}

// check reports whether a version's value is cached, and whether all else that the key's next write needs is too.
func (c *valueCache) check(hash keyHash, version hlc.Timestamp, trusted writerID) (value, tip bool) {
	r := c.ringOf(hash)
	r.mu.Lock()
	defer r.mu.Unlock()
	_, e, _ := r.find(hash)
	value = e.holds(version, trusted)
	return value, value && e.content == valueAndTip
}

// get returns a version of a key, with what keep makes of the value. Any lives are added to twice what the entry has.
func (c *valueCache) get(keep Keep, hash keyHash, version hlc.Timestamp, trusted writerID, lives uint8) (Record, bool) {
	return c.take(hash, version, trusted, lives, false, func(_ *valueEntry, value []byte) []byte { return keep(value) })
}

func (c *valueCache) take(hash keyHash, version hlc.Timestamp, trusted writerID, lives uint8, takesPacked bool, keep func(*valueEntry, []byte) []byte) (Record, bool) {
	r, e, body := c.lock(hash, version, trusted, takesPacked)
	defer r.mu.Unlock()
	if e == nil {
		return Record{}, false
	}
	if lives > 0 && e.lives < mostLives {
		e.lives = min(2*e.lives+lives, mostLives)
	}
	record := Record{Version: version, Commit: e.commit, Actor: string(body[:e.actorBytes]), Value: keep(e, e.value(body))}
	if e.content == packedValue {
		record.Value, record.Packed = nil, record.Value
	}
	return record, true
}

// lend shows a version's tip and value where they lie, if they are cached. However long look takes, it holds up nobody.
func (c *valueCache) lend(hash keyHash, version hlc.Timestamp, trusted writerID, look func(tip, value []byte)) bool {
	r, e, body := c.lock(hash, version, trusted, false)
	if e == nil {
		r.mu.Unlock()
		return false
	}
	e.lend()
	r.mu.Unlock()
	look(body[e.actorBytes:][:e.tipBytes], e.value(body))
	e.giveBack()
	runtime.KeepAlive(c)
	return true
}

// edit applies a delta to a version's value in place, and shows the result with the ring locked. It does
// nothing and returns false unless that version is cached, and its entry has room.
func (c *valueCache) edit(hash keyHash, version hlc.Timestamp, label *valueLabel, outline delta.Outline, d delta.Delta, look func(value []byte)) bool {
	r := c.ringOf(hash)
	r.mu.Lock()
	defer r.mu.Unlock()
	_, e, body := r.find(hash)
	if !e.holds(version, label.writer) || e.isLent() || e.content == packedValue {
		return false
	}
	base, result := outline.Reach()
	from, old := int(e.valueAt), int(e.valueBytes)
	size, to := old-base+result, from+outline.Shift(old)
	if label.size()+size > int(e.room) {
		return false
	}
	if to < label.size() || to+size > int(e.room) {
		to = e.centre(label, size)
	}
	outline.Splice(d, body[:e.room], from, old, to)
	look(e.label(body, label, to, size))
	return true
}

// put keeps a record of applied history that has a value, unless the trusted Writer has a newer one there.
func (c *valueCache) put(hash keyHash, record Record, trusted writerID) {
	c.putLabelled(hash, labelOf(record, wholeValue), record.Value, trusted)
}

// putKit and putCopy are for the cache of kits.
func (c *valueCache) putKit(seeds headSeeds, version hlc.Timestamp, record []byte) {
	c.putLabelled(seeds.hashVersion(version), &valueLabel{version: version, content: storedRecord}, record, 0)
}

func (c *valueCache) putCopy(seeds headSeeds, version hlc.Timestamp, record []byte) {
	c.putLabelled(seeds.hashCopy(version), &valueLabel{version: version, content: storedRecord}, record, 0)
}

func (c *valueCache) hasCopy(seeds headSeeds, version hlc.Timestamp) bool {
	return c.has(seeds.hashCopy(version), version, 0)
}

func (c *valueCache) putLabelled(hash keyHash, label *valueLabel, value []byte, trusted writerID) {
	size := label.size() + len(value)
	r := c.ringOf(hash)
	r.mu.Lock()
	defer r.mu.Unlock()
	_, e, body := r.find(hash)
	if e != nil && e.version > label.version && (e.writer == 0 || e.writer == trusted) || label.content == packedValue && e.holds(label.version, trusted) {
		return
	}
	if e == nil || int(e.room) < size || e.isLent() {
		// Edits change a value's length a little and add to its tip, so there is room for both to grow.
		if label.content < packedValue {
			size += min(size/4, 384) + size/32
		}
		total := (entryBytes + size + lineBytes - 1) &^ (lineBytes - 1)
		if total > len(r.data)/4 || !r.makeRoom(uint64(total)) {
			return
		}
		var lives uint8
		slot, old, _ := r.find(hash)
		if old != nil {
			lives, old.lives = old.lives, 0
		}
		e, body = r.at(r.take(slot, hash, uint64(total)))
		*e = valueEntry{hash: hash, room: uint32(total - entryBytes), lives: lives}
		r.table.Added()
		r.memory.Reach(int(r.head) - len(r.data))
	}
	copy(e.label(body, label, e.centre(label, len(value)), len(value)), value)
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
		r.fill(gap)
	}
	*slot = r.head/lineBytes<<slotTagBits | tagOf(hash)
	r.head += size
	return r.head - size
}

// fill leaves the next bytes unused.
func (r *valueRing) fill(size uint64) {
	filler, _ := r.at(r.head)
	*filler = valueEntry{room: uint32(size) - uint32(entryBytes)}
	r.head += size
}

// stepOver makes the oldest entry the newest, where it lies.
func (r *valueRing) stepOver(e *valueEntry) {
	position := r.tail + uint64(len(r.data))
	for r.head < position {
		r.fill(cmp.Or(r.gap(position-r.head), position-r.head))
	}
	slot, current, _ := r.find(e.hash)
	if current != e {
		slot = new(uint64)
	}
	r.take(slot, e.hash, uint64(entryBytes)+uint64(e.room))
}

// makeRoom frees the oldest entries until one of that size fits. It fails if it meets many that are lent.
func (r *valueRing) makeRoom(size uint64) bool {
	for carried, lent := 0, 0; r.head+r.gap(size)+size-r.tail > uint64(len(r.data)); {
		e, _ := r.at(r.tail)
		oldest := unsafe.Slice((*byte)(unsafe.Pointer(e)), entryBytes+int(e.room))
		if e.isLent() {
			if lent++; lent > maxCarried {
				return false
			}
			r.stepOver(e)
		} else if e.lives > 0 && carried < maxCarried {
			// It moves down over free bytes and its own, so it harms no other.
			if slot, current, _ := r.find(e.hash); current == e {
				e.lives, carried = e.lives-1, carried+1
				copy(r.data[r.take(slot, e.hash, uint64(len(oldest)))%uint64(len(r.data)):], oldest)
			}
		}
		r.tail += uint64(len(oldest))
	}
	next, _ := r.at(r.tail)
	arena.Fetch(unsafe.Pointer(next), lineBytes) // for the next put
	return true
}
