package evidence

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/cluster"
	"github.com/harbor-mutual/recant/internal/evidence/evidencepb"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// maxSpans keeps a group's part of a checkpoint under 12 KB. Past it, neighbours are joined.
	maxSpans = 64
	// firstSpanChanges is the length of a span until there have been maxSpans.
	firstSpanChanges = 16
)

// Checkpoint states every group's history up to one cut.
type Checkpoint struct {
	Cluster string    `json:"cluster"`
	Cut     Stamp     `json:"cut"`
	Time    time.Time `json:"time"`
	Shards  uint32    `json:"shards"`
	Groups  []Chain   `json:"groups"`
}

// Chain is one group's history in spans, of which the last ends at the cut.
type Chain []span

// span is the changes above the span before, up to UpTo, and the hash chain after them.
type span struct {
	UpTo  Stamp `json:"up_to"`
	Chain Hash  `json:"chain"`
	// Tally is missing from a checkpoint that was signed without reading the history.
	Tally *tally `json:"tally,omitzero"`
}

// End returns where the last span ends.
func (c Chain) End() store.Place {
	if len(c) == 0 {
		return store.Place{}
	}
	return c[len(c)-1].end()
}

func (s span) end() store.Place {
	return store.Place{Stamp: hlc.Timestamp(s.UpTo), Chain: store.Hash(s.Chain)}
}

// OpenCheckpoint returns the checkpoint in a document, if key signed it.
func OpenCheckpoint(text []byte, key string) (*Checkpoint, error) {
	c, err := open[Checkpoint](text, checkpointKind, key)
	if err != nil {
		return nil, err
	}
	malformed := func(chain Chain) bool {
		for i := 1; i < len(chain); i++ {
			if chain[i].UpTo <= chain[i-1].UpTo {
				return true
			}
		}
		return len(chain) == 0 || len(chain) > maxSpans || Stamp(chain.End().Stamp) != c.Cut
	}
	if len(c.Groups) == 0 || slices.ContainsFunc(c.Groups, malformed) {
		return nil, recantpb.Invalidf("the checkpoint's spans do not rise to its cut")
	}
	return c, nil
}

// openOwn is OpenCheckpoint for one that is to be held against this cluster's history.
// It also returns, for each of the checkpoint's groups, those that hold its shards here.
func (n *Notary) openOwn(ctx context.Context, text []byte, key string) (*Checkpoint, [][]cluster.GroupID, error) {
	c, err := OpenCheckpoint(text, key)
	if err != nil {
		return nil, nil, err
	}
	layout := n.router.Layout()
	heirs, ok := layout.Heirs(len(c.Groups))
	if c.Shards != layout.Shards || !ok {
		return nil, nil, recantpb.Invalidf("the checkpoint is of %d shards in %d groups, and this cluster has %d in %d",
			c.Shards, len(c.Groups), layout.Shards, len(layout.Groups))
	}
	return c, heirs, n.router.Clock().Admit(ctx, hlc.Timestamp(c.Cut))
}

// CreateCheckpoint signs a checkpoint that covers every write acknowledged before the call. It hashes
// the history that the previous one, if any, does not cover, and signs only if the result is the chain
// that a majority of each group keeps.
func (n *Notary) CreateCheckpoint(ctx context.Context, by records.Author, req *recantpb.CreateCheckpointRequest) (*recantpb.SignedCheckpoint, error) {
	layout := n.router.Layout()
	previous := &Checkpoint{Groups: make([]Chain, len(layout.Groups))}
	if len(req.Previous) > 0 {
		var err error
		if previous, _, err = n.openOwn(ctx, req.Previous, n.signer.PublicKey()); err != nil {
			return nil, err
		}
		if len(previous.Groups) != len(layout.Groups) {
			return nil, recantpb.Invalidf("a checkpoint of fewer groups cannot be extended")
		}
	}
	cut, err := n.router.Now(ctx, layout.AllGroups(), max(by.After, hlc.Timestamp(previous.Cut)))
	if err != nil {
		return nil, err
	}
	document, err := n.signChains(ctx, cut, func(ctx context.Context, g cluster.GroupID) (Chain, error) {
		chain, err := n.extend(ctx, by.Subject, g, previous.Groups[g], cut)
		if err != nil {
			return nil, err
		}
		kept, err := n.watch.majorityChain(ctx, g, cut)
		if err == nil && kept != chain.End().Chain {
			err = recantpb.Errorf(recantpb.Code_CODE_VERSION_MISMATCH,
				"the history of %s does not lead to the hash chain that its replicas keep; run recant verify with the last checkpoint", layout.Describe(g))
		}
		return chain, err
	})
	return &recantpb.SignedCheckpoint{Document: document}, err
}

// SignCut signs a checkpoint of the chains that the replicas keep at a cut, without reading history.
// It shows any later alteration, but cannot say where in a group that is.
func (n *Notary) SignCut(ctx context.Context, cut hlc.Timestamp) ([]byte, error) {
	return n.signChains(ctx, cut, func(ctx context.Context, g cluster.GroupID) (Chain, error) {
		kept, err := n.watch.majorityChain(ctx, g, cut)
		return Chain{{UpTo: Stamp(cut), Chain: Hash(kept)}}, err
	})
}

func (n *Notary) signChains(ctx context.Context, cut hlc.Timestamp, chainOf func(context.Context, cluster.GroupID) (Chain, error)) ([]byte, error) {
	layout := n.router.Layout()
	c := Checkpoint{Cluster: layout.ID, Cut: Stamp(cut), Time: cut.Time(), Shards: layout.Shards, Groups: make([]Chain, len(layout.Groups))}
	work, ctx := errgroup.WithContext(ctx)
	work.SetLimit(parallelGroups)
	for _, g := range layout.AllGroups() {
		work.Go(func() (err error) {
			c.Groups[g], err = chainOf(ctx, g)
			return err
		})
	}
	if err := work.Wait(); err != nil {
		return nil, err
	}
	return n.signer.sign(checkpointKind, c)
}

// extend carries a chain on to the cut, in spans that all have as many changes, but for the last.
func (n *Notary) extend(ctx context.Context, caller string, g cluster.GroupID, chain Chain, cut hlc.Timestamp) (Chain, error) {
	if slices.ContainsFunc(chain, func(s span) bool { return s.Tally == nil }) {
		return nil, recantpb.Invalidf("a backup's checkpoint cannot be extended")
	}
	for chain.End().Stamp < cut {
		start := chain.End()
		var room uint64
		chain, room = chain.makeRoom()
		d, err := n.digest.Call(ctx, g, &evidencepb.DigestRequest{Start: placeProto(start), UpTo: uint64(cut), MaxChanges: room, Caller: caller})
		if err != nil {
			return nil, err
		}
		end, last := placeOf(d.End), &chain[len(chain)-1]
		*last = span{Stamp(end.Stamp), Hash(end.Chain), new(last.Tally.plus(tallyOf(d)))}
	}
	return chain, nil
}

// makeRoom returns the chain with a last span that is not full, and how many changes that can take.
func (c Chain) makeRoom() (_ Chain, room uint64) {
	length := uint64(firstSpanChanges)
	if len(c) > 0 {
		length = max(length, c[0].Tally.Changes)
		if last := c[len(c)-1].Tally.Changes; last < length {
			return c, length - last
		}
	}
	if len(c) == maxSpans {
		var joined Chain
		for pair := range slices.Chunk(c, 2) {
			joined = append(joined, span{pair[1].UpTo, pair[1].Chain, new(pair[0].Tally.plus(*pair[1].Tally))})
		}
		c, length = joined, 2*length
	}
	return append(c, span{Tally: &tally{}}), length
}
