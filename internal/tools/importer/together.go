package importer

import (
	"cmp"
	"context"
	"slices"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/internal/api/service"
	"github.com/harbor-mutual/recant/recantpb"
)

// applyTogether is apply for rows that are to be written whole or not at all.
func (o Options) applyTogether(ctx context.Context, c *client.Client, set []Outcome) {
	set[0].Err = cmp.Or(set[0].Err, checkPuts(set), checkShared(set))
	trial := o
	trial.DryRun, trial.Replay = true, false
	trial.apply(ctx, c, set)
	for _, row := range pick(set, func(row *Outcome) bool { return row.Write.Resolves != "" && row.found.Version == row.Write.IfVersion }) {
		row.Unchanged = false // its conflict is still to be settled
	}
	if len(pick(set, (*Outcome).pending)) > 0 {
		recheckUnchanged(ctx, c, set)
	}
	rows := pick(set, (*Outcome).pending)
	if i := slices.IndexFunc(set, func(row Outcome) bool { return row.Err != nil }); i >= 0 {
		for _, row := range rows {
			row.Err = recantpb.Errorf(client.CodeOf(set[i].Err), "%.100q can only be written together with %.100q, on line %d, which failed", row.Write.Key, set[i].Write.Key, set[i].Line)
		}
	} else if !o.DryRun && len(rows) > 0 {
		written, err := commit(ctx, c, rows, len(rows) < len(set))
		if written > 0 && err != nil {
			err = recantpb.Errorf(client.CodeOf(err), "the set %.100q is now divided: it was too large for one transaction, and %d of its rows were written before this: %v",
				set[0].Together, written, err)
		}
		for _, row := range rows[written:] {
			row.Err = err
		}
	}
}

// checkPuts judges each put by all that the set declares, as a node does in a transaction.
func checkPuts(set []Outcome) error {
	writes := make([]*recantpb.Write, len(set))
	for i, row := range set {
		writes[i] = &recantpb.Write{
			Op: row.Write.Op, Key: row.Write.Key, IfVersion: uint64(row.Write.IfVersion),
			Reads: row.Item.GetReads(), Scans: row.Item.GetScans(), ReadSets: row.Item.GetReadSets(),
		}
	}
	return service.CheckPuts(writes...)
}

// checkShared checks what a transaction takes from any of its writes for them all. It gives every row if_clean, if one has that.
func checkShared(set []Outcome) error {
	var resolves string
	var clean bool
	for _, row := range set {
		if resolves, clean = cmp.Or(resolves, row.Write.Resolves), clean || row.Write.IfClean; row.Write.Resolves != "" && row.Write.Resolves != resolves {
			return recantpb.Invalidf("a set can settle the conflicts of only one rollback")
		}
	}
	if clean && resolves != "" {
		return errCleanResolve
	}
	for i := range set {
		set[i].Write.IfClean = clean
	}
	return nil
}

// heldBySet reports whether a row is written with its set even if it changes nothing, so that the commit checks its version.
func (o *Outcome) heldBySet() bool {
	return o.Together != "" && o.found.Version == o.Write.IfVersion && o.Write.Op != client.OpDelete && !o.Write.Overwrite
}

// recheckUnchanged keeps a record that has its row's value from excusing that row from a set. The value may be another
// writer's, as of a counter. Only what an earlier import has written of a set that was too large is left alone.
func recheckUnchanged(ctx context.Context, c *client.Client, set []Outcome) {
	for _, row := range pick(set, func(row *Outcome) bool { return row.Unchanged && !row.Write.Overwrite }) {
		if row.heldBySet() {
			row.Unchanged, row.Err = false, row.breach
		} else if row.found.Version == row.Write.IfVersion {
			continue // it deletes a record that is gone
		} else if own, err := row.wroteFound(ctx, c); !own {
			row.Unchanged = false
			row.Err = cmp.Or[error](err, recantpb.Errorf(client.CodeVersionMismatch, "%.100q has changed since, though to the row's value", row.Write.Key))
			return
		}
	}
}

// wroteFound goes by the reason, which in a salvage names the lost version.
func (o *Outcome) wroteFound(ctx context.Context, c *client.Client) (bool, error) {
	for change, err := range c.Audit(ctx, &recantpb.AuditRequest{Keys: []string{o.Write.Key}, From: uint64(o.Write.IfVersion)}) {
		if err != nil || change.Version == uint64(o.found.Version) {
			return err == nil && change.Reason != "" && change.Reason == o.Write.Reason, err
		}
	}
	return false, nil
}

// commit writes rows in one transaction, or in several if they are too many for that. It stops at the first that fails.
// With part, they are not the whole of their set.
func commit(ctx context.Context, c *client.Client, rows []*Outcome, part bool) (written int, err error) {
	// The set has passed checkPuts as a whole. One row's read of some fields must not fail another's put because the whole read is in another part.
	lacksReads := part && len(rows) > 1 && slices.ContainsFunc(rows, func(row *Outcome) bool { return len(row.Write.ReadSets) > 0 })
	var t client.Transaction
	for _, row := range rows {
		w := row.Write
		w.IfChanged, w.IfNew = false, row.createsOnly()
		if lacksReads && w.Op == client.OpPut && w.IfVersion != 0 {
			w.Reads = append(slices.Clip(w.Reads), client.Ref{Key: w.Key, Version: w.IfVersion}) // a put declares this in any case
		}
		t.Writes = append(t.Writes, w)
	}
	switch _, err = c.Commit(ctx, t); {
	case err == nil:
		return len(rows), nil
	case client.CodeOf(err) != client.CodeTooLarge || len(rows) == 1:
		return 0, err
	}
	// A salvage leaves out the rows' reads of each other. Nothing ties them now, so the recovery must list them all.
	for _, row := range rows {
		if row.Lost != 0 {
			row.Write.Reads, row.Lost = append(slices.Clip(row.Write.Reads), client.Ref{Key: row.Write.Key, Version: row.Lost}), 0
		}
	}
	if written, err = commit(ctx, c, rows[:len(rows)/2], true); err != nil {
		return written, err
	}
	more, err := commit(ctx, c, rows[written:], true)
	return written + more, err
}
