package evidence

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/evidence/evidencepb"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// A merge holds one page of each replica. They share mergeBytes, within these bounds.
const (
	mergeBytes    = 8 << 20
	minPageBytes  = 16 << 10
	maxPageBytes  = 1 << 20
	parallelPages = 16
)

// stream is what a merge has read of one replica's history.
type stream struct {
	replicaID
	// unhashed has the changes up to reached that the chain has not come to.
	unhashed []*store.Packed
	reached  hlc.Timestamp
}

// digestMerged is digest for a group that a restore has since divided. Its heirs keep its changes byte for
// byte, so their histories in version order are its history. Only this node sees them all, so it hashes.
func (c *check) digestMerged(ctx context.Context, at store.Place, upTo hlc.Timestamp) (store.Place, tally, error) {
	var found tally
	streams := make([]*stream, len(c.replicas))
	for i, r := range c.replicas {
		streams[i] = &stream{replicaID: r, reached: at.Stamp}
	}
	for at.Stamp < upTo {
		var reads errgroup.Group
		reads.SetLimit(parallelPages)
		for _, s := range streams {
			if s.reached == at.Stamp {
				reads.Go(func() error { return c.readPage(ctx, s, upTo) })
			}
		}
		if err := reads.Wait(); err != nil {
			return at, found, err
		}
		horizon := upTo
		for _, s := range streams {
			horizon = min(horizon, s.reached)
		}
		var changes []*store.Packed
		for _, s := range streams {
			for len(s.unhashed) > 0 && s.unhashed[0].Version() <= horizon {
				changes, s.unhashed = append(changes, s.unhashed[0]), s.unhashed[1:]
			}
		}
		slices.SortFunc(changes, func(a, b *store.Packed) int { return cmp.Compare(a.Version(), b.Version()) })
		at = store.Place{Stamp: horizon, Chain: at.Chain.Extend(changes, found.count)}
		c.changes += uint64(len(changes))
	}
	return at, found, nil
}

func (c *check) readPage(ctx context.Context, s *stream, upTo hlc.Timestamp) error {
	layout := c.notary.router.Placement()
	page, err := persist(ctx, c.notary.history, s.replicaID, &evidencepb.HistoryRequest{
		After: uint64(s.reached), UpTo: uint64(upTo), MaxBytes: uint32(min(max(mergeBytes/len(c.replicas), minPageBytes), maxPageBytes)), Caller: c.caller,
	})
	if err == nil {
		s.unhashed, s.reached, err = store.Unpack(page.Fragment, s.reached)
	}
	held := layout.RangeOf(s.group)
	s.unhashed = slices.DeleteFunc(s.unhashed, func(change *store.Packed) bool {
		shard := layout.ShardOf(change.Key())
		if err == nil && !held.Stored().Has(shard) { // the merged chain would pass, and no read would find the change
			err = fmt.Errorf("its change %s is to a key of another group", change.Version())
		}
		return !held.Span().Has(shard) // a sibling's, from before a split
	})
	if err != nil {
		return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "it is checked together with %s on %s: %s",
			layout.Describe(s.group), layout.Node(s.node).Name, recantpb.AsError(err, recantpb.Code_CODE_UNAVAILABLE).Message)
	}
	return nil
}
