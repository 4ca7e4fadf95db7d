package audit

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/store"
)

// stretch is a piece of history that one group counts for a summary. A split group's heirs all have its history and
// its stored counts, so one of them counts that for the rest.
type stretch struct {
	group       cluster.GroupID
	after, upTo uint64
	// shards are nil for the group's own.
	shards *wire.Shards
}

// stretches divides all the history in which the inquiry can have a match.
func (q inquiry) stretches(ctx context.Context, cut hlc.Timestamp) (all []stretch, _ error) {
	if m := filterOf(q.req).Compile(); m.byKey() || m.Txn.Commit != 0 {
		for _, g := range q.groups {
			all = append(all, stretch{group: g, upTo: uint64(hlc.Max)})
		}
		return all, nil
	}
	reqs := make(map[cluster.GroupID]*wire.Stamp, len(q.groups))
	for _, g := range q.groups {
		reqs[g] = &wire.Stamp{At: uint64(cut)}
	}
	lineages, err := q.lineage.CallAll(ctx, reqs)
	if err != nil {
		return nil, err
	}
	return divideHistory(q.layout.Ranges, lineages), nil
}

// divideHistory covers each shard's history once. Neighbours share a stretch only if their hash chains
// agree at its end, which they may not after a recovery.
func divideHistory(ranges cluster.Ranges, lineages map[cluster.GroupID]*wire.Lineage) (all []stretch) {
	var last []*wire.Ancestor // the group before's
	var shards []*wire.Shards // of the stretch that has each of those
	for _, r := range ranges {
		ancestors, after, shared := lineages[r.Group].GetAncestors(), uint64(0), true
		for i, a := range ancestors {
			if shared = shared && i < len(last) && proto.Equal(a, last[i]); shared {
				shards[i].Last = r.Last
			} else {
				shards = append(shards[:i], &wire.Shards{First: r.First, Last: r.Last})
				all = append(all, stretch{r.Group, after, a.End, shards[i]})
			}
			after = a.End
		}
		all, last = append(all, stretch{group: r.Group, after: after, upTo: uint64(hlc.Max)}), ancestors
	}
	return all
}

// serveLineage also brings the group up to the cut, as all the groups are asked for this at once and to count only a few at a time.
func (a *Audits) serveLineage(ctx context.Context, r *replica.Replica, cut *wire.Stamp) (*wire.Lineage, error) {
	if err := a.router.ReachStamp(ctx, r, hlc.Timestamp(cut.At)); err != nil {
		return nil, err
	}
	return lineageOf(r.Store())
}

func lineageOf(g *store.Group) (*wire.Lineage, error) {
	ancestors, err := g.Ancestors()
	lineage := &wire.Lineage{}
	for _, a := range ancestors {
		lineage.Ancestors = append(lineage.Ancestors, &wire.Ancestor{
			Shards: &wire.Shards{First: a.Shards.First, Last: a.Shards.Last}, End: uint64(a.End.Stamp), Chain: a.End.Chain[:],
		})
	}
	return lineage, err
}

func spanOf(shards *wire.Shards) cluster.Span {
	return cluster.Span{First: shards.First, Last: shards.Last}
}

// uncountedUpTo returns the version up to which the group's stored counts are of other shards than the batch's, or zero.
func (b *countBatch) uncountedUpTo() (hlc.Timestamp, error) {
	ancestors, err := b.group.Ancestors()
	for _, a := range ancestors {
		if a.End.Stamp > b.rest.After {
			if b.shards != nil && spanOf(b.shards) == a.Shards {
				break
			}
			return a.End.Stamp, err
		}
	}
	return 0, err
}
