package importer

import (
	"context"

	"github.com/harbor-mutual/recant/client"
	"github.com/harbor-mutual/recant/recantpb"
)

// keepDeleted fails the rows that would create a deleted record, unless that is asked for, or it is gone only
// because a rollback undid its creation. The others replace just the deletion that was found.
func (o Options) keepDeleted(ctx context.Context, c *client.Client, rows []*Outcome) {
	var undone map[client.Ref]bool
	var err error
	if !o.Recreate && len(rows) > 0 {
		undone, err = undoneCreations(ctx, c, keysOf(rows))
	}
	for _, row := range rows {
		switch found := row.found; {
		case o.Recreate || undone[found.Ref()]:
			row.Write.IfVersion, row.Write.Overwrite = found.Version, false
		case err != nil && client.CodeOf(err) != client.CodeForbidden: // only an auditor may ask
			row.Err = err
		default:
			row.failDeleted()
		}
	}
}

func (o *Outcome) foundDeleted() bool { return o.found.Value == nil && o.found.Version != 0 }

func (o *Outcome) failDeleted() {
	o.Err = recantpb.Errorf(client.CodeVersionMismatch, "%.100q was deleted by %q, at version %s; to create it again, add --recreate",
		o.found.Key, o.found.Actor, o.found.Version)
	o.Deleted = true
}

// undoneCreations returns the reverts that left one of the keys as it was before it first existed.
func undoneCreations(ctx context.Context, c *client.Client, keys []string) (map[client.Ref]bool, error) {
	undone := map[client.Ref]bool{}
	for change, err := range c.Audit(ctx, &recantpb.AuditRequest{Keys: keys}) {
		if err != nil {
			return nil, err
		}
		restored := client.Ref{Key: change.Key, Version: client.Version(change.Restores)}
		if change.Op == recantpb.Op_OP_REVERT && (restored.Version == 0 || undone[restored]) {
			undone[client.Ref{Key: change.Key, Version: client.Version(change.Version)}] = true
		}
	}
	return undone, nil
}
