package client

import (
	"context"

	"github.com/harbor-mutual/recant/recantpb"
)

// PlanRecovery says how the cluster would go on from the nodes that answer, less any that are named. It changes nothing.
func (c *Client) PlanRecovery(ctx context.Context, leaveOut ...string) (*recantpb.RecoveryPlan, error) {
	return c.service.PlanRecovery(ctx, &recantpb.PlanRecoveryRequest{LeaveOut: leaveOut})
}

// Recover applies a plan, and returns once every shard serves. It is safe to repeat.
// If the reply has a token, this client's own is void.
func (c *Client) Recover(ctx context.Context, req *recantpb.RecoverRequest) (*recantpb.RecoverResponse, error) {
	return c.service.Recover(ctx, req)
}
