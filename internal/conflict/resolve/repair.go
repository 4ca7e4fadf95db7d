package resolve

import (
	"cmp"
	"context"

	"github.com/harbor-mutual/recant/internal/base/apijson"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/system/repair"
	"github.com/harbor-mutual/recant/recantpb"
)

// Repair is the repair.Step that cancels the jobs which may have lost resolves or a cancel. Their counts are then the groups' own.
func Repair(ctx context.Context, shards *repair.Shards) error {
	return shards.Records(ctx, resolutionPrefix, func(page []*recantpb.Record) (err error) {
		jobs := make([]*resolution, len(page))
		var names []string
		for i, stored := range page {
			if jobs[i], err = parseResolution(stored.Value, hlc.Timestamp(stored.Version)); err != nil {
				return err
			}
			names = append(names, table.SettledRow(jobs[i].ID), table.FenceRow(jobs[i].ID))
		}
		groups, err := shards.Named(ctx, store.Rollbacks, names)
		for _, j := range jobs {
			if err == nil && (j.atWork() || j.state == record.Complete) {
				err = j.cancelIfSetBack(ctx, shards, groups)
			}
		}
		return err
	})
}

func (j *resolution) cancelIfSetBack(ctx context.Context, shards *repair.Shards, groups map[cluster.GroupID]repair.Rows) error {
	for g, rows := range groups {
		settled := &pb.Settled{}
		fence, err := table.ReadVersion(rows, table.FenceRow(j.ID))
		if err := cmp.Or(err, strict.Unmarshal(rows[table.SettledRow(j.ID)], settled)); err != nil {
			return err
		}
		if fence > j.version || !settled.GetDone() && (j.state == record.Complete || shards.HasGap(g)) {
			j.State, j.Totals = apijson.Name(record.Cancelled), settledTotals{}
			_, err := shards.Put(ctx, j.key(), j.version, j.resolutionDocument, "a recovery may have lost some of its work or its orders")
			return err
		}
	}
	return nil
}
