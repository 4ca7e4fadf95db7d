package route

import (
	"context"
	"errors"

	"google.golang.org/grpc"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/replication/wire"
)

// tell gives a call or a reply what its receiver must know before it acts on it.
func (rt *Router) tell(b *wire.Bundle) {
	b.Clock, b.Format = uint64(rt.Clock().Latest()), uint32(rt.Layout().ActiveFormat())
	if rt.Layout().IsStandby(rt.host.Self) { // it causes no change, and its time is its own
		b.Clock = 0
	}
}

func (rt *Router) hear(b *wire.Bundle) {
	rt.Clock().Observe(hlc.Timestamp(b.Clock))
	rt.host.View.Shown(cluster.Format(b.Format))
}

// reachLayout takes a version that another node has, unless their layouts have parted.
func (rt *Router) reachLayout(ctx context.Context, conn *grpc.ClientConn, version uint64) error {
	if version <= rt.Layout().Version {
		return nil
	}
	if err := rt.FetchLayout(ctx, conn); !errors.Is(err, cluster.ErrParted) {
		return err
	}
	return nil
}

// FetchLayout takes another node's layout, if that is newer.
func (rt *Router) FetchLayout(ctx context.Context, conn *grpc.ClientConn) error {
	reply, err := wire.NewLayoutsClient(conn).Since(ctx, &wire.LayoutVersion{Version: rt.Layout().Version})
	if err != nil {
		return err
	}
	return rt.AdoptLayout(reply)
}

// AdoptLayout takes committed changes to the layout.
func (rt *Router) AdoptLayout(reply *wire.LayoutChanges) error {
	var changes cluster.Changes
	if err := strict.JSON(reply.Json, &changes); err != nil {
		return err
	}
	layout, err := rt.Layout().With(&changes)
	if err == nil {
		rt.host.View.Offer(layout)
	}
	return err
}
