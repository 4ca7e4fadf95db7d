package node

import (
	"context"
	"slices"

	"github.com/harbor-mutual/recant/recantpb"
)

const readOnlyAdvice = "The cluster is read-only since its final backup, and refuses every change. " +
	"Use the cluster that was restored from that, or call the move off with: recant backup reopen"

// Status also says why a cluster that is whole takes no change.
func (o restoredOverseer) Status(ctx context.Context) (*recantpb.StatusResponse, error) {
	status, err := o.overseer.Status(ctx)
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	if err == nil && status.ShardsAvailable > 0 && o.isReadOnly(ctx) {
		status.Advice = slices.Insert(status.Advice, 0, readOnlyAdvice)
	}
	return status, err
}
