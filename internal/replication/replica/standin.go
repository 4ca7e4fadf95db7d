package replica

import "github.com/harbor-mutual/recant/internal/base/cluster"

// These go with their callers, once the restart rules have moved.
type seat struct {
	group cluster.GroupID
	node  cluster.NodeID
}

func (r *Replica) isEmptyStandIn() bool                               { return false }
func (r *Replica) leftBehind(*cluster.Layout) bool                    { return false }
func (h *Host) noteAsker(seat, bool)                                  {}
func (r *Replica) owesStandInASeat(*leadership, *cluster.Layout) bool { return false }
