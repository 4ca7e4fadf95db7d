package decide

import (
	"math/rand/v2"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/txn"
)

// A two-phase commit costs several times what four reverts do. So many units share one, as a bundle, and are still separate
// transactions in history. The deciding group writes each unit's first key, one after another, and those versions are
// their commit times. Every other group can count on to them from the first. journal/undo-as-a-unit.md has the numbers.

// bundleKeys keep a group's write lock for about a millisecond. One edit fails a whole bundle, so each retry has bundleShrink times fewer.
const bundleKeys, bundleShrink = 512, 8

// bundleWork bounds a bundle of large or indexed records, as a group cannot stop partway through one. Only a unit by itself passes it.
const bundleWork = 3 << 19

// keysUnderWay fill each group's fragments. With more, locks would last longer, and audits wait for those.
const keysUnderWay = 8192

// bundle is units whose first keys are in one group.
type bundle struct {
	units        []uint32
	firsts, rest []*txn.Member
	work         int
}

func (b *bundle) members() []*txn.Member { return append(b.firsts, b.rest...) }

// bundler sorts one batch's units into bundles.
type bundler struct {
	layout *cluster.Layout
	// A unit's first key is the nearest to this shard, going up. That makes for few bundles.
	shard   uint32
	maxKeys int

	all     []*bundle
	filling map[cluster.GroupID]*bundle
}

func newBundler(layout *cluster.Layout, maxKeys int) *bundler {
	return &bundler{layout: layout, shard: rand.Uint32N(layout.Shards), maxKeys: maxKeys, filling: map[cluster.GroupID]*bundle{}}
}

func (s *bundler) add(unit uint32, reverts []*pb.Judged, work int) {
	nearest := s.layout.Shards
	for i, j := range reverts {
		if distance := (s.layout.ShardOf(j.GetTie().GetKey()) + s.layout.Shards - s.shard) % s.layout.Shards; distance < nearest {
			nearest, reverts[0], reverts[i] = distance, j, reverts[0]
		}
	}
	shard := (s.shard + nearest) % s.layout.Shards
	g := s.layout.Ranges.Holding(shard).Group
	b := s.filling[g]
	if b == nil || len(b.firsts)+len(b.rest)+len(reverts) > s.maxKeys || b.work+work > bundleWork {
		b = &bundle{}
		s.filling[g], s.all = b, append(s.all, b)
	}
	for i, j := range reverts {
		r := pb.Revert{
			Head: j.GetHead(), Restores: j.GetRestores(), Deletes: j.GetDeletes(), Targets: j.GetTargets(),
			Place: uint32(len(b.units)), Shard: shard, Of: uint32(len(reverts)), First: i == 0,
		}
		into := &b.rest
		if r.GetFirst() {
			into = &b.firsts
			for _, other := range reverts[1:] {
				r.Others = append(r.Others, other.GetTie().GetKey())
			}
		}
		body, _ := r.MarshalVT() // no field can fail
		*into = append(*into, &txn.Member{Key: j.GetTie().GetKey(), Body: body})
	}
	b.units, b.work = append(b.units, unit), b.work+work
}

// commitTimes are those of one bundle's first few units.
type commitTimes []hlc.Timestamp

// at returns that of the unit at a place, in the bundle that was committed at first.
func (t *commitTimes) at(first hlc.Timestamp, place uint32) hlc.Timestamp {
	if len(*t) == 0 || (*t)[0] != first {
		*t = append((*t)[:0], first)
	}
	for len(*t) <= int(place) {
		*t = append(*t, ((*t)[len(*t)-1] + 1).Lettered())
	}
	return (*t)[place]
}
