package index

// From format 4 every rollback is traced again, into a new conflict index. On its way the new trace passes moments at which
// conflicts were open that are long settled. So a group's marks stay those of its earlier index until the new one has caught up.

import (
	"context"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/rollback/lookup"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/internal/store"
)

// toCatchUp returns the moment that the new index has to reach, or zero if it gives the marks.
func toCatchUp(r *replica.Replica, id string) (hlc.Timestamp, error) {
	if caughtUp, err := table.ReadVersion(r.Store(), table.CaughtUpRow(id)); err != nil || caughtUp != 0 {
		return 0, err
	}
	return trace.WholeThrough(table.SpaceOf(r, table.IndexRows(&pb.Pass{Id: id})))
}

// goal is toCatchUp, as this leader's marks have it. It is zero for a trace of the earlier kind.
func (m marker) goal() (hlc.Timestamp, error) {
	if !m.repairs {
		return 0, nil
	}
	if goal, known := m.goals.Load(m.id); known {
		return goal.(hlc.Timestamp), nil
	}
	goal, err := toCatchUp(m.lead.Replica, m.id)
	if err == nil {
		m.goals.LoadOrStore(m.id, goal)
	}
	return goal, err
}

// reaches reports whether a trace has all of a group's changes up to a goal. It rests after the last, which may be short of that.
func reaches(g *store.Group, through, goal hlc.Timestamp) bool {
	if through >= goal {
		return true
	}
	next, err := lookup.NextChangeIn(g, through)
	return err == nil && next > goal
}

// recallGoals finds, once in a term, the goals of the new traces that earlier leaders saved. Those may take no step here unless they are told to.
func (st *state) recallGoals() error {
	if st.goalsRecalled.Load() {
		return nil
	}
	r := st.lead.Replica
	for row, err := range table.SpaceOf(r, table.IndexList).Scan("", "") {
		if err != nil {
			return err
		}
		begun, err := table.SpaceOf(r, table.IndexRows(&pb.Pass{Id: row.Key, Repairs: true})).HasRows()
		if err == nil && begun {
			_, err = marker{state: st, id: row.Key, repairs: true}.goal()
		}
		if err != nil {
			return err
		}
	}
	st.goalsRecalled.Store(true)
	return nil
}

// catchingUp returns the rollbacks whose new traces this leader knows to be short of their goals.
func (st *state) catchingUp() (ids []string) {
	for id, goal := range st.goals.Range {
		if goal != hlc.Timestamp(0) {
			ids = append(ids, id.(string))
		}
	}
	return ids
}

// catchUp has every replica take the marks from the new index, if a save has brought that far enough.
func (m marker) catchUp(ctx context.Context, through hlc.Timestamp) error {
	if goal, err := m.goal(); err != nil || goal == 0 || !reaches(m.lead.Replica.Store(), through, goal) {
		return err
	}
	if err := m.awaitLoaded(ctx); err != nil {
		return err
	}
	err := m.lead.Replica.Update(ctx, replica.Derived, func(w *store.Writer) error {
		w.SetRow(store.Rollbacks, table.CaughtUpRow(m.id), table.VersionValue(through))
		return marked.Add(w, m.id)
	})
	if err != nil {
		return err
	}
	m.goals.Store(m.id, hlc.Timestamp(0))
	return nil
}
