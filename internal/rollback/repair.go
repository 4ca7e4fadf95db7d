package rollback

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/rollback/decide"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/rollback/target"
	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/system/repair"
	"github.com/harbor-mutual/recant/recantpb"
)

// idPrefix begins every rollback's ID.
const idPrefix = table.IDPrefix

// Repair is the repair.Step after which no rollback's record claims more or less than the groups have done.
func Repair(ctx context.Context, shards *repair.Shards) error {
	known := map[string]bool{}
	err := shards.Records(ctx, record.Prefix, func(page []*recantpb.Record) (err error) {
		recs := make([]*record.Record, len(page))
		for i, stored := range page {
			if recs[i], err = record.Of(stored.Key, stored); err != nil {
				return err
			}
			known[recs[i].ID] = true
		}
		return repairRecords(ctx, shards, recs)
	})
	if err != nil {
		return err
	}
	ids, err := shards.Folders(ctx, store.Rollbacks, idPrefix)
	for _, id := range ids {
		if err == nil && !known[id] && !shards.PassesOver(record.Prefix+id) {
			err = replaceLost(ctx, shards, id)
		}
	}
	for some := range slices.Chunk(ids, tracesAtOnce) {
		if err == nil {
			err = unsettleTraces(ctx, shards, some)
		}
	}
	return err
}

const tracesAtOnce = 256

// unsettleTraces has them checked again. A group that has gone back would take the driver's word that it has saved all its spans.
func unsettleTraces(ctx context.Context, shards *repair.Shards, ids []string) error {
	unsettled, drivers := trace.Unsettled(), map[string]cluster.GroupID{}
	for _, id := range ids {
		for _, p := range passesOf(id) {
			drivers[table.TraceRows(p)+unsettled.Key] = shards.Layout.GroupOf(record.Prefix + id)
		}
	}
	rows := slices.Sorted(maps.Keys(drivers))
	groups, err := shards.Named(ctx, store.Rollbacks, rows)
	if err != nil {
		return err
	}
	var edits repair.Edits
	for _, row := range rows {
		if groups[drivers[row]][row] != nil {
			edits.Add(drivers[row], store.Rollbacks, row, unsettled.Value)
		}
	}
	return shards.Set(ctx, edits)
}

func passesOf(id string) []*pb.Pass {
	return []*pb.Pass{{Id: id}, {Id: id, Repairs: true}, {Id: id, Dry: true}, {Id: id, Dry: true, Again: true}}
}

func repairRecords(ctx context.Context, shards *repair.Shards, recs []*record.Record) error {
	var names []string
	for _, rec := range recs {
		names = append(names, table.FenceRow(rec.ID), table.MarkOrderRow(rec.ID))
		if links := rec.Units.Links(); links != nil {
			names = append(names, table.WholeLinksRow(links))
		}
		for _, p := range passesOf(rec.ID) {
			names = append(names, table.TallyRow(p))
		}
	}
	groups, err := shards.Named(ctx, store.Rollbacks, names)
	if err != nil {
		return err
	}
	for _, rec := range recs {
		if err := repairRecord(ctx, shards, *rec, groups); err != nil {
			return err
		}
	}
	return nil
}

func repairRecord(ctx context.Context, shards *repair.Shards, rec record.Record, groups map[cluster.GroupID]repair.Rows) error {
	found := remains{orderMayBeLost: shards.HasGap(shards.Layout.GroupOf(rec.Key()))}
	targeted := target.SetOf(rec.Targets()).Groups(shards.Layout)
	if rec.Units != nil {
		targeted = shards.Layout.AllGroups()
	}
	for _, g := range targeted {
		if joinedSince(shards.Layout, &rec, g, groups[g]) {
			continue
		}
		if err := found.add(&rec, groups[g], shards.HasGap(g)); err != nil {
			return err
		}
	}
	outdated, err := marksOutdate(&rec, groups)
	if err != nil {
		return err
	}
	state := found.stateAfter(rec.State)
	// Its lists need it linked again. That numbers the batches afresh, under the groups' cursors, so it can decide no more.
	if found.lostLinks || rec.Linking() && found.closedUnits {
		state, rec.Abandoned = record.Cancelled, !found.started
		rec.Units = &record.Units{SplitLarge: rec.Units.SplitLarge, Within: rec.Units.Within, Refusal: lostUnits}
	}
	if state == rec.State && !found.overtaken && !found.lostLinks && !outdated {
		return nil
	}
	if state != rec.State {
		rec.Totals = record.Totals{}
	}
	_, err = shards.Put(ctx, rec.Key(), rec.Version, rec.In(state).Document, "a recovery may have lost some of its work or its orders")
	return err
}

// marksOutdate reports whether some group would pass over the record's order about marks, as it has obeyed that of a lost version.
func marksOutdate(rec *record.Record, groups map[cluster.GroupID]repair.Rows) (bool, error) {
	for _, rows := range groups {
		last, err := table.ReadMarkOrder(rows, rec.ID)
		if err != nil || last.GetVersion() > uint64(rec.Version) {
			return true, err
		}
	}
	return false, nil
}

// joinedSince reports whether a group has taken no part in a finished pass. It has no tally, and no gap that could have
// lost one. So a later partition has brought it a key of the selector, which had no record then.
func joinedSince(layout *cluster.Layout, rec *record.Record, g cluster.GroupID, rows repair.Rows) bool {
	return (rec.State == record.Complete || rec.State == record.Planned) && len(layout.Partitions) > 0 && rec.Units == nil &&
		len(rec.Selector.GetKeys())+len(rec.Selector.GetChanges()) > 0 && rows[table.TallyRow(rec.Pass())] == nil &&
		!slices.ContainsFunc(layout.Gaps, func(gap cluster.Gap) bool { return gap != layout.SeamGap() && gap.Meets(layout.ShardRange(g)) })
}

const lostUnits = "A recovery lost some of its work, which may have left transactions half undone. A new rollback with the same selector finishes it."

// remains is what a recovery has left of a rollback in the groups.
type remains struct {
	// unfinished says that some group has yet to finish the record's pass, and unfinishedInGap that one with a gap has.
	unfinished, unfinishedInGap bool
	// started says that some group has begun the real pass.
	started bool
	// closedUnits says that some group has given outcomes to a batch of units, in either pass.
	closedUnits bool
	// lostLinks says that some group no longer has all its part of the units.
	lostLinks bool
	// overtaken says that some group has obeyed a later version of the record. orderMayBeLost says that there may have been one.
	overtaken, orderMayBeLost bool
}

func (r *remains) add(rec *record.Record, rows table.Reader, hasGap bool) error {
	tally, errTally := table.ReadTally(rows, rec.Pass())
	reverts, errReverts := table.ReadTally(rows, &pb.Pass{Id: rec.ID})
	fence, errFence := table.ReadVersion(rows, table.FenceRow(rec.ID))
	r.unfinished, r.unfinishedInGap = r.unfinished || !tally.GetDone(), r.unfinishedInGap || hasGap && !tally.GetDone()
	r.started, r.overtaken = r.started || reverts.GetDecidedAt() != 0, r.overtaken || fence > rec.Version
	r.closedUnits = r.closedUnits || decide.Closed(tally, 0) || decide.Closed(reverts, 0)
	var errLinks error
	if links := rec.Units.Links(); links != nil {
		var whole []byte
		whole, errLinks = rows.Row(store.Rollbacks, table.WholeLinksRow(links))
		r.lostLinks = r.lostLinks || whole == nil
	}
	return cmp.Or(errTally, errReverts, errFence, errLinks)
}

// stateAfter returns the state that is true of a rollback whose record has another. Nothing is reverted again until an operator says so.
func (r remains) stateAfter(recorded recantpb.RollbackState) recantpb.RollbackState {
	switch {
	case recorded == record.Complete && r.unfinished,
		recorded == record.Running && (r.unfinishedInGap || r.overtaken || r.unfinished && r.orderMayBeLost),
		(recorded == record.Planning || recorded == record.Planned) && r.started:
		return record.Paused
	case recorded == record.Planned && r.unfinished:
		return record.Planning
	}
	return recorded
}

// replaceLost gives a record to a rollback that has only rows left, so that its reverts can still be counted and undone.
// With no selector it has no conflicts, so reads are no longer marked with them.
func replaceLost(ctx context.Context, shards *repair.Shards, id string) error {
	var edits repair.Edits
	for _, g := range shards.Layout.AllGroups() {
		edits.Add(g, store.Rollbacks, table.IndexList+id, table.VersionValue(0))
		if shards.Layout.Has(format.MarkedPlans) {
			edits.Add(g, store.Rollbacks, table.MarkOrderRow(id), table.MarkOrderValue(&pb.MarkOrder{Ended: true}))
		}
	}
	if err := shards.Set(ctx, edits); err != nil {
		return err
	}
	recovery := shards.Layout.LastRecovery()
	rec := record.Record{Cut: recovery.At, Document: record.Document{ID: id, Select: []byte("{}"), Abandoned: true,
		Reason: fmt.Sprintf("recovery %d lost the record of this rollback, with its selector and its conflicts; start it again to finish it", recovery.Epoch)}}
	_, err := shards.Put(ctx, rec.Key(), 0, rec.In(record.Cancelled).Document, rec.Reason)
	return err
}
