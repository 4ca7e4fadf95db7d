package epoch

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/peer"
)

// A plan may go on from a replica that is healing, and the history that it lacks may then return on a fenced disk. That history
// is from before the two parted, and the replica checks all that it is given against what its own copy listed.

// supplyWithin is for a few segments.
const supplyWithin = 5 * time.Minute

// FencedPeers implements replica.FencedSources.
func (k *Keeper) FencedPeers() []cluster.NodeID { return k.metLately(&k.fencedPeers) }

// AskForHistory implements replica.FencedSources.
func (k *Keeper) AskForHistory(ctx context.Context, node cluster.NodeID, g cluster.GroupID, wanted []byte, read func(io.Reader) error) error {
	ctx, cancel := context.WithTimeout(ctx, supplyWithin)
	defer cancel()
	req := request{Op: opSupply, Groups: append([]cluster.GroupID{g}, lineOf(k.Layout(), g)...), Wanted: wanted}
	return peer.AskRecoverer(ctx, k.dial, k.tls, k.nodeOf(node), req, read)
}

// supply uses the first of the groups that this node has, or of their heirs, as either side may have missed a split.
func (k *Keeper) supply(req request, w io.Writer) error {
	groups := slices.Clone(req.Groups)
	for _, g := range req.Groups {
		groups = append(groups, lineOf(k.Layout(), g)...)
	}
	for _, g := range groups {
		if r := k.Host.Replica(g); r != nil && r.Store().Applied().Index > 0 {
			return r.Store().Supply(w, req.Wanted)
		}
	}
	return errors.New("this node has none of that history")
}
