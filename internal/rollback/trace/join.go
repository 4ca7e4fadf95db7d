package trace

import (
	"bytes"
	"slices"
	"sort"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/radix"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// join is the driver's part in judging many plain scans (periods.go). It holds the scans, and matches each call's periods against
// them all. A scan's first key only ever moves to an earlier one, so periods may come in any order, and twice, and none is kept.
type join struct {
	// Once it has begun, scans are in the order of their lower bounds, and first has the key that was last announced for each.
	scans []plainScan
	known map[uint64]plainScan
	first [][]byte
	begun bool

	// unmatched has so many periods, encoded.
	unmatched []byte
	waiting   int
	// hits have yet to be announced.
	hits []byte
	// bytes is the memory that it holds, and cost the driver's work so far.
	bytes, cost int64
}

const (
	// bytesBesideScan is for the slices, the map, and a short first key.
	bytesBesideScan = 128
	// A pass over scansPerCost scans costs 1, and it costs costOfSorting to take in a scan or a period.
	scansPerCost, costOfSorting = 8, 1
)

func (j *join) hear(scans, periods []byte, pace func()) error {
	r := codec.NewReader(scans)
	for i := 0; r.More(); i++ {
		rest := scans[len(scans)-r.Len():]
		if readBounds(&r); r.Failed() {
			return errMalformed
		}
		scan := plainScan(rest[:len(rest)-r.Len()])
		switch hash := hashOfBytes(scan); {
		case bytes.Equal(j.known[hash], scan):
		case j.begun:
			return errOtherTaint
		case j.known[hash] != nil:
			return errTooDear
		default:
			if j.known == nil {
				j.known = map[uint64]plainScan{}
			}
			scan = bytes.Clone(scan)
			j.known[hash], j.scans = scan, append(j.scans, scan)
			j.bytes, j.cost = j.bytes+int64(len(scan))+bytesBesideScan, j.cost+costOfSorting
		}
		if i%visitsPerPace == 0 {
			pace()
		}
	}
	for r = codec.NewReader(periods); r.More(); j.waiting++ {
		if readPeriod(&r); j.waiting%visitsPerPace == 0 {
			pace()
		}
	}
	j.unmatched = append(j.unmatched, periods...)
	return malformed(&r)
}

// handBack returns the scans for the groups to judge, in place of begin.
func (j *join) handBack() (scans []change.Scan) {
	for _, scan := range j.scans {
		b := scan.bounds()
		scans = append(scans, change.Scan{Prefix: string(b.prefix), After: string(b.after), Through: string(b.through), AsOf: b.asOf})
	}
	j.scans, j.begun = nil, true
	return scans
}

// begin is for when it has all the scans. It returns prefixes that cover them.
func (j *join) begin(pace func()) (prefixes []string) {
	order := make([]radix.Item, len(j.scans))
	for i, scan := range j.scans {
		order[i].Place = uint32(i)
		if prefix := scan.bounds().prefix; len(prefixes) <= fewPrefixes && !slices.ContainsFunc(prefixes, func(p string) bool { return hasPrefix(prefix, p) }) {
			prefixes = append(prefixes, string(prefix))
		}
	}
	radix.ByKeys(order, func(i uint32) []byte { return j.scans[i].bounds().least() }, pace)
	// Each match passes over them all, so they are laid out in that order.
	sorted, text := make([]plainScan, len(order)), make([]byte, 0, j.bytes-int64(len(order))*bytesBesideScan)
	for i, item := range order {
		at := len(text)
		if text = append(text, j.scans[item.Place]...); i%visitsPerPace == 0 {
			pace()
		}
		sorted[i] = text[at:]
	}
	if j.scans, j.first, j.begun = sorted, make([][]byte, len(sorted)), true; len(prefixes) > fewPrefixes {
		return []string{""}
	}
	return prefixes
}

// least returns a key that is above none in the range.
func (b bounds) least() []byte {
	if bytes.Compare(b.after, b.prefix) > 0 {
		return b.after
	}
	return b.prefix
}

// passed is for a key that is not below the range, and reports whether it is above.
func (b bounds) passed(key []byte) bool {
	return len(b.through) > 0 && bytes.Compare(key, b.through) > 0 || !bytes.HasPrefix(key, b.prefix)
}

// match adds a hit for each scan that read one of the unmatched periods, with a key below its first so far.
func (j *join) match(pace func()) {
	if len(j.unmatched) == 0 {
		return
	}
	t, start := newPeriodTree(j.unmatched, j.waiting, pace), 0
	j.unmatched, j.waiting, j.cost = nil, 0, j.cost+int64(len(t.periods)*costOfSorting+len(j.scans)/scansPerCost)
	for i, scan := range j.scans {
		if i%visitsPerPace == 0 {
			pace()
		}
		b := scan.bounds()
		if start = t.gallop(start, func(key []byte) bool { return bytes.Compare(key, b.least()) >= 0 }); start == len(t.periods) {
			return
		}
		from := t.gallop(start, func(key []byte) bool { return bytes.Compare(key, b.after) > 0 })
		to := t.gallop(from, func(key []byte) bool {
			return b.passed(key) || j.first[i] != nil && bytes.Compare(key, j.first[i]) >= 0
		})
		if p := t.first(1, 0, t.leaves*periodsPerLeaf, from, to, b.asOf); p != nil {
			j.first[i], j.hits = bytes.Clone(p.key), hit{hashOfBytes(scan), p.version, p.key}.appendTo(j.hits)
		}
	}
}

// takeHits removes the oldest, about so many bytes of them.
func (j *join) takeHits(most int) (some []byte) {
	r := codec.NewReader(j.hits)
	for r.More() && len(j.hits)-r.Len() < max(most, 1) {
		readHit(&r)
	}
	n := len(j.hits) - r.Len()
	some, j.hits = j.hits[:n:n], j.hits[n:]
	return some
}

// periodTree has some periods in key order. Each node knows over what time any under it lasted, as a timeline does.
type periodTree struct {
	periods []period
	// Node 1 is the root, and n has the children 2n and 2n+1.
	leaves      int
	from, until []hlc.Timestamp
}

const periodsPerLeaf = 16

func newPeriodTree(encoded []byte, count int, pace func()) *periodTree {
	order, r := make([]radix.Item, count), codec.NewReader(encoded)
	for i := range order {
		order[i].Place = uint32(len(encoded) - r.Len())
		readPeriod(&r)
	}
	at := func(place uint32) period {
		r := codec.NewReader(encoded[place:])
		return readPeriod(&r)
	}
	radix.ByKeys(order, func(place uint32) []byte { return at(place).key }, pace)
	t, keys := &periodTree{periods: make([]period, count), leaves: 1}, make([]byte, 0, len(encoded))
	for t.leaves*periodsPerLeaf < count {
		t.leaves *= 2
	}
	t.from, t.until = slices.Repeat([]hlc.Timestamp{hlc.Max}, 2*t.leaves), make([]hlc.Timestamp, 2*t.leaves)
	for i, item := range order {
		p, leaf := at(item.Place), t.leaves+i/periodsPerLeaf
		keys = append(keys, p.key...) // side by side, for the cache
		p.key = keys[len(keys)-len(p.key):]
		if t.periods[i], t.from[leaf], t.until[leaf] = p, min(t.from[leaf], p.from), max(t.until[leaf], p.until); i%visitsPerPace == 0 {
			pace()
		}
	}
	for n := t.leaves - 1; n > 0; n-- {
		t.from[n], t.until[n] = min(t.from[2*n], t.from[2*n+1]), max(t.until[2*n], t.until[2*n+1])
	}
	return t
}

// gallop returns the first place from one on whose key is reached, in time that follows the logarithm of the distance.
func (t *periodTree) gallop(from int, reached func(key []byte) bool) int {
	to := from
	for step := 1; to < len(t.periods) && !reached(t.periods[to].key); step *= 2 {
		from, to = to+1, min(to+step, len(t.periods))
	}
	return from + sort.Search(to-from, func(i int) bool { return reached(t.periods[from+i].key) })
}

// first returns the first period between two places that has a moment, or nil. It looks under one node, which has those from low to high.
func (t *periodTree) first(node, low, high, from, to int, moment hlc.Timestamp) *period {
	if max(low, from) >= min(high, to) || moment < t.from[node] || t.until[node] <= moment {
		return nil
	}
	if node >= t.leaves {
		for i := max(low, from); i < min(high, to); i++ {
			if p := &t.periods[i]; p.from <= moment && moment < p.until {
				return p
			}
		}
		return nil
	}
	middle := (low + high) / 2
	if p := t.first(2*node, low, middle, from, to, moment); p != nil {
		return p
	}
	return t.first(2*node+1, middle, high, from, to, moment)
}
