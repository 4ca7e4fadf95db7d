package trace

import (
	"hash/maphash"

	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// slot is what the sweep needs to know of a key in order to take most events without reading a row.
type slot struct {
	first hlc.Timestamp // where the key's first span begins; zero if it has none
	since hlc.Timestamp // the line has had its present state since this version
	prior hlc.Timestamp // ... and priorState from this one until then; undoing an undo goes back there
	head  hlc.Timestamp // the newest version that the sweep has seen, if any
	hash  uint64
	// newest numbers the key's newest span in the backlog, provided that since has not been saved.
	newest            uint32
	check             uint32
	state, priorState state
	// firstState is the state at first, which is usually a target and so the version most often asked about.
	firstState state
}

// table finds a key's slot by a 96-bit fingerprint under seeds that nobody outside the process
// knows. With 5 million slots and 2 billion keys, the odds of any mix-up are 1 in 10^13. It holds
// no keys and no pointers, so it costs the garbage collector nothing.
//
// It is open addressing with linear probing, and not a Go map, because the sweep's time goes on
// cache misses: the tags are small enough to stay cached, so an absent key costs none and a present
// one costs one.
type table struct {
	seed, checkSeed maphash.Seed
	tags            []uint8 // seven bits of each slot's hash, or zero if it is free
	slots           []slot  // a power of two, at most three quarters used
	used            int
	// evicted is a Bloom filter of the keys whose slots were dropped, or nil if none were.
	evicted []uint64
	// warmed keeps warm's loads from being optimized away.
	warmed uint64
}

// evictedWords makes the filter 32 MiB, which is wrong for about 1 key in 70 once it holds 20 million.
const evictedWords = 1 << 22

func newTable() *table {
	t := &table{seed: maphash.MakeSeed(), checkSeed: maphash.MakeSeed()}
	t.reset(16)
	return t
}

func (t *table) reset(size int) { t.tags, t.slots, t.used = make([]uint8, size), make([]slot, size), 0 }

func (t *table) check(key []byte) uint32 { return uint32(maphash.Bytes(t.checkSeed, key)) }

func tagOf(hash uint64) uint8 { return uint8(hash>>56) | 1 }

// warm loads the slots that some events are about to need. Here the cache misses overlap, where
// taking the events would wait for each in turn.
func (t *table) warm(events []event) {
	var places [2 * eventsPerStep]uint64
	n, mask := 0, uint64(len(t.tags)-1)
	for i := range events {
		places[n] = maphash.Bytes(t.seed, events[i].key) & mask
		if n++; len(events[i].reads) > 0 {
			reads := codec.NewReader(events[i].reads)
			places[n] = maphash.Bytes(t.seed, reads.Bytes()) & mask
			n++
		}
	}
	for _, i := range places[:n] {
		t.warmed += uint64(t.tags[i]) + uint64(t.slots[i].first) + uint64(t.slots[i].state)
	}
}

// find returns the key's slot, which is valid until the next add. If there is none, maybeEvicted
// says whether the rows have to be asked.
func (t *table) find(key []byte) (s *slot, maybeEvicted bool) {
	hash, mask := maphash.Bytes(t.seed, key), uint64(len(t.tags)-1)
	for i := hash & mask; t.tags[i] != 0; i = (i + 1) & mask {
		if t.tags[i] == tagOf(hash) && t.slots[i].hash == hash && t.slots[i].check == t.check(key) {
			return &t.slots[i], false
		}
	}
	word, bits := filterBits(hash)
	return nil, t.evicted != nil && t.evicted[word]&bits == bits
}

// reserve makes room for n more keys. Growing a large table takes a good part of a second.
func (t *table) reserve(n int, pace func()) {
	for t.used+n > len(t.slots)/4*3 {
		tags, slots := t.tags, t.slots
		t.reset(2 * len(slots))
		for i, tag := range tags {
			if i%(itemsPerPace/8) == 0 {
				pace()
			}
			if tag != 0 {
				t.place(slots[i])
			}
		}
	}
}

// add makes a slot for a key that has none, from its saved spans.
func (t *table) add(key []byte, spans []span) *slot {
	t.reserve(1, func() {})
	s := slot{hash: maphash.Bytes(t.seed, key), check: t.check(key)}
	if len(spans) > 0 {
		last := spans[len(spans)-1]
		s.first, s.firstState, s.since, s.state = spans[0].from, spans[0].state, last.from, last.state
	}
	if n := len(spans); n > 1 {
		s.prior, s.priorState = spans[n-2].from, spans[n-2].state
	}
	return t.place(s)
}

func (t *table) place(s slot) *slot {
	mask := uint64(len(t.tags) - 1)
	i := s.hash & mask
	for t.tags[i] != 0 {
		i = (i + 1) & mask
	}
	t.tags[i], t.slots[i] = tagOf(s.hash), s
	t.used++
	return &t.slots[i]
}

// evict drops every slot. All spans must have been saved.
func (t *table) evict() {
	if t.evicted == nil {
		t.evicted = make([]uint64, evictedWords)
	}
	for i, tag := range t.tags {
		if tag != 0 && t.slots[i].first != 0 {
			word, bits := filterBits(t.slots[i].hash)
			t.evicted[word] |= bits
		}
	}
	clear(t.tags)
	t.used = 0
}

// filterBits picks three bits in one word, so that a look-up misses the cache once.
func filterBits(hash uint64) (word, bits uint64) {
	return hash % evictedWords, 1<<(hash>>58) | 1<<(hash>>52&63) | 1<<(hash>>46&63)
}
