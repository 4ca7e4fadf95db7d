package replica

import (
	"context"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
)

// A vouch for disks from before a split revives the parent, if no node in reach knows better. When the later layout
// arrives, empty heirs would be filled from the missing replicas, and hide what the parent has acknowledged since.
//
// So a node with a parent that has ever been vouched for makes no empty heir until that parent is known to be redundant.
// A revived one is not. Its leader seals it, as the layout says, and its replicas make the heirs late, from their own history.
// Those have the vouch's terms, so they lead, and the missing replicas' heirs are contradicted, just as without a split.
//
// A parent that has neither a leader nor its seal by then is contradicted, and the heirs wait for the operator.
// All this takes heirs that are still on the parent's voters. Others have members that the parent cannot speak for.

// withheldHeirs returns the parents of which this node is to make no empty heir yet. It divides those that are ready.
func (h *Host) withheldHeirs(ctx context.Context, layout *cluster.Layout, leaving departures) (withheld []cluster.GroupID, err error) {
	for _, r := range h.Replicas() {
		if !r.mayBeRevived(layout) || leaving.redundant(ctx, r, layout) {
			continue
		}
		withheld = append(withheld, r.id)
		if leaving[r].revived.Load() {
			if err := h.divide(ctx, r, layout); err != nil {
				return nil, err
			}
		}
	}
	return withheld, nil
}

// mayBeRevived reports whether the replica has a vouch's terms, and is this node's last of a line whose splits are over and have not moved.
func (r *Replica) mayBeRevived(layout *cluster.Layout) bool {
	if r.store.Applied().Term < cluster.VouchTerms || !layout.Ended(r.id) || slices.Contains(layout.Dividing, r.id) {
		return false
	}
	m, err := decodeMembers(r.store.Members()) // start reports the error
	moved := func(heir cluster.Range) bool { return !cluster.SameNodes(layout.Holders(heir.Group), m.AllVoters()) }
	return err == nil && m.IsVoter(r.host.Self) && !slices.ContainsFunc(layout.HeirsOf(r.id), moved) && !r.hasLaterParent(layout)
}

func (r *Replica) hasLaterParent(layout *cluster.Layout) bool {
	return slices.ContainsFunc(r.host.Replicas(), func(other *Replica) bool { return layout.Ended(other.id) && layout.Descends(other.id, r.id) })
}
