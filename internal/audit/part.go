package audit

import (
	"fmt"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// A part of a feed is a run of shards. A key never changes its shard, so no split moves it to another part,
// and a part asks only the groups that have its shards.

// shardsOf returns those of the part that a request names, or else all.
func shardsOf(req *recantpb.FeedRequest, layout *cluster.Layout) (cluster.Span, error) {
	switch {
	case req.Part == 0 && req.Parts == 0:
		return allShards(layout), nil
	case req.Part == 0 || req.Part > req.Parts:
		return cluster.Span{}, recantpb.ErrBadPart
	case req.Parts > layout.Shards:
		return cluster.Span{}, recantpb.Invalidf("parts is %d, and may be at most the cluster's %d shards", req.Parts, layout.Shards)
	case !layout.Has(format.FeedParts):
		return cluster.Span{}, recantpb.Invalidf("a feed in parts needs the upgrade to be finalized")
	}
	return cluster.EvenRanges(layout.Shards, int(req.Parts))[req.Part-1].Span(), nil
}

func allShards(layout *cluster.Layout) cluster.Span { return cluster.Span{Last: layout.Shards - 1} }

// partName binds a cursor to its part.
func partName(req *recantpb.FeedRequest) string {
	if req.Parts <= 1 {
		return ""
	}
	return fmt.Sprintf(" %d/%d", req.Part, req.Parts)
}

// within narrows an inquiry to some shards. One that names keys keeps their groups, as it may have no other.
func (q inquiry) within(shards cluster.Span) inquiry {
	if q.shards = shards; len(q.req.Keys) == 0 {
		q.groups = slices.DeleteFunc(slices.Clone(q.groups), func(g cluster.GroupID) bool {
			first, last := q.layout.ShardRange(g)
			return last < shards.First || first > shards.Last
		})
	}
	return q
}

// shareOf returns nil if all of a group's shards are wanted.
func (q inquiry) shareOf(g cluster.GroupID) *wire.ShardShare {
	if q.shards == allShards(q.layout) || q.shards.Covers(q.layout.RangeOf(g).Span()) {
		return nil
	}
	return &wire.ShardShare{First: q.shards.First, Last: q.shards.Last, Shards: q.layout.Shards}
}

// inShare goes by the group's own partitions, which unlike a layout's place every key that it has.
func inShare(share *wire.ShardShare, g *store.Group, key string) bool {
	return share == nil || cluster.Span{First: share.First, Last: share.Last}.Has(g.Partitions().ShardOf(key, share.Shards))
}

// outside reports whether a gap has none of the feed's shards.
func (f *feed) outside(gap *recantpb.Gap) bool {
	return gap.LastShard < f.shards.First || gap.FirstShard > f.shards.Last
}
