package lookup

import (
	"context"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/system/fanout"
	"github.com/harbor-mutual/recant/recantpb"
)

// maxKept is far more than the end of a log has. A gap has more only if a fenced side went on serving beside the
// recovered one. Its later changes then count as lost, so that a trace lists too much and misses nothing.
const maxKept = 1 << 17

// Losses are the versions in some gaps, but for the few at the end of each surviving log.
type Losses struct {
	gaps   []cluster.Gap
	shards uint32
	kept   map[change.Ref]bool
}

// PossibleLosses takes every version in a layout's gaps for lost. It returns nil if there is no gap.
func PossibleLosses(layout *cluster.Layout) *Losses {
	if len(layout.Gaps) == 0 {
		return nil
	}
	return &Losses{gaps: layout.Gaps, shards: layout.Shards}
}

// LossesIn asks the groups what they have kept of some gaps. That never changes.
func (s *Lookup) LossesIn(ctx context.Context, gaps []*recantpb.Gap) (*Losses, error) {
	l := &Losses{shards: s.rt.Layout().Shards, kept: map[change.Ref]bool{}}
	for _, gap := range gaps {
		replies, err := route.Replan(func() (map[cluster.GroupID]*pb.Refs, error) {
			return s.between.CallAll(ctx, fanout.ToEach(s.rt.Layout().GroupsIn(cluster.GapOf(gap)), &pb.Range{After: gap.After, UpTo: gap.UpTo}))
		})
		if err != nil {
			return nil, err
		}
		l.add(cluster.GapOf(gap), replies)
	}
	return l, nil
}

// add takes every version in a gap for lost, but for those that its groups have listed.
func (l *Losses) add(gap cluster.Gap, replies map[cluster.GroupID]*pb.Refs) {
	for _, reply := range replies {
		for _, ref := range reply.Refs {
			l.kept[change.Ref{Key: ref.Key, Version: hlc.Timestamp(ref.Version)}] = true
		}
	}
	l.gaps = append(l.gaps, gap)
}

func (s *Lookup) handleBetween(ctx context.Context, r *replica.Replica, req *pb.Range) (*pb.Refs, error) {
	span, found := store.Range{After: hlc.Timestamp(req.After), UpTo: hlc.Timestamp(req.UpTo)}, &pb.Refs{}
	if err := s.rt.Reach(ctx, r, span.UpTo); err != nil {
		return nil, err
	}
	for c, err := range r.Store().Changes(span) {
		if err != nil {
			return nil, err
		}
		if found.Refs = append(found.Refs, &recantpb.Ref{Key: strings.Clone(c.Key), Version: uint64(c.Version)}); len(found.Refs) == maxKept {
			break
		}
	}
	return found, nil
}

// ReadBy returns the first lost version that c declared, or else the prefix and the moment of its first scan in a gap, or else nothing.
// The partitions are those of c's group.
func (l *Losses) ReadBy(c *change.Change, partitions recantpb.Partitions) change.Ref {
	for _, read := range c.Reads {
		for _, gap := range l.gaps {
			if gap.Spans(read.Version) && gap.HasShard(partitions.ShardOf(read.Key, l.shards)) && !l.kept[read] {
				return read
			}
		}
	}
	for _, scan := range c.Scans {
		for _, gap := range l.gaps {
			if gap.Spans(scan.AsOf) {
				return change.Ref{Key: scan.Prefix, Version: scan.AsOf}
			}
		}
	}
	return change.Ref{}
}
