package decide

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/rollback/target"
	"github.com/harbor-mutual/recant/internal/store"
)

// A selector that no index serves reads all of its range to find its targets. So a plan lists their versions,
// in a row for each chunk, and its real pass reads only those.

// listTargets writes the row of those of some targets that are in a range.
func listTargets(sw *store.Writer, p *pb.Pass, versions []hlc.Timestamp, r store.Range) {
	from, _ := slices.BinarySearch(versions, r.After+1)
	if to, _ := slices.BinarySearch(versions, r.UpTo+1); from < to {
		sw.SetRow(store.Rollbacks, table.TargetRows(p)+r.UpTo.String(), table.ListOf(versions[from:to]))
	}
}

// candidates yields the group's targets above its cursor, ascending, among other changes.
func (w *worker) candidates(ctx context.Context, holds func(key string) bool) (iter.Seq2[*change.Change, error], error) {
	g, after, plan := w.replica.Store(), hlc.Timestamp(w.tally.GetCursor()), &pb.Pass{Id: w.req.GetPass().GetId(), Dry: true}
	if planned, err := table.ReadTally(g, plan); err != nil || !planned.GetDone() || !planned.GetListed() {
		return w.set.Candidates(ctx, w.job, g, holds, after), err
	}
	return func(yield func(*change.Change, error) bool) {
		prefix := table.TargetRows(plan)
		for version, err := range table.Listed(g.Rows(store.Rollbacks, prefix, prefix+(after+1).String())) {
			var c *change.Change
			if err == nil && version > after {
				c, err = target.Own(g, holds, version)
				err = cmp.Or(err, w.job.Step(ctx))
			}
			if (c != nil || err != nil) && !yield(c, err) || err != nil {
				return
			}
		}
	}, nil
}
