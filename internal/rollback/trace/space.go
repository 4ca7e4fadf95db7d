package trace

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/radix"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// space is a join's scans whose ranges are of one kind of place: keys or, for lookups of one field, its value and then the key.
// It is cut into stretches of places, so that cores can share the work, and each piece fits their caches.
type space struct {
	// field is nil for keys.
	field *pb.JoinedField
	// unsorted has the scans, by where they are in the join's text, until there are stretches.
	unsorted  []uint32
	stretches []stretch
	// A lookup's period has a place for its key, and for its version the number of its owner.
	owners []owner
}

// stretch has the scans that begin in it, in order, and the periods that lie in it and have yet to be matched.
type stretch struct {
	low    []byte
	blocks []block
	// unmatched has so many periods, encoded.
	unmatched []byte
	waiting   int
}

// block is a run of scans. None of them can gain by a place at or above high.
type block struct {
	scans []sortedScan
	high  []byte
}

// sortedScan is of the places from low up to, but not including, high. first is the key that was last announced for it.
type sortedScan struct {
	low, high, first []byte
	asOf             hlc.Timestamp
	hash             uint64
}

// owner is a key, and its tainted versions, each after its commit time.
type owner struct{ key, versions []byte }

const (
	scansPerStretch, mostStretches, scansPerBlock = 4096, 256, 64
	// mostTextBytes can be numbered in 32 bits.
	mostTextBytes = 1 << 31
)

// sort makes the stretches.
func (s *space) sort(text []byte, c crew, pace func()) {
	unsorted := slices.Collect(slices.Chunk(s.unsorted, scansPerStretch))
	if s.unsorted = nil; len(unsorted) == 0 {
		return
	}
	ranges := make([][]sortedScan, len(unsorted))
	c.each(len(unsorted), pace, func(i int, pace func()) { ranges[i] = rangesOf(text, unsorted[i], pace) })
	s.cut(ranges)
	homes := make([][][]*sortedScan, len(ranges))
	c.each(len(ranges), pace, func(i int, pace func()) {
		homes[i] = make([][]*sortedScan, len(s.stretches))
		for k := range ranges[i] {
			home := &homes[i][s.stretchOf(ranges[i][k].low)]
			if *home = append(*home, &ranges[i][k]); k%visitsPerPace == 0 {
				pace()
			}
		}
	})
	c.each(len(s.stretches), pace, func(i int, pace func()) {
		var own []*sortedScan
		for _, some := range homes {
			own = append(own, some[i]...)
		}
		s.stretches[i].fill(own, pace)
	})
}

func rangesOf(text []byte, scans []uint32, pace func()) []sortedScan {
	ranges, places := make([]sortedScan, len(scans)), []byte(nil)
	for i, at := range scans {
		r := codec.NewReader(text[at:])
		b, scan := readBounds(&r), &ranges[i]
		scan.asOf, scan.hash = b.asOf, hashOfBytes(text[at:len(text)-r.Len()])
		if places, scan.low, scan.high = b.appendRange(places); i%visitsPerPace == 0 {
			pace()
		}
	}
	return ranges
}

// cut chooses where the stretches begin, by a sample of the scans.
func (s *space) cut(ranges [][]sortedScan) {
	const samplesEach = 8
	var lows [][]byte
	for _, some := range ranges {
		for i := range samplesEach {
			lows = append(lows, some[i*len(some)/samplesEach].low)
		}
	}
	slices.SortFunc(lows, bytes.Compare)
	s.stretches = make([]stretch, min(len(ranges), mostStretches))
	for i := 1; i < len(s.stretches); i++ {
		s.stretches[i].low = bytes.Clone(lows[i*len(lows)/len(s.stretches)])
	}
}

func (s *space) stretchOf(place []byte) int {
	return sort.Search(len(s.stretches)-1, func(i int) bool { return bytes.Compare(s.stretches[i+1].low, place) > 0 })
}

// fill lays out some scans in order, side by side for the cache.
func (t *stretch) fill(scans []*sortedScan, pace func()) {
	order, size := make([]radix.Item, len(scans)), 0
	for i, scan := range scans {
		order[i].Place, size = uint32(i), size+len(scan.low)+len(scan.high)
	}
	radix.ByKeys(order, func(i uint32) []byte { return scans[i].low }, pace)
	sorted, places := make([]sortedScan, len(scans)), make([]byte, 0, size)
	for i, item := range order {
		scan := *scans[item.Place]
		places, scan.low = appended(places, scan.low)
		places, scan.high = appended(places, scan.high)
		if sorted[i] = scan; i%visitsPerPace == 0 {
			pace()
		}
	}
	for some := range slices.Chunk(sorted, scansPerBlock) {
		t.blocks = append(t.blocks, block{scans: some})
		t.blocks[len(t.blocks)-1].findHigh()
	}
}

// appended returns text with some parts added, and those by themselves.
func appended(text []byte, parts ...[]byte) (_, added []byte) {
	start := len(text)
	for _, part := range parts {
		text = append(text, part...)
	}
	return text, text[start:len(text):len(text)]
}

func (b *block) findHigh() {
	b.high = nil
	for i := range b.scans {
		if high := b.scans[i].high; bytes.Compare(high, b.high) > 0 {
			b.high = high
		}
	}
}

func (s *space) add(p period) {
	if len(s.stretches) > 0 {
		t := &s.stretches[s.stretchOf(p.key)]
		t.unmatched, t.waiting = p.appendTo(t.unmatched), t.waiting+1
	}
}

// addPlacing reads what appendPlacing wrote, after the field's number.
func (s *space) addPlacing(r *codec.Reader) {
	o, place := owner{r.Bytes(), r.Bytes()}, make([]byte, 0, 128)
	if len(o.versions) == 0 || len(o.versions)%datedBytes != 0 {
		r.Fail()
	}
	for places := codec.NewReader(r.Bytes()); places.More(); {
		p := readPeriod(&places)
		if places.Failed() {
			r.Fail()
			return
		}
		place = append(append(place[:0], p.key...), o.key...)
		p.version, p.key = hlc.Timestamp(len(s.owners)), place
		s.add(p)
	}
	s.owners = append(s.owners, o)
}

// match appends the hits of the periods that wait, and adds to looked how many scans it has looked at.
func (s *space) match(hits []byte, looked int, c crew, pace func()) ([]byte, int) {
	var filled []int
	for i := range s.stretches {
		if s.stretches[i].waiting > 0 {
			filled = append(filled, i)
		}
	}
	if len(filled) == 0 {
		return hits, looked
	}
	f := forest{trees: make([]*periodTree, len(filled)), owners: s.owners}
	c.each(len(filled), pace, func(i int, pace func()) {
		t := &s.stretches[filled[i]]
		f.trees[i] = newPeriodTree(t.unmatched, t.waiting, s.owners, pace)
		t.unmatched, t.waiting = nil, 0
	})
	found, counts := make([][]byte, filled[len(filled)-1]+1), make([]int, filled[len(filled)-1]+1)
	c.each(len(found), pace, func(i int, pace func()) { found[i], counts[i] = s.stretches[i].match(&f, pace) })
	s.owners = nil
	for i := range found {
		hits, looked = append(hits, found[i]...), looked+counts[i]
	}
	return hits, looked
}

func (t *stretch) match(f *forest, pace func()) (hits []byte, looked int) {
	var at spot
	for i := range t.blocks {
		b := &t.blocks[i]
		if at = f.seek(at, b.scans[0].low); !f.isBelow(at, b.high) {
			continue
		}
		pace()
		before := len(hits)
		for k := range b.scans {
			scan := &b.scans[k]
			if at = f.seek(at, scan.low); !f.isBelow(at, scan.high) {
				continue
			}
			if p := f.least(at, scan); p != nil {
				hits = scan.take(p, f.owners).appendTo(hits)
			}
		}
		if looked += len(b.scans); len(hits) > before {
			b.findHigh()
		}
	}
	return hits, looked
}

// take makes a period's key the scan's first.
func (s *sortedScan) take(p *period, owners []owner) hit {
	if owners == nil {
		s.first = bytes.Clone(p.key)
		s.high = s.first
		return hit{s.hash, p.version, p.key}
	}
	o := owners[p.version]
	s.first = bytes.Clone(o.key)
	shown := sort.Search(len(o.versions)/datedBytes-1, func(i int) bool {
		return hlc.Timestamp(binary.LittleEndian.Uint64(o.versions[(i+1)*datedBytes:])) > s.asOf
	})
	return hit{s.hash, hlc.Timestamp(binary.LittleEndian.Uint64(o.versions[shown*datedBytes+datedBytes/2:])), o.key}
}
