package suspension

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/system/repair"
	"github.com/harbor-mutual/recant/recantpb"
)

// everybody is the actor whose suspension is the order to be read-only.
const everybody = ""

const keptReason = "the record of this order was lost, and a recovery found it obeyed in other shards"

// order is one version of a suspension, as its record has it or as a group obeys it.
type order struct {
	version hlc.Timestamp
	on      bool
}

func rowOf(on bool) []byte {
	if on {
		return []byte{1}
	}
	return []byte{0}
}

// Repair is the repair.Step that gives each suspension's record, and each group, the newest order that any of them has.
func (s *Suspensions) Repair(ctx context.Context, shards *repair.Shards) error {
	recorded, err := s.recordedOrders(ctx, shards)
	if err != nil {
		return err
	}
	obeyed, err := obeyedOrders(ctx, shards)
	if err != nil {
		return err
	}
	newest := maps.Clone(recorded)
	for _, orders := range obeyed {
		for actor, o := range orders {
			if o.version > newest[actor].version {
				newest[actor] = o
			}
		}
	}
	var edits repair.Edits
	for _, actor := range slices.Sorted(maps.Keys(newest)) {
		o := newest[actor]
		if o.on != recorded[actor].on || shards.PassesOver(s.keyOfOrder(actor)) {
			if o.version, err = s.recordAgain(ctx, shards, actor, recorded[actor].version, o); err != nil {
				return err
			}
		}
		for g, orders := range obeyed {
			if orders[actor].version < o.version {
				edits.Add(g, store.Rollbacks, table.SuspensionRow(actor), table.VersionValue(o.version))
				edits.Add(g, store.Suspensions, actor, rowOf(o.on))
			}
		}
	}
	return shards.Set(ctx, edits)
}

func (s *Suspensions) keyOfOrder(actor string) string {
	if actor == everybody {
		return s.readOnlyKey()
	}
	return suspensionPrefix + actor
}

func (s *Suspensions) recordAgain(ctx context.Context, shards *repair.Shards, actor string, replaces hlc.Timestamp, o order) (hlc.Timestamp, error) {
	var doc any = suspension{actor, o.on, keptReason}
	if actor == everybody {
		doc = readOnly{o.on}
	}
	if key := s.keyOfOrder(actor); shards.PassesOver(key) {
		version, err := shards.Supersede(ctx, key, o.version, doc, keptReason)
		return max(version, o.version), err
	}
	return shards.Put(ctx, s.keyOfOrder(actor), replaces, doc, keptReason)
}

func (s *Suspensions) recordedOrders(ctx context.Context, shards *repair.Shards) (map[string]order, error) {
	orders := map[string]order{}
	err := shards.Records(ctx, s.readOnlyKey(), func(page []*recantpb.Record) error {
		state, err := parseReadOnly(page[0].Value, page[0].Version)
		orders[everybody] = order{hlc.Timestamp(state.Version), state.ReadOnly}
		return err
	})
	if err != nil {
		return nil, err
	}
	return orders, shards.Records(ctx, suspensionPrefix, func(page []*recantpb.Record) error {
		for _, stored := range page {
			recorded, err := parseSuspension(stored)
			if err != nil {
				return err
			}
			orders[recorded.Actor] = order{hlc.Timestamp(recorded.Version), recorded.Suspended}
		}
		return nil
	})
}

func obeyedOrders(ctx context.Context, shards *repair.Shards) (map[cluster.GroupID]map[string]order, error) {
	prefix, actors := table.SuspensionRow(""), map[string]bool{}
	versions, err := shards.Under(ctx, store.Rollbacks, prefix)
	if err != nil {
		return nil, err
	}
	for _, rows := range versions {
		for name := range rows {
			actors[strings.TrimPrefix(name, prefix)] = true
		}
	}
	states, err := shards.Named(ctx, store.Suspensions, slices.Sorted(maps.Keys(actors)))
	if err != nil {
		return nil, err
	}
	obeyed := map[cluster.GroupID]map[string]order{}
	for g, rows := range versions {
		obeyed[g] = map[string]order{}
		for actor := range actors {
			version, err := table.ReadVersion(rows, prefix+actor)
			if err != nil {
				return nil, err
			}
			obeyed[g][actor] = order{version, slices.Equal(states[g][actor], rowOf(true))}
		}
	}
	return obeyed, nil
}
