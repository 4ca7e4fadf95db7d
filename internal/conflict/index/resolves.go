package index

// A conflict index lacks the resolves that its trace has yet to reach. Each has a row in table.ResolveRows, since its
// change may have left for the archive, and reads must not wait for that. Those made before format 3 have none, so
// local history is searched too.

import (
	"cmp"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/conflict/marks"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
)

// loadResolves tells the marks of a rollback's resolves since some moment.
func loadResolves(st *state, job *budget.Job, id string, since hlc.Timestamp) error {
	g := st.lead.Replica.Store()
	after := max(since, g.EvictedUpTo())
	for c, err := range g.Changes(store.Range{After: after, UpTo: max(after, g.Applied().Stamp)}, store.Term{Field: store.ByRollback, Name: id}) {
		if err := cmp.Or(err, st.hurry.step(st.lead.Ctx, job)); err != nil {
			return err
		}
		if c.Op == change.Resolve {
			st.marks.Set(id, c.Version, marks.SettledHere, c.Key)
		}
	}
	if after == since {
		return nil
	}
	for row, err := range table.SpaceOf(st.lead.Replica, table.ResolveRows(id)).Scan("", "") {
		if err := cmp.Or(err, st.hurry.step(st.lead.Ctx, job)); err != nil {
			return err
		}
		if version := table.VersionIn(row.Value); version > since {
			st.marks.Set(id, version, marks.SettledHere, row.Key)
		}
	}
	return nil
}

// longestLookBack bounds what a read spends on a busy key. The trace follows within seconds, so a resolve that it lacks is recent.
const longestLookBack = 256

// resolvedSince reports false where it cannot tell, as a mark is a warning. It goes back as far as the version
// that was current at the floor, since a read must not wait for the archive.
func resolvedSince(g *store.Group, key, id string, since hlc.Timestamp) bool {
	version, err := g.VersionAt(key, hlc.Max)
	for steps, replaced := 0, hlc.Max; err == nil && version > since && replaced > g.Floor() && steps < longestLookBack; steps++ {
		var c *change.Change
		if c, err = g.ChangeWithoutReads(version); err == nil {
			if c.Op == change.Resolve && c.Rollback == id {
				return true
			}
			version, replaced = c.Prev, version
		}
	}
	return false
}
