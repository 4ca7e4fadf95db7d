package index

// A plan that marks is one more source of marks, beside its rollback's real pass. They come from the plan's own conflict index,
// and are on every damaged key, listed or not. Once it is started, each revert takes its key's mark off, and the real pass's
// index, which goes on from the plan's, has the rest of the news. When the rollback ends, they all go.
//
// A group is told to begin and to end by orders that have the version of the rollback's record, so they may come late, twice or out of turn.
// Before format 6 they have none, and an end is final.

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/conflict/marks"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/rollback/decide"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/system/setting"
)

// SetMarks returns once every group has obeyed an order, or a later one. One that marks has then marked what the plan has saved so far.
func (s *Index) SetMarks(ctx context.Context, o *pb.MarkOrder) (err error) {
	switch plan := (&pb.Pass{Id: o.GetId(), Dry: true}); {
	case s.rt.Layout().Has(format.MarkOrders):
		_, err = s.setMarks.CallEvery(ctx, o)
	case o.GetEnded():
		_, err = s.unmarkPlan.CallEvery(ctx, plan)
	default:
		_, err = s.markPlan.CallEvery(ctx, plan)
	}
	return err
}

func hasEnded(rows table.Reader, id string) (bool, error) {
	o, err := table.ReadMarkOrder(rows, id)
	return o.GetEnded(), err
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
	return s.handleSetMarks(ctx, r, &pb.MarkOrder{Id: plan.GetId()})
}

func (s *Index) handleUnmarkPlan(ctx context.Context, r *replica.Replica, plan *pb.Pass) (*pb.Stamp, error) {
	return s.handleSetMarks(ctx, r, &pb.MarkOrder{Id: plan.GetId(), Ended: true})
}

// handleSetMarks also waits for the replica's marks to follow.
func (s *Index) handleSetMarks(ctx context.Context, r *replica.Replica, o *pb.MarkOrder) (*pb.Stamp, error) {
	var marking []string
	obeyed := func(v setting.View) (_ bool, err error) {
		marking, err = markingPlans(v)
		last, lastErr := table.ReadMarkOrder(v, o.GetId())
		return !supersedes(o, last, slices.Contains(marking, o.GetId())), cmp.Or(err, lastErr)
	}
	err := setting.Once(ctx, r, obeyed, func(w *store.Writer) {
		if o.GetEnded() || o.GetVersion() != 0 {
			w.SetRow(store.Rollbacks, table.MarkOrderRow(o.GetId()), table.MarkOrderValue(o))
		}
		if !o.GetEnded() && !slices.Contains(marking, o.GetId()) {
			w.SetRow(store.Rollbacks, table.MarkingRow, []byte(strings.Join(append(marking, o.GetId()), " ")))
		}
	})
	if err != nil {
		return nil, err
	}
	s.keeper.of(r).current(ctx)
	return &pb.Stamp{}, ctx.Err()
}

// supersedes reports whether an order is news to a group. last may be nil.
func supersedes(o, last *pb.MarkOrder, marking bool) bool {
	if o.GetVersion() != last.GetVersion() {
		return o.GetVersion() > last.GetVersion()
	}
	return !last.GetEnded() && (o.GetEnded() || !marking)
}

// The rows of plans that bear on marks begin so, after a rollback's ID.
var planIndexRows, decisionRows, markOrderRow = table.IndexRows(&pb.Pass{Dry: true}), table.DecisionRows(&pb.Pass{}), table.MarkOrderRow("")

// plans returns those whose rows the feed takes.
func (f *follower) plans() []string {
	if ids := f.planned.Load(); ids != nil {
		return *ids
	}
	return nil
}

func (f *follower) bearsOnPlans(row string) bool {
	id, rest := cutID(row)
	return row == table.MarkingRow || rest == markOrderRow && strings.HasPrefix(id, table.IDPrefix) ||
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
	case row.Key == table.MarkingRow || rest == markOrderRow:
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
