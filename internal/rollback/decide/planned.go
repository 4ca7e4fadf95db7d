package decide

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"iter"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/codec"
)

// A selector that no index serves reads all of its range to find its targets. So a plan lists their versions,
// in a row for each chunk, and its real pass reads only those.

// listTargets writes the row of the targets up to a cursor, each as the gap from the one before, and returns the rest.
func listTargets(sw *store.Writer, p *pb.Pass, versions []hlc.Timestamp, cursor hlc.Timestamp) (rest []hlc.Timestamp) {
	n, _ := slices.BinarySearch(versions, cursor+1)
	var row []byte
	var last hlc.Timestamp
	for _, version := range versions[:n] {
		row, last = binary.AppendUvarint(row, uint64(version-last)), version
	}
	if n > 0 {
		sw.SetRow(store.Rollbacks, table.TargetRows(p)+cursor.String(), row)
	}
	return versions[n:]
}

// candidates yields the group's targets above its cursor, ascending, among other changes.
func (w *worker) candidates(ctx context.Context, holds func(key string) bool) (iter.Seq2[*change.Change, error], error) {
	g, after, plan := w.replica.Store(), hlc.Timestamp(w.tally.GetCursor()), &pb.Pass{Id: w.req.GetPass().GetId(), Dry: true}
	if planned, err := table.ReadTally(g, plan); err != nil || !planned.GetDone() || !planned.GetListed() {
		return w.set.Candidates(ctx, w.job, g, holds, after), err
	}
	return func(yield func(*change.Change, error) bool) {
		prefix := table.TargetRows(plan)
		for row, err := range g.Rows(store.Rollbacks, prefix, prefix+(after+1).String()) {
			r := codec.NewReader(row.Value)
			for version := hlc.Timestamp(0); err == nil && r.More(); {
				if version += hlc.Timestamp(r.Uvarint()); r.Failed() {
					err = codec.Damaged("the row %q is malformed", row.Key)
				} else if version > after {
					// A group that was made from another has all of that one's lists, and may or may not have all its history.
					c, readErr := g.Change(version)
					if readErr == nil && holds(c.Key) && !yield(c, nil) {
						return
					}
					if err = w.job.Step(ctx); !errors.Is(readErr, store.ErrNoVersion) {
						err = cmp.Or(readErr, err)
					}
				}
			}
			if err != nil {
				yield(nil, err)
				return
			}
		}
	}, nil
}
