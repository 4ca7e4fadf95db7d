package importer

import (
	"context"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/jsondoc"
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
	write(ctx, c, pick(batch, (*Outcome).pending))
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
