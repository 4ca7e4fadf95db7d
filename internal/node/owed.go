package node

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/api/service"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// An owed record goes to up to debtSharers other nodes. An operator's act waits for them for shareDebtsFor, or longer among slow nodes.
const debtSharers, shareDebtsFor = 6, 2 * time.Second

// openDebts has the service share its debts with peers, and load its own.
func (n *node) openDebts() error {
	wire.RegisterDebtsServer(n.host.Peers.Services(), debtKeeper{service: n.service})
	n.service.ShareDebts = n.shareDebts
	return n.service.LoadDebts()
}

func (n *node) shareDebts(ctx context.Context, text []byte) {
	peers, asked := n.host.Peers, 0
	ctx, cancel := context.WithTimeout(ctx, peers.Stretch(shareDebtsFor, 2))
	defer cancel()
	var calls sync.WaitGroup
	for _, other := range n.host.Layout().Members() {
		if other.ID == n.host.Self || peers.Unreachable(other.ID) || asked == debtSharers {
			continue
		}
		asked++
		calls.Go(func() { n.shareDebtsWith(ctx, other.ID, text) })
	}
	calls.Wait()
}

func (n *node) shareDebtsWith(ctx context.Context, id cluster.NodeID, text []byte) {
	err := n.host.Peers.Call(ctx, id, func(ctx context.Context, conn *grpc.ClientConn) error {
		_, err := wire.NewDebtsClient(conn).Share(ctx, &wire.OwedRecords{Text: text})
		return err
	})
	if err != nil {
		n.Log.Info("a peer took no copy of a record that is owed", "peer", id, "error", err)
	}
}

type debtKeeper struct {
	wire.UnimplementedDebtsServer
	service *service.Service
}

// Share implements wire.DebtsServer.
func (k debtKeeper) Share(_ context.Context, owed *wire.OwedRecords) (*wire.OwedKept, error) {
	return &wire.OwedKept{}, k.service.TakeDebts(owed.Text)
}
