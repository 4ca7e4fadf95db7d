package index

// A plan that marks is one more source of marks, beside its rollback's real pass. They come from the plan's own conflict index,
// and are on every damaged key, listed or not. Once it is started, each revert takes its key's mark off, and the real pass's
// index, which goes on from the plan's, has the rest of the news. When the rollback ends, they all go.
//
// A group is told to begin and to end by rows. An end is final, so those orders may come late, twice or out of turn.

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/conflict/marks"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/rollback/decide"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/system/setting"
)

// MarkPlan returns once every group marks what a plan has saved so far. They go on to mark what it saves later.
func (s *Index) MarkPlan(ctx context.Context, id string) error {
	_, err := s.markPlan.CallEvery(ctx, &pb.Pass{Id: id, Dry: true})
	return err
}

// UnmarkPlan returns once a plan's marks are gone for good.
func (s *Index) UnmarkPlan(ctx context.Context, id string) error {
	_, err := s.unmarkPlan.CallEvery(ctx, &pb.Pass{Id: id, Dry: true})
	return err
}

func hasEnded(rows table.Reader, id string) (bool, error) {
	row, err := rows.Row(store.Rollbacks, table.UnmarkedRow(id))
	return row != nil, err
}

// markingPlans returns a group's.
func markingPlans(rows table.Reader) (ids []string, _ error) {
	row, err := rows.Row(store.Rollbacks, table.MarkingRow)
	for _, id := range strings.Fields(string(row)) {
		ended, endedErr := hasEnded(rows, id)
		if err = cmp.Or(err, endedErr); !ended {
			ids = append(ids, id)
		}
	}
	return ids, err
}

func (s *Index) handleMarkPlan(ctx context.Context, r *replica.Replica, plan *pb.Pass) (*pb.Stamp, error) {
	var others []string
	return s.obey(ctx, r, func(v setting.View) (_ bool, err error) {
		others, err = markingPlans(v)
		ended, endedErr := hasEnded(v, plan.GetId())
		return ended || slices.Contains(others, plan.GetId()), cmp.Or(err, endedErr)
	}, func(w *store.Writer) {
		w.SetRow(store.Rollbacks, table.MarkingRow, []byte(strings.Join(append(others, plan.GetId()), " ")))
	})
}

func (s *Index) handleUnmarkPlan(ctx context.Context, r *replica.Replica, plan *pb.Pass) (*pb.Stamp, error) {
	return s.obey(ctx, r, func(v setting.View) (bool, error) { return hasEnded(v, plan.GetId()) },
		func(w *store.Writer) { w.SetRow(store.Rollbacks, table.UnmarkedRow(plan.GetId()), []byte{1}) })
}

// obey is setting.Once, and then waits for the replica's marks to follow.
func (s *Index) obey(ctx context.Context, r *replica.Replica, obeyed func(setting.View) (bool, error), obey func(*store.Writer)) (*pb.Stamp, error) {
	if err := setting.Once(ctx, r, obeyed, obey); err != nil {
		return nil, err
	}
	s.keeper.of(r).current(ctx)
	return &pb.Stamp{}, ctx.Err()
}

// The rows of plans that bear on marks begin so, after a rollback's ID.
var planIndexRows, decisionRows, unmarkedRow = table.IndexRows(&pb.Pass{Dry: true}), table.DecisionRows(&pb.Pass{}), table.UnmarkedRow("")

// plans returns those whose rows the feed takes.
func (f *follower) plans() []string {
	if ids := f.planned.Load(); ids != nil {
		return *ids
	}
	return nil
}

func (f *follower) bearsOnPlans(row string) bool {
	id, rest := cutID(row)
	return row == table.MarkingRow || rest == unmarkedRow && strings.HasPrefix(id, table.IDPrefix) ||
		slices.Contains(f.plans(), id) && (strings.HasPrefix(rest, planIndexRows) || strings.HasPrefix(rest, decisionRows))
}

// followPlans gives the follower a source for each plan that marks, and for no other. The feed takes a plan's rows from before they are read.
func (f *follower) followPlans(step func() error) error {
	ids, err := markingPlans(f.replica.Store())
	if err != nil {
		return err
	}
	for _, id := range f.plans() {
		if !slices.Contains(ids, id) {
			delete(f.sources, marks.OfPlan(id))
			f.marks.Drop(marks.OfPlan(id), func() { _ = step() }) // it cannot stop halfway, and the next step fails too
		}
	}
	f.planned.Store(&ids)
	for _, id := range ids {
		if _, known := f.sources[marks.OfPlan(id)]; !known && err == nil {
			err = f.loadPlan(id, step)
		}
	}
	return err
}

func (f *follower) loadPlan(id string, step func() error) error {
	index, err := savedIn(f.replica, marks.OfPlan(id))
	if err != nil {
		return err
	}
	s := source{marks.NewSource(f.marks, marks.OfPlan(id), 0), id + planIndexRows}
	f.sources[marks.OfPlan(id)] = s
	for d, err := range decide.DecisionsAfter(f.replica.Store(), &pb.Pass{Id: id}, index.whole) {
		if err := cmp.Or(err, step()); err != nil {
			return err
		}
		s.Revert(d.Keys.GetReverted(), d.Stamp)
	}
	reader := trace.SavedReader{Damage: true}
	for _, prefix := range slices.Compact([]string{index.prefix, id + indexRows}) { // the real pass may be amid its first save
		for row, err := range table.SpaceOf(f.replica, prefix).Scan("", "") {
			if err == nil {
				_, err = reader.Read(row, s.Span)
			}
			if err := cmp.Or(err, step()); err != nil {
				return err
			}
		}
	}
	s.Reach(index.whole, func() { _ = step() })
	return nil
}

// takePlans is take for the plans' sources.
func (f *follower) takePlans(row store.Row, step func() error) error {
	id, rest := cutID(row.Key)
	s, marking := f.sources[marks.OfPlan(id)]
	switch {
	case row.Key == table.MarkingRow || rest == unmarkedRow:
		return f.followPlans(step)
	case !marking:
		return nil
	case strings.HasPrefix(rest, decisionRows):
		d, err := decide.ParseDecision(rest[len(decisionRows):], row.Value)
		s.Revert(d.Keys.GetReverted(), d.Stamp)
		return err
	}
	name, ofIndex := strings.CutPrefix(rest, planIndexRows)
	if !ofIndex {
		name, ofIndex = strings.CutPrefix(rest, indexRows)
	}
	if !ofIndex {
		return nil
	}
	reader := trace.SavedReader{Damage: true}
	whole, err := reader.Read(store.Row{Key: name, Value: row.Value}, s.Span)
	if err == nil {
		s.Reach(whole, func() { _ = step() })
	}
	return err
}

// savedPlanIn is savedIn for a plan. It returns the real pass's index once that has come further.
func savedPlanIn(r *replica.Replica, id string) (s saved, err error) {
	s.prefix = id + planIndexRows
	s.rows = table.SpaceOf(r, s.prefix)
	if ended, err := hasEnded(r.Store(), id); ended || err != nil {
		return s, err
	}
	for _, prefix := range []string{s.prefix, id + indexRows} {
		rows := table.SpaceOf(r, prefix)
		if whole, err := trace.WholeThrough(rows); err != nil {
			return s, err
		} else if whole > s.whole {
			s = saved{prefix: prefix, rows: rows, whole: whole, through: whole}
		}
	}
	s.packs, err = trace.PacksOf(s.rows)
	return s, err
}
