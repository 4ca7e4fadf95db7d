package workload

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc"

	pb "github.com/harbor-mutual/recant/recantpb"
)

// reviewGaps does what the manual asks after a recovery: it reads the list of what was built on lost writes, and that of torn transactions.
func (c *caller) reviewGaps(ctx context.Context) error {
	recovery := c.h.Recovery
	page, _, err := insist(ctx, c, "audit", api.Audit, &pb.AuditRequest{Prefix: c.h.Prefix, Limit: 1})
	if err != nil {
		return err
	} else if recovery.Gaps = page.Gaps; len(page.Gaps) == 0 {
		return errors.New("the recovery has left no gap")
	}
	id := fmt.Sprint("rb-recovery-", page.Gaps[0].Epoch)
	for {
		status, _, err := insist(ctx, c, "rollback status", api.GetRollback, &pb.GetRollbackRequest{Id: id})
		if status.GetState() == pb.RollbackState_ROLLBACK_STATE_COMPLETE {
			break
		} else if !c.rest(ctx, pollPause) {
			return errors.Join(fmt.Errorf("%s has not finished: %v", id, status), err)
		}
	}
	if recovery.Review, err = c.listConflicts(ctx, id, ledgerPageRows); err != nil {
		return err
	}
	verify := func(_ api, ctx context.Context, req *pb.CreateCheckpointRequest, _ ...grpc.CallOption) (*pb.Verification, error) {
		evidence := c.doors.Load().byClient.client.Evidence()
		signed, err := evidence.CreateCheckpoint(ctx, req)
		if err != nil {
			return nil, err
		}
		return evidence.Verify(ctx, &pb.VerifyRequest{Checkpoint: signed.Document})
	}
	verified, _, err := insist(ctx, c, "verify", verify, &pb.CreateCheckpointRequest{})
	recovery.Torn = verified.GetTorn()
	return err
}
