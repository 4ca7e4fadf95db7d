package trace

import (
	"hash/maphash"
	"math/rand/v2"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/bloom"
	"github.com/harbor-mutual/recant/internal/base/hlc"
)

// slot is what a part needs to know of a key in order to take most events without reading a row. It is one cache line.
type slot struct {
	first hlc.Timestamp // where the key's first span begins; zero if it has none
	since hlc.Timestamp // the line has had its present state since this version
	prior hlc.Timestamp // ... and priorState from this one until then; undoing an undo goes back there
	head  hlc.Timestamp // the newest version that has been taken, if any

	hash, check uint64
	// newest numbers the key's newest span in the backlog, provided that since has not been saved.
	newest            uint32
	state, priorState state
	// firstState is the state at first, which is usually a target and so the version most often asked about.
	firstState state
	// undoneWhole says that this rollback's revert went back to before first, so that no other can go past it to a target.
	undoneWhole bool
}

// BytesPerKey is a slot, with its share of a table's index and filter.
const BytesPerKey = 80

// table finds a key's slot by a 128-bit fingerprint, half of it under a seed that nobody outside the
// process knows. It holds no keys, and its slots no pointers, so it costs the garbage collector little.
//
// It is not a Go map, because a trace's time goes on cache misses and on fresh memory. The slots lie
// in the order in which their keys were met, which is often the order in which they are met again.
// The index is open addressing with linear probing, and its tags are small enough to stay cached.
type table struct {
	checkSeed maphash.Seed
	stride    uint64   // odd and secret, so that no caller can choose keys that crowd the index
	tags      []uint8  // seven bits of a hash, or zero; a power of two, at most half used
	numbers   []uint32 // of the tags' slots
	pages     []*[pageSlots]slot
	used      int
	// keys has every key with a span, and spanned counts them. Unless partial is set, they all have slots.
	keys    bloom.Filter
	spanned int
	partial bool
	// warmed keeps warm's loads from being optimized away.
	warmed uint64
}

const (
	pageSlots = 512
	// maxFilterKeys take 32 MiB. With more keys, the filter is wrong more often.
	maxFilterKeys = 1 << 24
)

func newTable() *table {
	t := &table{checkSeed: maphash.MakeSeed(), stride: rand.Uint64() | 1}
	t.resetIndex(16)
	return t
}

func (t *table) resetIndex(size int) {
	if t.tags, t.numbers = make([]uint8, size), make([]uint32, size); !t.partial {
		t.keys = bloom.New(size / 2)
	}
}

func (t *table) slot(number uint32) *slot { return &t.pages[number/pageSlots][number%pageSlots] }

func (t *table) check(key []byte) uint64 { return maphash.Bytes(t.checkSeed, key) }

func tagOf(hash uint64) uint8 { return uint8(hash>>56) | 1 }

// home returns the first place for a hash.
func (t *table) home(hash uint64) uint64 { return hash * t.stride >> 32 & uint64(len(t.tags)-1) }

// warm loads the slots that some keys are about to need. Here the cache misses overlap, where looking
// the keys up would wait for each in turn: every loop takes one step for all the keys, and those that
// miss have no branch to mispredict.
func (t *table) warm(keys []hashed) {
	for _, k := range keys {
		t.warmed += uint64(t.tags[t.home(k.hash)])
	}
	found := make([]uint64, 0, keysPerWarming)
	for _, k := range keys {
		if i := t.probe(k.hash, t.home(k.hash)); t.tags[i] != 0 {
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
	for i := t.probe(k.hash, t.home(k.hash)); t.tags[i] != 0; i = t.probe(k.hash, (i+1)&mask) {
		if s := t.slot(t.numbers[i]); s.hash == k.hash && s.check == t.check(k.key) {
			return s
		}
	}
	return nil
}

// reserve makes room in the index for n more keys. With millions, that takes a tenth of a second.
func (t *table) reserve(n int, pace func()) {
	size := len(t.tags)
	for t.used+n > size/2 {
		size *= 2
	}
	if size > len(t.tags) {
		t.resetIndex(size)
		t.eachNumber(pace, t.index)
	}
}

func (t *table) eachNumber(pace func(), visit func(number uint32)) {
	for number := range uint32(t.used) {
		if number%visitsPerPace == 0 {
			pace()
		}
		visit(number)
	}
}

// add makes a slot for a key that has none, from its saved spans.
func (t *table) add(k hashed, spans []span) *slot {
	t.reserve(1, func() {})
	if t.used == len(t.pages)*pageSlots {
		t.pages = append(t.pages, new([pageSlots]slot))
	}
	s := t.slot(uint32(t.used))
	*s = slot{hash: k.hash, check: t.check(k.key)}
	if len(spans) > 0 {
		last := spans[len(spans)-1]
		s.first, s.firstState, s.since, s.state = spans[0].from, spans[0].state, last.from, last.state
	}
	if i := slices.IndexFunc(spans, func(s span) bool { return s.state.has(reverted) }); i >= 0 {
		s.undoneWhole = spans[i].shape == jumpSpan && spans[i].source < s.first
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
	i := t.home(hash)
	for t.tags[i] != 0 {
		i = (i + 1) & mask
	}
	t.tags[i], t.numbers[i] = tagOf(hash), number
	t.keys.Add(hash)
}

// leaveOut takes the hashes of keys that have spans and get no slots. From then on the filter cannot be
// built again from the slots, so it gets room to grow.
func (t *table) leaveOut(hashes []uint64, pace func()) {
	if !t.partial {
		t.partial, t.keys = true, bloom.New(min(2*t.spanned, maxFilterKeys))
		t.eachNumber(pace, func(number uint32) { t.keys.Add(t.slot(number).hash) })
	}
	for i, hash := range hashes {
		if t.keys.Add(hash); i%visitsPerPace == 0 {
			pace()
		}
	}
}

// outgrown reports whether the filter should be built again, from the rows.
func (t *table) outgrown() bool {
	return t.partial && t.spanned > 2*t.keys.Room() && t.keys.Room() < maxFilterKeys
}

// evict drops every slot. All spans must have been saved.
func (t *table) evict(pace func()) {
	t.leaveOut(nil, pace)
	t.pages, t.used = nil, 0
	t.resetIndex(16)
}
