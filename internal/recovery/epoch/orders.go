package epoch

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/recovery/salvage"
	"github.com/harbor-mutual/recant/recantpb"
)

// Lacking is the changes that only a fenced disk has, for whoever finds operators' orders among them.
type Lacking struct {
	ClusterID string
	Changes   salvage.Changes
	// LeftOut is the stamp of the recovery that left the disk out. It is zero if there was none, or if an operator
	// has chosen to give the disk's epoch up.
	LeftOut hlc.Timestamp
	// Offer calls the Replay of a node that serves.
	Offer func(orders json.RawMessage) (left []string, _ error)

	found  []surplus
	shards uint32
}

// Replay gives again what it can of a fenced node's orders, and returns the keys of those that are left for an operator.
type Replay func(ctx context.Context, orders json.RawMessage, fromMember bool) (left []string, _ error)

func (d *Due) lackingIn(ctx context.Context, found []surplus) Lacking {
	offer := func(orders json.RawMessage) ([]string, error) {
		r, err := d.askHelper(ctx, request{Op: opOrders, Orders: orders})
		return r.Left, err
	}
	return Lacking{ClusterID: d.into.Layout.ID, Changes: changesIn(found), LeftOut: d.leftOut(), Offer: offer, found: found, shards: d.into.Layout.Shards}
}

func (d *Due) leftOut() hlc.Timestamp {
	var from uint64
	shared := d.dataEpoch.SharedWith(epochOf(d.into.Layout))
	for _, r := range d.into.Layout.Recoveries {
		if from == shared.Number() && (shared == d.dataEpoch || r.Cut != 0) {
			return r.At
		}
		from = r.Epoch
	}
	return 0
}

// MayBeAcknowledged is false if a recovery has proved that one of the changes was not.
func (l Lacking) MayBeAcknowledged(c *recantpb.Change) bool { return l.holder(c).mayBeAcknowledged }

// Replaced returns the value that one of the changes replaced.
func (l Lacking) Replaced(c *recantpb.Change) ([]byte, error) {
	before, err := l.holder(c).group.Record(c.Key, hlc.Timestamp(c.Version)-1)
	return before.Value, err
}

func (l Lacking) holder(c *recantpb.Change) surplus {
	return l.found[slices.IndexFunc(l.found, func(s surplus) bool {
		_, has := slices.BinarySearch(s.versions, hlc.Timestamp(c.Version))
		return has && s.shards.Has(recantpb.ShardOf(c.Key, l.shards))
	})]
}
