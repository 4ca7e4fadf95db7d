package lookup

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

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

// Losses are the versions in some gaps, but for the few at the end of each surviving log, and those that history lacks in their tail.
type Losses struct {
	gaps []cluster.Gap
	// earlier are the gaps of the same epoch that other traces have, and later those of later epochs.
	earlier, later  []cluster.Gap
	tail, laterTail tail
	layout          *cluster.Layout
	kept            map[change.Ref]bool
	// unmoved has each move that Probe has ruled out, and missing each change.Ref that it or LookAhead has not found.
	unmoved, missing sync.Map
	// noted are the reads in the tail that history has yet to be asked for.
	noted      []change.Ref
	notedBytes int
	// history is nil if every version that may be lost counts.
	history *Lookup
}

// move is a partition that may have taken keys out of a gap.
type move struct {
	prefix string
	gap    cluster.Gap
}

// PossibleLosses takes every version in a layout's gaps for lost, and leaves their tails to Note and Ask. It returns nil if there is no gap.
func PossibleLosses(layout *cluster.Layout) *Losses {
	if len(layout.Gaps) == 0 {
		return nil
	}
	l := &Losses{gaps: layout.Gaps, layout: layout}
	for _, gap := range layout.Gaps {
		if layout.HasTail(gap) && (l.tail.after == 0 || gap.UpTo < l.tail.after) {
			l.tail = tailOf(layout, gap)
		}
	}
	return l
}

// placeAmong finds what other traces have, given the first of this one's gaps.
func (l *Losses) placeAmong(all []cluster.Gap, first cluster.Gap) {
	reached := false
	for _, gap := range all {
		if reached = reached || gap == first; gap.Epoch == first.Epoch && !reached {
			l.earlier = append(l.earlier, gap)
		} else if gap.Epoch > first.Epoch {
			l.later = append(l.later, gap)
		}
	}
	if l.tail = tailOf(l.layout, append(slices.Clip(l.earlier), first)[0]); len(l.later) > 0 {
		l.laterTail = tailOf(l.layout, l.later[0])
	}
}

// LossesIn asks the groups what they have kept of some gaps, which are of one epoch. That never changes.
func (s *Lookup) LossesIn(ctx context.Context, gaps []*recantpb.Gap) (*Losses, error) {
	l := &Losses{history: s, layout: s.rt.Layout(), kept: map[change.Ref]bool{}}
	l.placeAmong(l.layout.Gaps, cluster.GapOf(gaps[0]))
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

func has(set *sync.Map, key any) bool {
	_, found := set.Load(key)
	return found
}

// moveOf returns nothing, unless a key is outside a gap's shards now and may have been in them.
func (l *Losses) moveOf(gap cluster.Gap, key string, partitions recantpb.Partitions) move {
	m := move{l.layout.MovedFrom(gap, key, partitions), gap}
	if m.prefix == "" || has(&l.unmoved, m) || gap.HasShard(partitions.ShardOf(key, l.layout.Shards)) {
		return move{}
	}
	return m
}

// probePatience bounds a question that no caller's context ends. The trace asks again after a failure.
const probePatience = 30 * time.Second

// Probe makes ReadBy exact for those of a change's reads whose keys may have been partitioned since a gap. It asks whether they exist.
// One that does shows that its partition is older than the recovery, which spares the questions about all the others.
func (l *Losses) Probe(c *change.Change, partitions recantpb.Partitions) error {
	if l.history == nil || len(partitions) == 0 {
		return nil
	}
	for _, read := range c.Reads {
		for _, gap := range l.gaps {
			if !gap.Spans(read.Version) || has(&l.missing, read) {
				continue
			}
			m := l.moveOf(gap, read.Key, partitions)
			if m.prefix == "" {
				continue
			}
			read.Key = strings.Clone(read.Key)
			ctx, cancel := context.WithTimeout(context.Background(), probePatience)
			missing, err := route.Replan(func() ([]change.Ref, error) { return l.history.MissingOf(ctx, []change.Ref{read}) })
			if cancel(); err != nil {
				return err
			}
			if len(missing) > 0 {
				l.missing.Store(read, true)
			} else {
				l.unmoved.Store(m, true)
			}
		}
	}
	return nil
}

func (l *Losses) spans(gap cluster.Gap, read change.Ref, partitions recantpb.Partitions) bool {
	return gap.Spans(read.Version) && (gap.HasShard(partitions.ShardOf(read.Key, l.layout.Shards)) || l.moveOf(gap, read.Key, partitions).prefix != "")
}

func (l *Losses) lacks(read change.Ref, partitions recantpb.Partitions) bool {
	spans := func(gap cluster.Gap) bool { return l.spans(gap, read, partitions) }
	switch {
	case len(l.earlier) > 0 && (l.tail.has(read.Version) || slices.ContainsFunc(l.earlier, spans)):
		return false
	case slices.ContainsFunc(l.gaps, spans):
		return !l.kept[read]
	}
	return l.mayLackInTail(read, partitions) && has(&l.missing, read)
}

// ReadBy returns the first lost version that c declared, or else the prefix and the moment of its first scan in a gap, or else
// c itself if that is Unconfirmed, or else nothing. It leaves out what an earlier trace has. The partitions are those of c's group.
func (l *Losses) ReadBy(c *change.Change, partitions recantpb.Partitions) change.Ref {
	for _, read := range c.Reads {
		if l.lacks(read, partitions) {
			return read
		}
	}
	for _, scan := range c.Scans {
		spans := func(gap cluster.Gap) bool { return gap.Spans(scan.AsOf) }
		if slices.ContainsFunc(l.gaps, spans) && !slices.ContainsFunc(l.earlier, spans) {
			return change.Ref{Key: scan.Prefix, Version: scan.AsOf}
		}
	}
	if Unconfirmed(l.layout, l.gaps, c) && !Unconfirmed(l.layout, l.earlier, c) {
		return change.Ref{Key: c.Key, Version: c.Version}
	}
	return change.Ref{}
}
