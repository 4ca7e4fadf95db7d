package rollback

import (
	"cmp"
	"context"
	"encoding/binary"
	"iter"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/replica"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// The names of the rows in store.Rollbacks. They are stored.

func passRows(p *pb.Pass) string {
	if p.GetDry() {
		return p.GetId() + "/p"
	}
	return p.GetId() + "/r"
}

// tallyRow holds a pb.Tally, in each group with targets.
func tallyRow(p *pb.Pass) string { return passRows(p) + "t" }

// decisionRows, followed by a stamp, holds pb.Decisions.
func decisionRows(p *pb.Pass) string { return passRows(p) + "d" }

// traceRows begins the trace's own rows, in the rollback's home.
func traceRows(p *pb.Pass) string { return passRows(p) + "x" }

// filedRow, in the rollback's home, holds the moment up to which all the dockets can be read.
func filedRow(p *pb.Pass) string { return passRows(p) + "f" }

// docketRows begins a group's copy of the trace's rows, for those of its keys that have been listed.
func docketRows(p *pb.Pass) string { return passRows(p) + "c" }

// docketIndex, followed by a rollback's ID, holds the moment of the last delivery to its real docket.
const docketIndex = "docket/"

// settledRow holds a resolution's pb.Settled, in each group.
func settledRow(job string) string { return job + "/t" }

// skipRows, followed by the last key that a chunk skipped, holds that chunk's pb.Skips.
func skipRows(job string) string { return job + "/s" }

// fenceRow holds the newest version of a rollback's or a resolution's record that the group has acted on.
func fenceRow(id string) string { return id + "/f" }

// suspensionRow holds the version of the suspension's record that the group last obeyed.
func suspensionRow(actor string) string { return "suspension/" + actor }

// rowReader is a store.Group or a store.Writer.
type rowReader interface {
	Row(t store.Table, key string) ([]byte, error)
}

func readTally(rows rowReader, p *pb.Pass) (*pb.Tally, error) {
	value, err := rows.Row(store.Rollbacks, tallyRow(p))
	if err != nil {
		return nil, err
	}
	tally := &pb.Tally{}
	return tally, tally.UnmarshalVT(value)
}

func readVersion(rows rowReader, row string) (hlc.Timestamp, error) {
	value, err := rows.Row(store.Rollbacks, row)
	if value == nil {
		return 0, err
	}
	return hlc.Timestamp(binary.BigEndian.Uint64(value)), nil
}

// obey makes a group follow an order that a version of a system record gave, unless it has followed
// that version or a newer one: messages can be late or repeated. row remembers the version.
func obey(ctx context.Context, r *replica.Replica, row string, order hlc.Timestamp, also func(*store.Writer)) error {
	if obeyed, err := readVersion(r.Store(), row); err != nil || obeyed >= order {
		return err
	}
	return r.Update(ctx, replica.Foreground, func(w *store.Writer) error {
		if obeyed, err := readVersion(w, row); err != nil || obeyed >= order {
			return err
		}
		noteOrder(w, row, order)
		also(w)
		return nil
	})
}

var errFenced = recantpb.Errorf(recantpb.Code_CODE_VERSION_MISMATCH, "the rollback has been paused or cancelled")

// passFence refuses work that a newer order has overtaken, and otherwise puts what follows in the
// fragment above the order. Writing the row each time keeps it in memory, so that the next chunk
// does not search the disk for it under the write lock.
func passFence(w *store.Writer, id string, order hlc.Timestamp) error {
	if fence, err := readVersion(w, fenceRow(id)); err != nil || fence > order {
		return cmp.Or[error](err, errFenced)
	}
	noteOrder(w, fenceRow(id), order)
	return nil
}

func noteOrder(w *store.Writer, row string, order hlc.Timestamp) {
	w.Raise(order)
	w.SetRow(store.Rollbacks, row, binary.BigEndian.AppendUint64(nil, uint64(order)))
}

// rowSpace is the rows under one prefix, as a trace.Rows.
type rowSpace struct {
	replica *replica.Replica
	prefix  string
}

func (s rowSpace) Scan(prefix, from string) iter.Seq2[store.Row, error] {
	return func(yield func(store.Row, error) bool) {
		for row, err := range s.replica.Store().Rows(store.Rollbacks, s.prefix+prefix, s.prefix+from) {
			if err == nil {
				row.Key = row.Key[len(s.prefix):]
			}
			if !yield(row, err) {
				return
			}
		}
	}
}

// A fragment of 1,024 rows or 128 KiB holds the group's write lock for well under a millisecond.
const (
	rowsPerFragment   = 1024
	fragmentRowBytes  = 128 << 10
	fragmentsInFlight = 4
)

func (s rowSpace) Save(ctx context.Context, rows []store.Row) error {
	updates, ctx := errgroup.WithContext(ctx)
	updates.SetLimit(fragmentsInFlight)
	for len(rows) > 0 {
		n := 0
		for size := 0; n < min(len(rows), rowsPerFragment) && size < fragmentRowBytes; n++ {
			size += len(rows[n].Key) + len(rows[n].Value)
		}
		chunk := rows[:n]
		rows = rows[n:]
		updates.Go(func() error {
			return s.replica.Update(ctx, replica.Bulk, func(w *store.Writer) error {
				for _, row := range chunk {
					w.SetRow(store.Rollbacks, s.prefix+row.Key, row.Value)
				}
				return nil
			})
		})
	}
	return updates.Wait()
}
