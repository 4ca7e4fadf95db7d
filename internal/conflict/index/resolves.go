package index

// A conflict index lacks the resolves that its trace has yet to reach. Each has a row in table.ResolveRows, since its
// change may have left for the archive, and reads must not wait for that. Those made before format 3 have none, so
// local history is searched too.

import (
	"cmp"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/store"
)

// loadResolves visits a rollback's resolves since some moment.
func loadResolves(r *replica.Replica, id string, since hlc.Timestamp, visit func(key string, version hlc.Timestamp), step func() error) error {
	g := r.Store()
	after := max(since, g.EvictedUpTo())
	for c, err := range g.Changes(store.Range{After: after, UpTo: max(after, g.Applied().Stamp)}, store.Term{Field: store.ByRollback, Name: id}) {
		if err := cmp.Or(err, step()); err != nil {
			return err
		}
		if c.Op == change.Resolve {
			visit(c.Key, c.Version)
		}
	}
	if after == since {
		return nil
	}
	return storedResolves(r, id, since, visit, step)
}

// storedResolves is loadResolves for those that have rows.
func storedResolves(r *replica.Replica, id string, since hlc.Timestamp, visit func(key string, version hlc.Timestamp), step func() error) error {
	for row, err := range table.SpaceOf(r, table.ResolveRows(id)).Scan("", "") {
		if err := cmp.Or(err, step()); err != nil {
			return err
		}
		if version := table.VersionIn(row.Value); version > since {
			visit(row.Key, version)
		}
	}
	return nil
}

// longestLookBack bounds what a read spends on a busy key. The trace follows within seconds, so a resolve that it lacks is recent.
const longestLookBack = 256

// changedSince looks for a rollback's resolve or revert of a key. It reports false where it cannot tell, as a mark is a warning. It goes back as far as the version
// that was current at the floor, since a read must not wait for the archive.
func changedSince(g *store.Group, key string, op change.Op, id string, since hlc.Timestamp) bool {
	version, err := g.VersionAt(key, hlc.Max)
	for steps, replaced := 0, hlc.Max; err == nil && version > since && replaced > g.Floor() && steps < longestLookBack; steps++ {
		var c *change.Change
		if c, err = g.ChangeWithoutReads(version); err == nil {
			if c.Op == op && c.Rollback == id {
				return true
			}
			version, replaced = c.Prev, version
		}
	}
	return false
}
