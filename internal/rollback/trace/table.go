package trace

import (
	"hash/maphash"

	"github.com/harbor-mutual/recant/internal/hlc"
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
	sign              sign
	state, priorState state
	// firstState is the state at first, which is usually a target and so the version most often asked about.
	firstState state
	_          [6]byte // so that a slot is one cache line
}

// table finds a key's slot by a 96-bit fingerprint under seeds that nobody outside the process
// knows. With 5 million slots and 2 billion keys, the odds of any mix-up are 1 in 10^13. It holds
// no keys, and its slots no pointers, so it costs the garbage collector little.
//
// It is not a Go map, because the sweep's time goes on cache misses and on fresh memory. The slots lie
// in the order in which their keys were met, which is often the order in which they are met again.
// The index is open addressing with linear probing, and its tags are small enough to stay cached.
type table struct {
	seed, checkSeed maphash.Seed
	tags            []uint8  // seven bits of a hash, or zero; a power of two, at most half used
	numbers         []uint32 // of the tags' slots
	signs           signSet  // of all the slots
	pages           []*[pageSlots]slot
	used            int
	// evicted is a Bloom filter of the keys whose slots were dropped, or nil if none were.
	evicted []uint64
	// warmed keeps warm's loads from being optimized away.
	warmed uint64
}

const pageSlots = 512

// evictedWords makes the filter 32 MiB, which is wrong for about 1 key in 70 once it holds 20 million.
const evictedWords = 1 << 22

func newTable() *table {
	t := &table{seed: maphash.MakeSeed(), checkSeed: maphash.MakeSeed()}
	t.resetIndex(16)
	return t
}

func (t *table) resetIndex(size int) {
	t.tags, t.numbers, t.signs = make([]uint8, size), make([]uint32, size), make(signSet, size/16)
}

func (t *table) slot(number uint32) *slot { return &t.pages[number/pageSlots][number%pageSlots] }

func (t *table) check(key []byte) uint32 { return uint32(maphash.Bytes(t.checkSeed, key)) }

func tagOf(hash uint64) uint8 { return uint8(hash>>56) | 1 }

// hashed is a key with its hash.
type hashed struct {
	key  []byte
	hash uint64
}

func (t *table) hashed(key []byte) hashed { return hashed{key, maphash.Bytes(t.seed, key)} }

// warm loads the slots that some keys are about to need, and overwrites their hashes. Here the cache
// misses overlap, where looking the keys up would wait for each in turn: every loop takes one step for
// all the keys, and those that miss have no branch to mispredict.
func (t *table) warm(hashes []uint64) {
	mask := uint64(len(t.tags) - 1)
	for _, hash := range hashes {
		t.warmed += uint64(t.tags[hash&mask])
	}
	found := hashes[:0]
	for _, hash := range hashes {
		if i := t.probe(hash, hash&mask); t.tags[i] != 0 {
			found = append(found, i)
		}
	}
	for n, i := range found {
		found[n] = uint64(t.numbers[i])
	}
	for _, number := range found {
		t.warmed += t.slot(uint32(number)).hash
	}
}

// probe returns the first place from i on that is free or has a hash's tag.
func (t *table) probe(hash, i uint64) uint64 {
	for tags, tag := t.tags, tagOf(hash); tags[i] != 0 && tags[i] != tag; {
		i = (i + 1) & uint64(len(tags)-1)
	}
	return i
}

// find returns the key's slot, which is valid until evict, or nil.
func (t *table) find(k hashed) *slot {
	mask := uint64(len(t.tags) - 1)
	for i := t.probe(k.hash, k.hash&mask); t.tags[i] != 0; i = t.probe(k.hash, (i+1)&mask) {
		if s := t.slot(t.numbers[i]); s.hash == k.hash && s.check == t.check(k.key) {
			return s
		}
	}
	return nil
}

// maybeEvicted says whether the rows have to be asked about a key that has no slot.
func (t *table) maybeEvicted(k hashed) bool {
	if t.evicted == nil {
		return false
	}
	word, bits := filterBits(k.hash)
	return t.evicted[word]&bits == bits
}

// reserve makes room in the index for n more keys. With millions, that takes a tenth of a second.
func (t *table) reserve(n int, pace func()) {
	for t.used+n > len(t.tags)/2 {
		t.resetIndex(2 * len(t.tags))
		for number := range uint32(t.used) {
			if number%pageSlots == 0 {
				pace()
			}
			t.index(number)
		}
	}
}

// add makes a slot for a key that has none, from its saved spans.
func (t *table) add(k hashed, spans []span) *slot {
	t.reserve(1, func() {})
	if t.used == len(t.pages)*pageSlots {
		t.pages = append(t.pages, new([pageSlots]slot))
	}
	s := t.slot(uint32(t.used))
	*s = slot{hash: k.hash, check: t.check(k.key), sign: signOf(string(k.key))}
	if len(spans) > 0 {
		last := spans[len(spans)-1]
		s.first, s.firstState, s.since, s.state = spans[0].from, spans[0].state, last.from, last.state
	}
	if n := len(spans); n > 1 {
		s.prior, s.priorState = spans[n-2].from, spans[n-2].state
	}
	t.index(uint32(t.used))
	t.used++
	return s
}

func (t *table) index(number uint32) {
	hash, mask := t.slot(number).hash, uint64(len(t.tags)-1)
	i := hash & mask
	for t.tags[i] != 0 {
		i = (i + 1) & mask
	}
	t.tags[i], t.numbers[i] = tagOf(hash), number
	t.signs.add(t.slot(number).sign)
}

// evict drops every slot. All spans must have been saved.
func (t *table) evict() {
	if t.evicted == nil {
		t.evicted = make([]uint64, evictedWords)
	}
	for number := range uint32(t.used) {
		if s := t.slot(number); s.first != 0 {
			word, bits := filterBits(s.hash)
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
