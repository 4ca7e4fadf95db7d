package control

import (
	"context"
	"errors"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/control/partition"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/system/repair"
	"github.com/harbor-mutual/recant/recantpb"
)

// declarePatience is how long a caller waits for a declaration, which goes on without it.
const declarePatience = 15 * time.Second

// Partitions returns those of the newest layout.
func (c *Control) Partitions(ctx context.Context) (recantpb.Partitions, error) {
	layout, err := c.ask(ctx, &wire.Amendment{})
	return layout.Partitions, changedNothing(err)
}

// Mover returns the one that declarations use.
func (c *Control) Mover() *records.Mover { return c.partitions.Outcomes }

// DeclarePartition returns once a prefix is partitioned. Neither that nor a refusal can be undone, so it needs no idempotency key.
func (c *Control) DeclarePartition(ctx context.Context, prefix string) (recantpb.Partitions, error) {
	ctx, cancel := context.WithTimeout(ctx, declarePatience)
	defer cancel()
	for asked := false; ; asked = true {
		if known := c.host.Layout().Partitions; known.Cover(prefix) {
			return known, nil
		}
		err := c.partitions.CheckEmpty(ctx, prefix)
		if err == nil {
			err = c.declareOnce(ctx, prefix)
		}
		switch code := recantpb.CodeOf(err); {
		case err == nil:
		case errors.Is(err, store.ErrReadOnly):
			return nil, err
		case code == recantpb.Code_CODE_UNSPECIFIED || code == recantpb.Code_CODE_UNAVAILABLE && asked:
			return nil, recantpb.Errorf(recantpb.Code_CODE_OUTCOME_UNKNOWN, "not every shard has answered (%v); the declaration goes on, and it is safe to send again", err)
		default:
			return nil, err
		}
	}
}

// declareOnce waits for the end of the declaration that is under way, which is this one unless another came first.
func (c *Control) declareOnce(ctx context.Context, prefix string) error {
	begun, err := c.ask(ctx, &wire.Amendment{Change: &wire.Amendment_Partition{Partition: prefix}})
	for err == nil {
		layout, newer := c.host.View.Watch()
		if layout.Declaring != begun.Declaring || layout.Declaring.At == 0 {
			break
		}
		select {
		case <-newer:
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

// declare begins a declaration. One with no prefix follows a recovery, and supersedes whatever the groups have claimed.
func declare(draft *cluster.Layout, prefix string, now hlc.Timestamp) error {
	switch {
	case prefix == "":
		prefix = draft.Declaring.Prefix
	case draft.Declaring.At != 0 || draft.Partitions.Cover(prefix):
		return nil
	case len(draft.Partitions) >= recantpb.MaxPartitions:
		return recantpb.Errorf(recantpb.Code_CODE_TOO_LARGE, "%d prefixes are partitioned, which is the limit", len(draft.Partitions))
	}
	draft.Declaring = cluster.Declaration{At: now, Prefix: prefix}
	return nil
}

// driveDeclarations sees each to its end, while r leads the control group.
func (c *Control) driveDeclarations(ctx context.Context, r *replica.Replica) {
	for ctx.Err() == nil {
		layout, newer := c.host.View.Watch()
		if layout.Declaring.At != 0 {
			if err := c.finishDeclaration(ctx, r, layout); err != nil {
				c.host.Log.Debug("could not partition a prefix yet", "prefix", layout.Declaring.Prefix, "error", err)
				wait.Sleep(ctx, time.Second/4)
				continue
			}
		}
		select {
		case <-newer:
		case <-ctx.Done():
		}
	}
}

func (c *Control) finishDeclaration(ctx context.Context, r *replica.Replica, begun *cluster.Layout) error {
	agreed, err := c.partitions.Agree(ctx, begun.Declaring, begun.Partitions)
	if err != nil {
		return err
	}
	return c.update(ctx, r, func(_ *store.Writer, l *cluster.Layout) (*cluster.Layout, error) {
		return l.Amend(func(draft *cluster.Layout) error {
			if draft.Declaring == begun.Declaring {
				draft.EndDeclaration(agreed, c.host.Clock.Now())
			}
			return nil
		})
	})
}

// RepairPartitions is the repair.Step after which the groups and the layout come to have the same partitions.
func (c *Control) RepairPartitions(ctx context.Context, shards *repair.Shards) error {
	layoutLacks, err := partition.Repair(ctx, shards)
	if layoutLacks && err == nil {
		_, err = c.ask(ctx, &wire.Amendment{Change: &wire.Amendment_Partition{}})
	}
	return err
}
