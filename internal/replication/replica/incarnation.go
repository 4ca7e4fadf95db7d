package replica

import (
	"context"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/restart"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// Incarnations returns this node's own in each group in which it is not doubtful, and says
// which of those it has made known since it started.
func (h *Host) Incarnations(ctx context.Context) (map[cluster.GroupID]uint64, map[cluster.GroupID]bool, error) {
	own, polled := map[cluster.GroupID]uint64{}, map[cluster.GroupID]bool{}
	err := h.inLoop(ctx, func() {
		for _, r := range h.Replicas() {
			if !r.voter.Doubtful {
				own[r.id], polled[r.id] = uint64(r.voter.Incarnations.Of(h.Self)), r.polled
			}
		}
	})
	if err != nil {
		return nil, nil, err
	}
	return own, polled, nil
}

// ConfirmIncarnations is for a leader. It returns the members, and every incarnation whose doubt had ended before the call.
func (r *Replica) ConfirmIncarnations(ctx context.Context) (*wire.Standing, error) {
	if _, err := r.Confirm(ctx); err != nil {
		return nil, err
	}
	return &wire.Standing{Known: r.members().Membership, Incarnations: []byte(r.incarnations())}, nil
}

// Seat is what a group knows of a node.
type Seat struct {
	Incarnation uint64
	// Member says that it is a voter or a learner. Witnessed says that it is one of several voters,
	// so no other copy of its folder can have ended a doubt unnoticed.
	Member, Witnessed bool
}

// SeatOf finds a node in what ConfirmIncarnations returned.
func SeatOf(node cluster.NodeID, confirmed *wire.Standing) Seat {
	m := members{confirmed.GetKnown()}
	return Seat{uint64(restart.Incarnations(confirmed.GetIncarnations()).Of(node)), m.Has(node), m.IsVoter(node) && len(m.GetVoters()) > 1}
}
