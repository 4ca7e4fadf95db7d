package importer

import (
	"bytes"
	"context"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/delta"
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

func (o *Outcome) unconditional() bool { return o.Write.Overwrite || o.Write.Unconditional }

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
	rows := pick(batch, (*Outcome).pending)
	writes := make([]client.Write, len(rows))
	for i, row := range rows {
		writes[i] = row.Write
	}
	for i, result := range c.Write(ctx, writes) {
		rows[i].Err = result.Err
	}
}

// writeChanges writes the rows that change something. A row with a condition cannot apply twice, so it
// is read only if it is rejected, and a first load makes no reads at all.
func writeChanges(ctx context.Context, c *client.Client, batch []Outcome) {
	compare(ctx, c, pick(batch, func(o *Outcome) bool { return o.pending() && o.unconditional() }))
	writeAll(ctx, c, batch)
	compare(ctx, c, pick(batch, func(o *Outcome) bool {
		switch client.CodeOf(o.Err) {
		// A rejection that follows a lost reply comes as an unknown outcome, which the record can settle too.
		case client.CodeExists, client.CodeVersionMismatch, client.CodeNotFound, client.CodeOutcomeUnknown:
			return true
		}
		return false
	}))
}

// compare reads the rows' records, and marks the rows that would leave them as they are.
func compare(ctx context.Context, c *client.Client, rows []*Outcome) {
	if len(rows) == 0 {
		return
	}
	keys := make([]string, len(rows))
	for i, row := range rows {
		keys[i] = row.Write.Key
	}
	records, err := c.GetMany(ctx, keys)
	if err != nil && len(rows) > 1 && !stopsAll(err) { // one bad key fails the whole read
		compare(ctx, c, rows[:len(rows)/2])
		compare(ctx, c, rows[len(rows)/2:])
		return
	}
	for i, row := range rows {
		switch {
		case err != nil && client.CodeOf(row.Err) == client.CodeOutcomeUnknown:
		case err != nil:
			row.Err = err
		case leavesAsIs(&row.Write, records[i]):
			row.Unchanged, row.Err = true, nil
		case row.Write.IdempotencyKey == "":
			// An interrupted run's write may still be on its way. It saw this version too, so the two share a key.
			row.Write.IdempotencyKey = fmt.Sprintf("import %x %x %d", uint64(records[i].Version), xxhash.Sum64(row.Write.Value), row.Write.Op)
		}
	}
}

func leavesAsIs(w *client.Write, now client.Record) bool {
	if w.Op == client.OpDelete || now.Value == nil {
		return w.Op == client.OpDelete && now.Value == nil && now.Version != 0
	}
	if w.Op == client.OpPut && bytes.Equal(w.Value, now.Value) {
		return true
	}
	if w.Op == client.OpPut && !bytes.ContainsAny(w.Value, " \t\r\n") {
		return false
	}
	value, err := jsondoc.Compact(bytes.Clone(w.Value))
	if err == nil && w.Op == client.OpPatch {
		value, err = delta.Apply(nil, now.Value, jsondoc.Patch(nil, now.Value, value))
	}
	return err == nil && bytes.Equal(value, now.Value)
}
