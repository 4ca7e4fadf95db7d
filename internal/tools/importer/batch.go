package importer

import (
	"context"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/recantpb"
)

func pick(batch []Outcome, wanted func(*Outcome) bool) (rows []*Outcome) {
	for i := range batch {
		if wanted(&batch[i]) {
			rows = append(rows, &batch[i])
		}
	}
	return rows
}

func (o *Outcome) pending() bool { return o.Err == nil && !o.Unchanged }

func checkOnly(_ context.Context, _ *client.Client, batch []Outcome) {
	for _, row := range pick(batch, (*Outcome).pending) {
		if n := len(row.Write.Key); n == 0 || n > recantpb.MaxKeyBytes {
			row.Err = recantpb.Invalidf("a key has from 1 to %d bytes, and this has %d", recantpb.MaxKeyBytes, n)
		} else if row.Write.Op != client.OpDelete {
			_, row.Err = jsondoc.Compact(row.Write.Value)
		}
	}
}

func writeAll(ctx context.Context, c *client.Client, batch []Outcome) {
	declareSources(ctx, c, pick(batch, func(o *Outcome) bool { return o.pending() && o.Source != 0 }))
	write(ctx, c, pick(batch, (*Outcome).pending))
}

// declareSources makes the rows that a scan printed declare their versions as read, so that a bad value which
// comes back by way of a file is traced. A key that this cluster never had came from another, and is just created.
func declareSources(ctx context.Context, c *client.Client, rows []*Outcome) {
	keys := make([]string, len(rows))
	for i, row := range rows {
		keys[i] = row.Write.Key
	}
	records, err := c.GetMany(ctx, keys)
	if err != nil && !stopsAll(err) && len(rows) > 1 { // one bad key must not speak for the rest
		declareSources(ctx, c, rows[:len(rows)/2])
		declareSources(ctx, c, rows[len(rows)/2:])
		return
	}
	for i, row := range rows {
		switch {
		case err != nil:
			row.Err = err
		case records[i].Version == 0:
			row.Write.IfVersion = 0
		case row.Source <= records[i].Version:
			row.Write.Reads = []client.Ref{{Key: row.Write.Key, Version: row.Source}}
		}
	}
}

// writeChanges writes the rows that change something.
func writeChanges(ctx context.Context, c *client.Client, batch []Outcome) {
	for i := range batch {
		batch[i].Write.IfChanged = true
	}
	writeAll(ctx, c, batch)
	// A rejection that follows a lost reply comes as an unknown outcome. These writes are safe to ask again.
	write(ctx, c, pick(batch, func(o *Outcome) bool { return client.CodeOf(o.Err) == client.CodeOutcomeUnknown }))
}

func write(ctx context.Context, c *client.Client, rows []*Outcome) {
	writes := make([]client.Write, len(rows))
	for i, row := range rows {
		writes[i] = row.Write
	}
	for i, result := range c.Write(ctx, writes) {
		if rows[i].Err = result.Err; client.CodeOf(result.Err) == client.CodeUnchanged {
			rows[i].Unchanged, rows[i].Err = true, nil
		}
	}
}
