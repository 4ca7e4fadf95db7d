package control

import (
	"context"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// Finalize makes a format active, which all the members in a version of the layout were just seen to support.
func (c *Control) Finalize(ctx context.Context, next cluster.Format, layoutVersion uint64) error {
	layout := c.host.Layout()
	if len(layout.Since(layoutVersion).Nodes) > 0 {
		return errMembersChanged
	}
	_, err := c.ask(ctx, &wire.Amendment{Change: &wire.Amendment_Finalize{
		Finalize: &wire.Finalization{Format: uint32(next), Nodes: uint32(len(layout.Nodes))},
	}})
	return err
}

var errMembersChanged = recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "the members changed meanwhile; try again")

func finalize(draft *cluster.Layout, f *wire.Finalization) error {
	if next := cluster.Format(f.Format); next > draft.ActiveFormat() {
		if len(draft.Nodes) != int(f.Nodes) {
			return errMembersChanged
		}
		for _, gap := range draft.Gaps {
			if !draft.Has(format.GapTails) && next.Has(format.GapTails) {
				draft.UntailedEpochs = max(draft.UntailedEpochs, gap.Epoch)
			}
		}
		draft.Format = next
	}
	return nil
}

// upgraded returns what follows a layout in a format that is no longer written. Every node that runs has left that format.
func upgraded(before, next *cluster.Layout) *cluster.Layout {
	next = new(*next)
	next.Version, next.Format = before.Version+1, next.ActiveFormat()
	next.ReserveInheritedEpochs()
	return next
}

// recordUpgrade puts an upgrade from such a format in the layout, even if nothing else changes.
func (c *Control) recordUpgrade(ctx context.Context, r *replica.Replica) {
	same := func(_ *store.Writer, l *cluster.Layout) (*cluster.Layout, error) { return l, nil }
	for {
		if stored, err := c.layoutIn(r.Store().Row); err == nil && stored.Format >= format.Previous {
			return
		}
		if c.update(ctx, r, same) == nil || !wait.Sleep(ctx, time.Second) {
			return
		}
	}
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
