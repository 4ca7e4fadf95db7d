package client_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

// GetRollback is of a complete rollback whose trace is behind. That of "stuck" never moves, and any other reaches
// the present, and a conflict, at the hundredth call.
func (n *fakeNode) GetRollback(_ context.Context, req *recantpb.GetRollbackRequest) (*recantpb.Rollback, error) {
	status := &recantpb.Rollback{State: recantpb.RollbackState_ROLLBACK_STATE_COMPLETE, Behind: true}
	if req.Id != "stuck" {
		time.Sleep(time.Second)
		n.cluster.with(func() { n.cluster.version++; status.TracedTo = n.cluster.version })
	}
	if status.TracedTo >= 100 {
		status.Behind, status.Counts = false, &recantpb.RollbackCounts{Open: 1}
	}
	return status, nil
}

func TestWaitRollbackGivesNoOldCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := dial(t, startFake(t).config())
		if status, err := c.WaitRollback(t.Context(), "moving", nil); err != nil || status.Counts.GetOpen() != 1 {
			t.Errorf("with a slow trace: %v, %v", status, err)
		}
		if status, err := c.WaitRollback(t.Context(), "stuck", nil); recantpb.CodeOf(err) != client.CodeUnavailable {
			t.Errorf("with a trace that is stuck: %v, %v", status, err)
		}
	})
}
