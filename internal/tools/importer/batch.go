package importer

import (
	"cmp"
	"context"
	"iter"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/api/service"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/store"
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

func (o *Outcome) createsOnly() bool {
	return o.Write.Op == client.OpPut && o.Write.IfVersion == 0 && !o.Write.Overwrite
}

// overwrites reports whether the row replaces whatever is there because of a flag, and not as an item that says so.
func (o *Outcome) overwrites() bool { return o.Write.Overwrite && o.Item == nil }

// replacesSource reports whether the row's condition is the version that a scan printed it from.
func (o *Outcome) replacesSource() bool { return o.Source != 0 && o.Write.IfVersion == o.Source }

// doubtsBare reports whether a row's value must be compared with its record's form.
func (o Options) doubtsBare(row *Outcome) bool {
	return row.Bare && !row.createsOnly() && !o.replayChecked
}

// settle takes a leader's answer, or the one that it would give.
func (o *Outcome) settle(err error) {
	o.Err = err
	if client.CodeOf(err) == client.CodeUnchanged {
		o.Unchanged, o.Err = true, nil
	}
}

// apply gives each row of a batch its outcome.
func (o Options) apply(ctx context.Context, c *client.Client, batch []Outcome) {
	for _, row := range pick(batch, (*Outcome).pending) {
		row.Write.IfChanged = row.Write.IfChanged || !o.Replay
		if o.DryRun {
			_, row.Err = row.checked(o.grant)
		}
	}
	if o.DryRun {
		checkItems(ctx, c, pick(batch, (*Outcome).pending))
		checkClean(ctx, c, pick(batch, func(row *Outcome) bool { return row.pending() && row.Write.IfClean }))
	}
	// In a replay, a row's record is as the rows before it leave it, so looking ahead tells nothing.
	looked := pick(batch, func(row *Outcome) bool {
		return row.pending() && (row.Source != 0 || o.doubtsBare(row) || !o.Replay && (o.foresees(row) || row.createsOnly() || row.overwrites() && !o.Recreate))
	})
	var deleted []*Outcome
	for row := range withRecords(looked, func(rows []*Outcome) { look(ctx, c, rows) }) {
		if row.pending() {
			row.declareSource()
		}
		if row.pending() && o.doubtsBare(row) {
			row.Err = row.CheckReplaces(row.found.Value)
		}
		switch {
		case !row.pending() || o.Replay:
		case (row.createsOnly() || o.Recreate && row.replacesSource() || !o.Recreate && row.overwrites()) && row.foundDeleted():
			deleted = append(deleted, row)
		case row.replacesSource() && row.foundDeleted() && row.found.Version != row.Source:
			row.failDeleted()
		default:
			row.Write.IfNew = !o.Recreate && (row.createsOnly() || row.overwrites() && o.keepsDeleted) // it may be deleted before the write arrives
			o.judge(row)
		}
	}
	o.keepDeleted(ctx, c, deleted)
	for _, row := range deleted {
		o.judge(row)
	}
	if !o.DryRun {
		write(ctx, c, pick(batch, (*Outcome).pending))
	}
}

// foresees reports whether a row is judged here. One that is to be written must be, if a guard binds it, as a leader's refusal could suspend its actor.
func (o Options) foresees(row *Outcome) bool {
	return o.DryRun || row.Write.Resolves == "" && o.guards.Bind(&row.Write)
}

// judge gives a row the outcome that a leader would, unless that is to write it. The row has its record, and its last condition.
func (o Options) judge(row *Outcome) {
	// A creation that was sent to a live record would go through if someone deleted that first.
	if !row.pending() || !o.foresees(row) && (!row.createsOnly() || row.found.Value == nil) {
		return
	}
	if row.settle(row.foresee()); row.pending() {
		row.Err = o.guards.Judge(&row.Write, row.found.Value)
	} else if row.Unchanged && row.heldBySet() {
		row.breach = o.guards.Judge(&row.Write, row.found.Value)
	}
}

// heldBytes is about how much of the records' values a batch holds at once. If large ones follow small ones, it is up to mostHeldBytes.
const heldBytes, mostHeldBytes = 8 << 20, 128 << 20

// withRecords yields each row while it has its record. A row's size says nothing of its record's,
// so it has look find them a slice at a time, each sized by the one before.
func withRecords(rows []*Outcome, look func([]*Outcome)) iter.Seq[*Outcome] {
	const growth = 16
	return func(yield func(*Outcome) bool) {
		for n := growth; len(rows) > 0; {
			slice, bytes := rows[:min(n, len(rows))], 1
			look(slice)
			for _, row := range slice {
				if bytes += len(row.found.Value); !yield(row) {
					return
				}
				row.found.Value = nil
			}
			rows, n = rows[len(slice):], min(growth*n, 1+n*heldBytes/bytes, mostHeldBytes/recantpb.MaxValueBytes)
		}
	}
}

func keysOf(rows []*Outcome) []string {
	keys := make([]string, len(rows))
	for i, row := range rows {
		keys[i] = row.Write.Key
	}
	return keys
}

// look finds each row's record.
func look(ctx context.Context, c *client.Client, rows []*Outcome) {
	found, err := c.GetMany(ctx, keysOf(rows))
	if err != nil && !stopsAll(err) && len(rows) > 1 { // one bad key must not speak for the rest
		look(ctx, c, rows[:len(rows)/2])
		look(ctx, c, rows[len(rows)/2:])
		return
	}
	for i, row := range rows {
		if err == nil {
			row.found = found[i]
		} else {
			_, invalid := row.checked(service.Grant{}) // it says more than a refusal to read
			row.Err = cmp.Or(invalid, err)
		}
	}
}

// declareSource makes a row that a scan printed declare its version as read, so that a bad value which comes
// back by way of a file is traced. A key that this cluster never had came from another, and is just created.
func (o *Outcome) declareSource() {
	switch {
	case o.Source == 0:
	case o.found.Version == 0:
		o.Write.IfVersion = 0
	case o.Source <= o.found.Version:
		o.Write.Reads = []client.Ref{{Key: o.Write.Key, Version: o.Source}}
	}
}

// checked returns the row's write as a node would pass it to a leader, or why it would not.
func (o *Outcome) checked(by service.Grant) (*recantpb.Write, error) {
	w, m := &o.Write, cmp.Or(o.Item, new(recantpb.Write))
	m.Op, m.Key, m.Value, m.Actor, m.Run, m.Reason = w.Op, w.Key, w.Value, w.Actor, w.Run, w.Reason
	m.IfVersion, m.Overwrite, m.IfChanged = uint64(w.IfVersion), w.Overwrite, w.IfChanged
	err := by.CheckWrite(m)
	if w.Value = m.Value; err == nil && m.Intent != nil {
		err = service.PrepareIntent(m.Intent)
		w.Intent.Args = m.Intent.Args
	}
	return m, err
}

// foresee returns why the row would be refused, if its record stays as it was found.
func (o *Outcome) foresee() error {
	m, err := o.checked(service.Grant{})
	if err != nil {
		return err
	}
	if rejection := records.Foresee(m, store.Record{Version: hlc.Timestamp(o.found.Version), Value: o.found.Value}); rejection != nil {
		return rejection
	}
	return nil
}

// write sends each row in one call, which keeps its idempotency key through every retry. A second call would have
// another key, and could then be applied as well as the first, so an unknown outcome stops the import.
func write(ctx context.Context, c *client.Client, rows []*Outcome) {
	writes := make([]client.Write, len(rows))
	for i, row := range rows {
		writes[i] = row.Write
	}
	for i, result := range c.Write(ctx, writes) {
		rows[i].settle(result.Err)
		rows[i].Deleted = writes[i].IfNew && client.CodeOf(result.Err) == client.CodeVersionMismatch
	}
}
