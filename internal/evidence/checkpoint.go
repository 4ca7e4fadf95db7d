package evidence

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/evidence/evidencepb"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replication/route"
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
	// Ranges has each group's shards. It is left out if they are those of a new cluster.
	Ranges cluster.Ranges `json:"ranges,omitzero"`
	Backup *Backup        `json:"backup,omitzero"`
	// Gaps are all that the cluster knew of.
	Gaps []Gap `json:"gaps,omitempty"`
	// LogEnds, in a backup's since format 4, are the parts of those whose changes are listed for review.
	LogEnds []Gap `json:"log_ends,omitempty"`
	// Epochs, in a backup's, is the highest number that a recovery or a restore has taken, with or without a gap.
	Epochs uint64 `json:"epochs,omitzero"`
	// Partitions, in a backup's, are those that any group had at the cut, or all had claimed. No other group had a key that they move.
	Partitions recantpb.Partitions `json:"partitions,omitempty"`
}

// GroupRanges returns the range of each of Groups.
func (c *Checkpoint) GroupRanges() cluster.Ranges {
	if c.Ranges != nil {
		return c.Ranges
	}
	return cluster.EvenRanges(c.Shards, len(c.Groups))
}

// Ancestors returns, for each of some later ranges, the position in Groups of the one whose history it goes on from.
// It reports false if some range has none, as after a restore into more groups.
func (c *Checkpoint) Ancestors(later cluster.Ranges) (positions []int, ok bool) {
	earlier := c.GroupRanges()
	for _, r := range later {
		i := slices.IndexFunc(earlier, func(e cluster.Range) bool { return e.Span().Covers(r.Span()) && e.Stored() == r.Stored() })
		if i < 0 {
			return nil, false
		}
		positions = append(positions, i)
	}
	return positions, true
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
	if c.Ranges != nil && (len(c.Ranges) != len(c.Groups) || c.Ranges.Check(c.Shards, cluster.MaxGroups) != nil) {
		return nil, recantpb.Invalidf("the checkpoint's ranges are not one for each group, with every shard once")
	}
	return c, nil
}

// openOwn is OpenCheckpoint for one that is to be held against this cluster's history. Each group here has shards of only one of its groups,
// unless a recovery has lost a split.
func (n *Notary) openOwn(ctx context.Context, text []byte, key string) (*Checkpoint, error) {
	c, err := OpenCheckpoint(text, key)
	if err != nil {
		return nil, err
	}
	layout := n.router.Layout()
	if _, ok := layout.Ranges.Heirs(c.GroupRanges()); c.Shards == layout.Shards && (ok || c.chainsIn(layout) != nil) {
		return c, n.router.Clock().Admit(ctx, hlc.Timestamp(c.Cut))
	}
	if c.Cluster == layout.ID {
		return nil, recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "this node has yet to hear of a split that the checkpoint knows")
	}
	return nil, recantpb.Invalidf("the checkpoint is of %d shards in %d groups, and this cluster has %d in %d",
		c.Shards, len(c.Groups), layout.Shards, len(layout.Ranges))
}

// CreateCheckpoint signs a checkpoint that covers every write acknowledged before the call. It hashes
// the history that the previous one does not cover, or without that the last one that the cluster signed. It
// signs only if the result is the chain that a majority of each group keeps.
func (n *Notary) CreateCheckpoint(ctx context.Context, by records.Author, req *recantpb.CreateCheckpointRequest) (*recantpb.SignedCheckpoint, error) {
	return route.Replan(func() (*recantpb.SignedCheckpoint, error) { return n.createCheckpoint(ctx, by, req) })
}

func (n *Notary) createCheckpoint(ctx context.Context, by records.Author, req *recantpb.CreateCheckpointRequest) (*recantpb.SignedCheckpoint, error) {
	layout := n.router.Layout()
	previous, err := n.chainsToExtend(ctx, layout, req.Previous)
	if err != nil {
		return nil, err
	}
	after := by.After
	for _, chain := range previous {
		after = max(after, chain.End().Stamp)
	}
	cut, err := n.router.Now(ctx, layout.AllGroups(), after)
	if err != nil {
		return nil, err
	}
	document, err := n.signChains(ctx, layout, cut, Checkpoint{}, func(ctx context.Context, g cluster.GroupID) (Chain, error) {
		chain, err := n.extendToKept(ctx, by.Subject, g, slices.Clone(previous[g]), cut)
		if len(req.Previous) == 0 && len(previous[g]) > 0 && recantpb.CodeOf(err) == recantpb.Code_CODE_VERSION_MISMATCH {
			n.watch.host.Log.Error("the history does not grow from the last signed checkpoint, and is hashed anew; run recant verify with that one", "shards", layout.Describe(g))
			chain, err = n.extendToKept(ctx, by.Subject, g, nil, cut)
		}
		if err == nil {
			n.remember(ctx, g, chain)
		}
		return chain, err
	})
	return &recantpb.SignedCheckpoint{Document: document}, err
}

// chainsToExtend returns each group's chain in a checkpoint or, with none, the one that it remembers. An heir's is its parent's.
func (n *Notary) chainsToExtend(ctx context.Context, layout *cluster.Layout, checkpoint []byte) (map[cluster.GroupID]Chain, error) {
	if len(checkpoint) == 0 {
		return n.recall(ctx, layout)
	}
	previous, err := n.openOwn(ctx, checkpoint, n.signer.namedIn(checkpoint).PublicKey())
	if err != nil {
		return nil, err
	}
	chains := previous.chainsIn(layout)
	if chains == nil {
		return nil, recantpb.Invalidf("a checkpoint of other groups cannot be extended")
	}
	return chains, nil
}

// extendToKept is extend, but fails unless the result is the chain that a majority of the group keeps.
func (n *Notary) extendToKept(ctx context.Context, caller string, g cluster.GroupID, chain Chain, cut hlc.Timestamp) (Chain, error) {
	chain, err := n.extend(ctx, caller, g, chain, cut)
	if err != nil {
		return nil, err
	}
	kept, err := n.watch.majorityChain(ctx, g, cut)
	if err == nil && kept != chain.End().Chain {
		err = recantpb.Errorf(recantpb.Code_CODE_VERSION_MISMATCH,
			"the history of %s does not lead to the hash chain that its replicas keep; run recant verify with the last checkpoint", n.router.Layout().Describe(g))
	}
	return chain, err
}

// SignCut signs a checkpoint of the chains that the replicas keep at a cut, without reading history.
// It shows any later alteration, but cannot say where in a group that is. begun has what only a backup's says.
func (n *Notary) SignCut(ctx context.Context, layout *cluster.Layout, cut hlc.Timestamp, begun Checkpoint) ([]byte, error) {
	begun.LogEnds = signedGaps(cluster.GapProtos(layout.AllLogEnds()))
	if layout.Has(format.BackupEpochs) {
		begun.Epochs = max(layout.LastRecovery().Epoch, layout.InheritedEpochs)
	}
	return n.signChains(ctx, layout, cut, begun, func(ctx context.Context, g cluster.GroupID) (Chain, error) {
		kept, err := n.watch.majorityChain(ctx, g, cut)
		return Chain{{UpTo: Stamp(cut), Chain: Hash(kept)}}, err
	})
}

func (n *Notary) signChains(ctx context.Context, layout *cluster.Layout, cut hlc.Timestamp, c Checkpoint, chainOf func(context.Context, cluster.GroupID) (Chain, error)) ([]byte, error) {
	c.Cluster, c.Cut, c.Time, c.Shards, c.Groups = layout.ID, Stamp(cut), cut.Time(), layout.Shards, make([]Chain, len(layout.Ranges))
	if c.Gaps = signedGaps(cluster.GapProtos(layout.Gaps)); !layout.Ranges.Even() {
		c.Ranges = layout.Ranges
	}
	work, ctx := errgroup.WithContext(ctx)
	work.SetLimit(parallelGroups)
	for i, g := range layout.AllGroups() {
		work.Go(func() (err error) {
			c.Groups[i], err = chainOf(ctx, g)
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
