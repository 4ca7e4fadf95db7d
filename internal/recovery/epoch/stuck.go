package epoch

import (
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/recantpb"
)

// NeedsOperator is in the reason why a node is not ready, if waiting will not help.
const NeedsOperator = "This needs an operator"

// Advise adds to the reason why the node is not ready what an operator must do about it, if anything.
func (k *Keeper) Advise(unready error) error {
	if unready == nil {
		return nil
	}
	blocked := func(r *replica.Replica) bool { return r.ID() != cluster.ControlGroup && r.NeedsVouch() }
	var advice string
	switch s := k.shown.Load(); {
	case s.frozen():
		advice = "if a recovery was interrupted, finish it with: recant cluster recover"
	case s.fence != nil && k.Settled.keeps(s.fence):
		advice = "the runbook has the choices for a fenced node"
	case slices.ContainsFunc(k.Host.Replicas(), blocked):
		advice = "bring back the missing nodes or disks, or else run: recant cluster recover"
	default:
		return unready
	}
	return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "%s. %s: %s", recantpb.AsError(unready, recantpb.Code_CODE_UNAVAILABLE).Message, NeedsOperator, advice)
}
