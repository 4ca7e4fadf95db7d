package txn

import (
	"context"
	"slices"
	"sync"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/txn/txnpb"
)

// attempts are those that this node is making. A lock outlives its attempt if the step that frees it is lost, or overtakes
// the one that takes it, or if the node restarts. Its leader asks, so as not to wait out the attempt's patience for nothing.
type attempts struct {
	txnpb.UnimplementedCoordinatorsServer
	underWay sync.Map
}

func (a *attempts) begin(id uint64) (end func()) {
	a.underWay.Store(id, true)
	return func() { a.underWay.Delete(id) }
}

// Ended implements txnpb.CoordinatorsServer.
func (a *attempts) Ended(_ context.Context, asked *txnpb.AttemptIDs) (*txnpb.AttemptIDs, error) {
	asked.Ids = slices.DeleteFunc(asked.Ids, func(id uint64) bool {
		_, ok := a.underWay.Load(id)
		return ok
	})
	return asked, nil
}

// endedOn returns those of some attempts that their coordinator is not making. One of an earlier release gives an error.
func (h *Hub) endedOn(ctx context.Context, node cluster.NodeID, ids []uint64) (_ []uint64, err error) {
	reply := &txnpb.AttemptIDs{Ids: ids}
	if node == h.host.Self {
		reply, err = h.attempts.Ended(ctx, reply)
	} else {
		err = h.host.Peers.Call(ctx, node, func(ctx context.Context, conn *grpc.ClientConn) (err error) {
			reply, err = txnpb.NewCoordinatorsClient(conn).Ended(ctx, reply)
			return err
		})
	}
	return reply.GetIds(), err
}
