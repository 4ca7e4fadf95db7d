package control

import (
	"context"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// ActiveFormat returns that of the newest layout.
func (c *Control) ActiveFormat(ctx context.Context) (cluster.Format, error) {
	layout, err := c.ask(ctx, &wire.Amendment{})
	return layout.ActiveFormat(), changedNothing(err)
}

// Finalize makes a format active, which all the members in a version of the layout were just seen to support.
func (c *Control) Finalize(ctx context.Context, format cluster.Format, layoutVersion uint64) error {
	layout := c.host.Layout()
	if len(layout.Since(layoutVersion).Nodes) > 0 {
		return errMembersChanged
	}
	_, err := c.ask(ctx, &wire.Amendment{Change: &wire.Amendment_Finalize{
		Finalize: &wire.Finalization{Format: uint32(format), Nodes: uint32(len(layout.Nodes))},
	}})
	return err
}

var errMembersChanged = recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "the members changed meanwhile; try again")

func finalize(draft *cluster.Layout, f *wire.Finalization) error {
	if format := cluster.Format(f.Format); format > draft.ActiveFormat() {
		if len(draft.Nodes) != int(f.Nodes) {
			return errMembersChanged
		}
		draft.Format = format
		draft.ReserveInheritedEpochs()
	}
	return nil
}

// raiseFormat gives a group that this node leads an entry in the active format, even if nobody writes to it.
// Its replicas change format as they apply the first such entry, and so after all that came before.
func (c *Control) raiseFormat(ctx context.Context, r *replica.Replica) {
	for ctx.Err() == nil {
		layout, newer := c.host.View.Watch()
		if r.Store().Format() < layout.ActiveFormat() && r.Update(ctx, replica.Foreground, func(*store.Writer) error { return nil }) != nil {
			wait.Sleep(ctx, time.Second)
			continue
		}
		select {
		case <-newer:
		case <-ctx.Done():
		}
	}
}
