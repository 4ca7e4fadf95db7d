package importer

import (
	"context"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/readset"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/tools/intake"
	"github.com/harbor-mutual/recant/recantpb"
)

var errCleanResolve = recantpb.Invalidf("if_clean cannot go with resolves, which is for marked records")

// checkItems fails the checked rows that name a rollback or a moment which the cluster does not have.
// Where it cannot tell, the write will.
func checkItems(ctx context.Context, c *client.Client, rows []*Outcome) {
	rollbacks, past := map[string]error{"": nil}, hlc.FromTime(time.Now().Add(-time.Minute))
	for _, row := range rows {
		id := row.Item.GetResolves()
		if _, asked := rollbacks[id]; !asked {
			_, rollbacks[id] = c.Service().GetRollback(ctx, &recantpb.GetRollbackRequest{Id: id})
		}
		switch newest := records.NewestRead(row.Item); {
		case client.CodeOf(rollbacks[id]) == client.CodeNotFound:
			row.Err = recantpb.Invalidf("resolves: there is no rollback %.100q", id)
		case row.Together != "" && row.Write.IdempotencyKey != "":
			row.Err = recantpb.Invalidf(`a row with "together" takes no idempotency key`)
		case row.Together != "" && row.Write.Intent != nil: // a set may be written in parts, of which none is the whole of a call
			row.Err = recantpb.Invalidf(`a row with "together" takes no intent`)
		case row.Write.IfClean && id != "":
			row.Err = errCleanResolve
		case newest > past:
			if _, err := c.Versions().GetAsOf(ctx, row.Write.Key, client.Version(newest)); client.CodeOf(err) == client.CodeInvalid {
				row.Err = recantpb.Invalidf("the row declares a read at %s, which is in the future", newest)
			} else {
				past = newest
			}
		}
	}
}

// checkClean fails the checked rows whose records or reads are marked. Marks in their scans are left to the write.
func checkClean(ctx context.Context, c *client.Client, rows []*Outcome) {
	readers := map[string][]*Outcome{}
	for _, row := range rows {
		if slices.ContainsFunc(row.Write.ReadSets, func(set client.ReadSet) bool { return readset.ShowedMarks([]string{string(set)}) }) {
			row.Err = recantpb.Errorf(client.CodeMarked, "a record in its read sets was marked when it was read, so that value may be wrong")
		}
		readers[row.Write.Key] = append(readers[row.Write.Key], row)
		for _, read := range row.Item.GetReads() {
			readers[read.Key] = append(readers[read.Key], row)
		}
	}
	probes := make([]*Outcome, 0, len(readers))
	for key := range readers {
		probes = append(probes, &Outcome{Row: intake.Row{Write: client.Write{Key: key}}})
	}
	for probe := range withRecords(probes, func(some []*Outcome) { look(ctx, c, some) }) {
		if marks := probe.found.OpenConflicts; len(marks) > 0 {
			for _, row := range readers[probe.Write.Key] {
				row.Err = recantpb.Errorf(client.CodeMarked, "%.100q is marked by rollback %s, so its value may be wrong", probe.Write.Key, marks[0])
			}
		}
	}
}
