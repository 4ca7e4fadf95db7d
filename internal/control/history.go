package control

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	nodeKeyPrefix = recantpb.SystemPrefix + "cluster/node/"
	// actor is who history says made the changes that the cluster makes itself.
	actor = "_cluster"
)

// record puts each change to a node in history. It follows the layout and never holds it up, since the
// shard that takes the record may be waiting for that very change. Two changes that it cannot
// record in time appear as the later one.
func (c *Control) record(ctx context.Context, r *replica.Replica) {
	for ctx.Err() == nil {
		layout, newer := c.host.View.Watch()
		if err := c.recordUpTo(ctx, r, layout); err != nil {
			c.host.Log.Debug("could not record a change to a node yet", "error", err)
			wait.Sleep(ctx, time.Second)
			continue
		}
		select {
		case <-newer:
		case <-ctx.Done():
		}
	}
}

func (c *Control) recordUpTo(ctx context.Context, r *replica.Replica, layout *cluster.Layout) error {
	row, err := r.Store().Row(store.Control, recordedRow)
	if err != nil {
		return err
	}
	recorded, _ := strconv.ParseUint(string(row), 10, 64) // no row is zero
	changed := layout.Since(recorded).Nodes
	if len(changed) == 0 {
		return nil
	}
	for nodes := range slices.Chunk(changed, 100) {
		if err := c.recordNodes(ctx, nodes); err != nil {
			return err
		}
	}
	return r.Update(ctx, replica.Foreground, func(w *store.Writer) error {
		w.SetRow(store.Control, recordedRow, versionText(layout.Version))
		return nil
	})
}

func (c *Control) recordNodes(ctx context.Context, nodes []cluster.Node) error {
	var writes []*recantpb.Write
	for _, n := range nodes {
		n.State = cmp.Or(n.State, "active")
		value, err := json.Marshal(n)
		if err != nil {
			return err
		}
		writes = append(writes, &recantpb.Write{
			Op: recantpb.Op_OP_PUT, Key: nodeKeyPrefix + n.Name, Value: value, Overwrite: true,
			IdempotencyKey: fmt.Append(nil, n.Name, "@", n.Changed),
		})
	}
	for i, result := range c.records.Write(ctx, records.Author{Subject: actor}, writes) {
		if result.Error != nil {
			return result.Error
		}
		c.host.Log.Info("a node has changed", "name", nodes[i].Name, "state", cmp.Or(nodes[i].State, "active"), "dead", nodes[i].Dead)
	}
	return nil
}
