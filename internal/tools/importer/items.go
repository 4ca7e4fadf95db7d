package importer

import (
	"context"
	"time"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/recantpb"
)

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
		case newest > past:
			if _, err := c.Versions().GetAsOf(ctx, row.Write.Key, client.Version(newest)); client.CodeOf(err) == client.CodeInvalid {
				row.Err = recantpb.Invalidf("the row declares a read at %s, which is in the future", newest)
			} else {
				past = newest
			}
		}
	}
}
