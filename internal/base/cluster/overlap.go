package cluster

import (
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/recantpb"
)

// Proto returns the gap as replies have it.
func (g Gap) Proto() *recantpb.Gap {
	return &recantpb.Gap{Epoch: g.Epoch, FirstShard: g.FirstShard, LastShard: g.LastShard, After: uint64(g.After), UpTo: uint64(g.UpTo)}
}

// GapOf is the inverse of Gap.Proto.
func GapOf(g *recantpb.Gap) Gap {
	return Gap{Epoch: g.Epoch, FirstShard: g.FirstShard, LastShard: g.LastShard, After: hlc.Timestamp(g.After), UpTo: hlc.Timestamp(g.UpTo)}
}

// GapProtos returns the Proto of each.
func GapProtos(gaps []Gap) (protos []*recantpb.Gap) {
	for _, g := range gaps {
		protos = append(protos, g.Proto())
	}
	return protos
}

// Meets reports whether the gap is in any of the shards from first to last.
func (g Gap) Meets(first, last uint32) bool { return g.FirstShard <= last && first <= g.LastShard }

// Overlaps reports whether the gap's span has any of the versions from first to last.
func (g Gap) Overlaps(first, last hlc.Timestamp) bool {
	return max(first, g.After+1) <= min(last, g.UpTo)
}

// GapsOf returns a recovery's gaps.
func (l *Layout) GapsOf(r Recovery) []Gap {
	return slices.DeleteFunc(slices.Clone(l.Gaps[l.InheritedGaps:]), func(g Gap) bool { return g.Epoch != r.Epoch })
}

// GroupsIn returns the groups that have a gap's shards now.
func (l *Layout) GroupsIn(g Gap) (groups []GroupID) {
	for _, r := range l.Ranges {
		if g.Meets(r.First, r.Last) {
			groups = append(groups, r.Group)
		}
	}
	return groups
}

// GapsBetween returns the gaps that have a version from first to last, of one of some keys or, given none, of any.
func (l *Layout) GapsBetween(first, last hlc.Timestamp, keys []string) (gaps []*recantpb.Gap) {
	for _, g := range l.Gaps {
		if g.Overlaps(first, last) && l.HasKeysIn(g, keys) {
			gaps = append(gaps, g.Proto())
		}
	}
	return gaps
}

// HasKeysIn reports whether a gap's shards have, or may have had, one of some keys. No keys stand for all.
func (l *Layout) HasKeysIn(g Gap, keys []string) bool {
	return len(keys) == 0 || slices.ContainsFunc(keys, func(key string) bool { return g.HasShard(l.ShardOf(key)) || l.MovedFrom(g, key, l.Partitions) != "" })
}

// MovedFrom returns the partition that may have taken a key out of a gap's shards since the gap began, or "". A prefix
// that has lost all its records counts as never used, and can be partitioned.
func (l *Layout) MovedFrom(g Gap, key string, partitions recantpb.Partitions) (by string) {
	if partitions.Of(key) == "" || !g.HasShard(recantpb.ShardOf(key, l.Shards)) {
		return ""
	}
	for _, prefix := range partitions {
		if !strings.HasPrefix(key, prefix) {
			continue
		}
		if at, known := l.PartitionedAt[prefix]; known && at <= g.After {
			return ""
		}
		by = prefix
	}
	return by
}
