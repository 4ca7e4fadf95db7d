package control

import (
	"cmp"
	"context"
	"encoding/json"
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
	settingsKey   = recantpb.SystemPrefix + "cluster/settings"
	// recordPatience is how long a change of settings waits for its record.
	recordPatience = 2 * time.Second
)

// record puts each change to a node or to the settings in history. It follows the layout and never holds it up, since the
// shard that takes the record may be waiting for that very change. Two changes that it cannot
// record in time appear as the later one.
func (c *Control) record(ctx context.Context, r *replica.Replica) {
	for ctx.Err() == nil {
		layout, newer := c.host.View.Watch()
		if err := c.recordUpTo(ctx, r, layout); err != nil {
			c.host.Log.Debug("could not record a change to the cluster yet", "error", err)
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
	var states []state
	for _, n := range layout.Since(recorded).Nodes {
		states = append(states, nodeState(layout, n))
	}
	if layout.Configured > recorded {
		states = append(states, settingsState(layout))
	}
	if row == nil {
		inherited, err := c.inherited(ctx, layout)
		if err != nil {
			return err
		}
		for _, s := range inherited {
			if !slices.ContainsFunc(states, func(other state) bool { return other.key == s.key }) {
				states = append(states, s)
			}
		}
	}
	if len(states) == 0 {
		return nil
	}
	for some := range slices.Chunk(states, 100) {
		if err := c.recordStates(ctx, some); err != nil {
			return err
		}
	}
	return r.Update(ctx, replica.Foreground, func(w *store.Writer) error {
		w.SetRow(store.Control, recordedRow, versionText(layout.Version))
		return nil
	})
}

// inherited returns what the records that a restore has brought along should say here. A node that this cluster lacks is removed.
func (c *Control) inherited(ctx context.Context, layout *cluster.Layout) (states []state, _ error) {
	for _, prefix := range []string{nodeKeyPrefix, settingsKey} {
		for cursor, more := "", true; more; more = cursor != "" {
			page, err := c.records.Scan(ctx, records.Author{Subject: cluster.Actor}, &recantpb.ScanRequest{Prefix: prefix, Limit: recantpb.DefaultPageRows, Cursor: cursor})
			if err != nil {
				return nil, err
			}
			for _, record := range page.Records {
				var was nodeRecord
				if json.Unmarshal(record.Value, &was) != nil || was.Cluster == layout.ID {
					continue
				}
				switch i := slices.IndexFunc(layout.Nodes, func(n cluster.Node) bool { return n.Name == was.Name }); {
				case prefix == settingsKey:
					states = append(states, settingsState(layout))
				case i >= 0:
					states = append(states, nodeState(layout, layout.Nodes[i]))
				case was.State != cluster.Removed:
					was.State, was.Changed = cluster.Removed, 0
					states = append(states, nodeState(layout, was.Node))
				}
			}
			cursor = page.Cursor
		}
	}
	return states, nil
}

// age is the part of a record that says which layout made the change. A restored cluster numbers its layouts anew.
type age struct {
	Cluster string `json:"cluster"`
	Changed uint64 `json:"changed"`
}

// state is what one record should say. Its value has the fields of its age.
type state struct {
	age
	key   string
	value any
}

type nodeRecord struct {
	cluster.Node
	Cluster string `json:"cluster"`
}

func nodeState(layout *cluster.Layout, n cluster.Node) state {
	n.State = cmp.Or(n.State, "active")
	return state{age{layout.ID, n.Changed}, nodeKeyPrefix + n.Name, nodeRecord{n, layout.ID}}
}

func settingsState(layout *cluster.Layout) state {
	a, s := age{layout.ID, layout.Configured}, layout.Settings()
	return state{a, settingsKey, struct {
		ReplaceAfterS uint64 `json:"replace_after_s"`
		Archive       string `json:"archive,omitzero"`
		KeepLocalS    uint64 `json:"keep_local_s,omitzero"`
		LeastGroups   uint32 `json:"least_groups,omitzero"`
		age
	}{s.ReplaceAfterS, s.Archive, s.KeepLocalS, s.LeastGroups, a}}
}

// recordStates replaces only older records, and only if they are still there. So no write that is late, or
// that comes from a deposed leader, can undo a newer one.
func (c *Control) recordStates(ctx context.Context, states []state) error {
	req := &recantpb.GetRequest{}
	for _, s := range states {
		req.Keys = append(req.Keys, s.key)
	}
	found, err := c.records.Get(ctx, req)
	if err != nil {
		return err
	}
	var writes []*recantpb.Write
	for i, s := range states {
		var was age
		record := found.Records[i]
		if record.Error != nil && record.Error.Code != recantpb.Code_CODE_NOT_FOUND {
			return record.Error
		}
		if json.Unmarshal(record.Value, &was) == nil && was.Cluster == s.Cluster && was.Changed >= s.Changed {
			continue
		}
		value, err := json.Marshal(s.value)
		if err != nil {
			return err
		}
		writes = append(writes, &recantpb.Write{Op: recantpb.Op_OP_PUT, Key: s.key, Value: value, IfVersion: record.Version})
	}
	for i, result := range c.records.Write(ctx, records.Author{Subject: cluster.Actor}, writes) {
		if result.Error != nil {
			return result.Error
		}
		c.host.Log.Info("the cluster has changed", "key", writes[i].Key, "value", string(writes[i].Value))
	}
	return nil
}
