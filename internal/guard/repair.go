package guard

import (
	"bytes"
	"context"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/gate"
	"github.com/harbor-mutual/recant/internal/guard/guardpb"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/system/repair"
	"github.com/harbor-mutual/recant/recantpb"
)

const keptReason = "the record of these guards was lost, and a recovery found them obeyed in other shards"

// Repair is the repair.Step that gives the record, and each group, the newest list that any of them has.
func Repair(ctx context.Context, shards *repair.Shards) error {
	recorded := &guardpb.Order{}
	err := shards.Records(ctx, listKey, func(page []*recantpb.Record) error {
		recorded = &guardpb.Order{Version: page[0].Version, List: page[0].Value}
		return nil
	})
	if err != nil {
		return err
	}
	groups, err := shards.Named(ctx, store.Suspensions, []string{store.GuardsRow, store.GuardsVersionRow})
	newest := &guardpb.Order{Version: recorded.Version, List: recorded.List}
	for _, rows := range groups {
		if version, _ := gate.GuardsVersion(rows); uint64(version) > newest.Version { // these rows cannot fail
			newest.Version, newest.List = uint64(version), rows[store.GuardsRow]
		}
	}
	if err != nil || newest.Version == 0 {
		return err
	}
	var rewritten hlc.Timestamp
	if shards.PassesOver(listKey) {
		rewritten, err = shards.Supersede(ctx, listKey, hlc.Timestamp(newest.Version), jsontext.Value(newest.List), keptReason)
	} else if !bytes.Equal(newest.List, recorded.List) {
		rewritten, err = shards.Put(ctx, listKey, hlc.Timestamp(recorded.Version), jsontext.Value(newest.List), keptReason)
	}
	if err != nil {
		return err
	}
	newest.Version = max(newest.Version, uint64(rewritten))
	var edits repair.Edits
	for g, rows := range groups {
		if version, _ := gate.GuardsVersion(rows); uint64(version) < newest.Version {
			gate.SetGuards(newest, func(t store.Table, name string, value []byte) { edits.Add(g, t, name, value) })
		}
	}
	return shards.Set(ctx, edits)
}
