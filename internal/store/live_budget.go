package store

import (
	"cmp"
	"math"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/store/live"
)

// What the live state may take of the disk. An eager leader needs its heads' kits. All else is a convenience: garbage saves
// rewriting, and a follower's kits make it quick after a failover. So those grow with the history, which they must not
// dwarf. journal/live-state.md has the arithmetic.
const (
	// Conveniences may take 1/spareDivisor of the bytes of a group's revisions and change records, and at least leastSpareBytes.
	spareDivisor    = 2
	leastSpareBytes = 4 << 20
	// However short the history, 1/garbageDivisor of the wanted bytes may be garbage. Edits of random keys then write each kit 2.7 times.
	garbageDivisor = 4
	// A sweep is due once follow has added 1/sweepDivisor of the files' bytes, and sweepHeadBytes for each head that it would list.
	sweepDivisor, sweepHeadBytes = 6, 32
	// sampledKits tell how large all of a group's would be.
	sampledKits = 64
)

func (g *Group) spareBytes() int64 {
	return max((g.columns[metaColumn].StoredBytes()+g.columns[dataColumn].StoredBytes())/spareDivisor, leastSpareBytes)
}

// sampleOf returns up to a number of some versions, evenly spread.
func sampleOf(versions []hlc.Timestamp, most int) (sample []hlc.Timestamp) {
	for some := range slices.Chunk(versions, len(versions)/most+1) {
		sample = append(sample, some[0])
	}
	return sample
}

// bytesOfKits returns about what the kits of some ascending versions would take.
func (g *Group) bytesOfKits(versions []hlc.Timestamp) (int64, error) {
	sample := sampleOf(versions, sampledKits)
	found := kitBatch{mayNameCopies: true}
	err := g.collectKits(sample, &found)
	return int64(len(found.memory)) * int64(len(versions)) / int64(max(len(sample), 1)), err
}

// bytesLeftInHistory returns about how much larger the kits of some ascending versions would be if they held all their copies. That
// much more may be garbage, for the same use of the disk. One large copy in the sample must not count for many, so it errs low.
func bytesLeftInHistory(g *Group, versions []hlc.Timestamp) int64 {
	sample := sampleOf(versions, sampledKits)
	var copies []hlc.Timestamp
	g.readKits(sample, func(version hlc.Timestamp, encoded []byte) {
		if named := namedCopy(version, encoded); named != 0 {
			copies = append(copies, named)
		}
	})
	var sizes []int
	g.columns[copyColumn].Gather(copies, func(_ hlc.Timestamp, record []byte) { sizes = append(sizes, len(record)) })
	if len(sizes) == 0 {
		return 0
	}
	slices.Sort(sizes)
	return int64(sizes[(len(sizes)-1)/2]) * int64(len(sizes)-1) * int64(len(versions)) / int64(len(sample))
}

// wantedShare returns how much of a part is to be kept.
func (s *sweep) wantedShare(p live.Part) float64 {
	return float64(len(within(s.wanted, Range{p.After, p.UpTo}))) / float64(max(p.Records, 1))
}

// tighten raises the share until the parts that are left alone hold no more garbage than is allowed.
func (s *sweep) tighten(parts []live.Part, spareBytes int64) {
	pieces := slices.DeleteFunc(s.pieces(parts), func(p piece) bool { return p.gap })
	slices.SortFunc(pieces, func(a, b piece) int { return cmp.Compare(s.wantedShare(b.Part), s.wantedShare(a.Part)) })
	var wanted, garbage float64
	for _, p := range pieces {
		wanted += s.wantedShare(p.Part) * float64(p.Bytes)
	}
	for _, p := range pieces {
		share := s.wantedShare(p.Part)
		if garbage += (1 - share) * float64(p.Bytes); garbage > max(wanted/garbageDivisor, float64(spareBytes)) {
			s.share = max(s.share, math.Nextafter(share, 1))
			return
		}
	}
}

// replacement is a change that follow has seen, and the version whose kit it made garbage.
type replacement struct{ version, prev hlc.Timestamp }

// withoutReplaced takes from the sorted heads of a checkpoint those that follow has since seen replaced. A checkpoint
// can be half a minute old, which in a busy group is much of its garbage.
func (g *Group) withoutReplaced(heads []hlc.Timestamp) []hlc.Timestamp {
	g.live.following.take()
	prevs := make([]hlc.Timestamp, len(g.live.replaced))
	for i, r := range g.live.replaced {
		prevs[i] = r.prev
	}
	g.live.following.give()
	slices.Sort(prevs)
	return slices.DeleteFunc(heads, func(head hlc.Timestamp) bool {
		for len(prevs) > 0 && prevs[0] < head {
			prevs = prevs[1:]
		}
		return len(prevs) > 0 && prevs[0] == head
	})
}
