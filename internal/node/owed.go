package node

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/api/service"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/recantpb"
)

// An owed record goes to up to debtSharers other nodes. An operator's act waits for them for shareDebtsFor, or longer among slow nodes.
const debtSharers, shareDebtsFor = 6, 2 * time.Second

const offerAgainAfter = time.Second

// openDebts has the service share its debts with peers, and load its own.
func (n *node) openDebts() error {
	wire.RegisterDebtsServer(n.host.Peers.Services(), debtKeeper{service: n.service})
	n.service.ShareDebts = n.shareDebts
	return n.service.LoadDebts()
}

// shareDebts tries a second time, as a link that has just failed may work again by the time of the act.
func (n *node) shareDebts(ctx context.Context, text []byte, among []cluster.NodeID) error {
	needsPeer := slices.ContainsFunc(among, func(id cluster.NodeID) bool { return id != n.host.Self })
	if n.offerDebts(ctx, text) || !needsPeer || wait.Sleep(ctx, offerAgainAfter) && n.offerDebts(ctx, text) {
		return nil
	}
	return recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "neither history nor any other node can take its record; try again, or ask another node")
}

// offerDebts reports whether any peer took them.
func (n *node) offerDebts(ctx context.Context, text []byte) bool {
	peers, asked := n.host.Peers, 0
	ctx, cancel := context.WithTimeout(ctx, peers.Stretch(shareDebtsFor, 2))
	defer cancel()
	var calls sync.WaitGroup
	var taken atomic.Bool
	for _, other := range n.host.Layout().Serving() {
		if other.ID == n.host.Self || peers.Unreachable(other.ID) || asked == debtSharers {
			continue
		}
		asked++
		calls.Go(func() {
			if err := n.shareDebtsWith(ctx, other.ID, text); err != nil {
				n.Log.Info("a peer took no copy of a record that is owed", "peer", other.ID, "error", err)
			} else {
				taken.Store(true)
			}
		})
	}
	calls.Wait()
	return taken.Load()
}

func (n *node) shareDebtsWith(ctx context.Context, id cluster.NodeID, text []byte) error {
	return n.host.Peers.Call(ctx, id, func(ctx context.Context, conn *grpc.ClientConn) error {
		_, err := wire.NewDebtsClient(conn).Share(ctx, &wire.OwedRecords{Text: text})
		return err
	})
}

type debtKeeper struct {
	wire.UnimplementedDebtsServer
	service *service.Service
}

// Share implements wire.DebtsServer.
func (k debtKeeper) Share(_ context.Context, owed *wire.OwedRecords) (*wire.OwedKept, error) {
	return &wire.OwedKept{}, k.service.TakeDebts(owed.Text)
}
