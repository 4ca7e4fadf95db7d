// Package table is what rollbacks keep in store.Rollbacks: the names of the rows, which are stored,
// the fence by which a group stops work, and ranges of rows for a trace.
package table

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/strict"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/system/setting"
	"github.com/harbor-mutual/recant/recantpb"
)

// IDPrefix begins each rollback's ID, and so its rows.
const IDPrefix = "rb-"

// PassRows begins all the rows of a pass.
func PassRows(p *pb.Pass) string {
	if p.GetDry() {
		return p.GetId() + "/p"
	}
	return p.GetId() + "/r"
}

// TallyRow holds a pb.Tally, in each group with targets.
func TallyRow(p *pb.Pass) string { return PassRows(p) + "t" }

// DecisionRows holds pb.Decisions, by stamp.
func DecisionRows(p *pb.Pass) string { return PassRows(p) + "d" }

// TargetRows holds the versions of a plan's targets, by the cursor that passed them.
func TargetRows(p *pb.Pass) string { return PassRows(p) + "v" }

// TraceRows begins the rows of the trace's driver, in the group of the rollback's record.
func TraceRows(p *pb.Pass) string {
	if hasSecondRows(p) {
		return PassRows(p) + "Y"
	}
	return PassRows(p) + "y"
}

// IndexRows begins the rows of a group's part of the trace, which are its conflict index.
func IndexRows(p *pb.Pass) string {
	if hasSecondRows(p) {
		return PassRows(p) + "I"
	}
	return PassRows(p) + "i"
}

// hasSecondRows reports whether a trace lies beside any that was made by the rules before format 4.
func hasSecondRows(p *pb.Pass) bool { return FollowsRepairs(p) || p.GetDry() && p.GetAgain() }

// AsBeforeFormat4 is set only by tests, and while no node runs. Nodes then leave the rows that releases up to 0.3.0 left.
var AsBeforeFormat4 bool

// FollowsRepairs reports whether a pass is traced by the rules of format 4. Those make no difference to a plan, which has no resolves.
func FollowsRepairs(p *pb.Pass) bool { return p.GetRepairs() && !p.GetDry() }

// NewestIndex returns a real pass's conflict index of format 4 or, until the group has begun to save that, the earlier one.
func NewestIndex(r *replica.Replica, id string) (Space, error) {
	begun, err := SpaceOf(r, IndexRows(&pb.Pass{Id: id, Repairs: true})).HasRows()
	return SpaceOf(r, IndexRows(&pb.Pass{Id: id, Repairs: begun})), err
}

// CaughtUpRow says that a group's conflict index of format 4 has come as far as the earlier one. A group with no earlier one lacks it.
func CaughtUpRow(id string) string { return id + "/c" }

// Release 0.1.0 traced by other rules, so its traces are made again from history.

// OldTraceRows begins its trace, in the group of the rollback's record. It matters only whether a pass has one.
func OldTraceRows(p *pb.Pass) string { return PassRows(p) + "x" }

// HasOldTrace is for the group of the rollback's record.
func HasOldTrace(r *replica.Replica, p *pb.Pass) (bool, error) {
	return SpaceOf(r, OldTraceRows(p)).HasRows()
}

// FormerTraceRows begins the driver's rows of the trace that a pass had under the rules before its own.
func FormerTraceRows(p *pb.Pass) string {
	if FollowsRepairs(p) {
		return TraceRows(&pb.Pass{Id: p.GetId()})
	}
	return OldTraceRows(p)
}

// RulesSinceRow holds, beside such a trace, the moment from which the pass has been reviewed by its own rules.
func RulesSinceRow(p *pb.Pass) string { return FormerTraceRows(p) + "/since" }

// OldFiledRow is another that it kept there. Nothing reads it.
func OldFiledRow(p *pb.Pass) string { return PassRows(p) + "f" }

// OldIndexRows begins its copy of a group's spans. Nothing reads it.
func OldIndexRows(p *pb.Pass) string { return PassRows(p) + "c" }

// IndexList holds, by rollback, the moment of the last save to its real conflict index.
const IndexList = "docket/"

// MarkingRow lists, with spaces between, the plans that a group has been told to mark for. Those whose MarkOrderRow says that they have ended no longer count.
const MarkingRow = "marking"

// MarkOrderRow holds the last order about a plan's marks that a group has obeyed. Before format 6 there is a row only for their end, with no version.
func MarkOrderRow(id string) string { return id + "/m" }

// MarkOrderValue returns that row's value.
func MarkOrderValue(o *pb.MarkOrder) []byte {
	value := []byte{0}
	if o.GetEnded() {
		value[0] = 1
	}
	if o.GetVersion() == 0 {
		return value
	}
	return binary.BigEndian.AppendUint64(value, o.GetVersion())
}

// ReadMarkOrder returns nil if there is no such row.
func ReadMarkOrder(rows Reader, id string) (*pb.MarkOrder, error) {
	value, err := rows.Row(store.Rollbacks, MarkOrderRow(id))
	if value == nil {
		return nil, err
	}
	o := &pb.MarkOrder{Id: id, Ended: value[0] == 1}
	if len(value) > 1 {
		o.Version = uint64(VersionIn(value[1:]))
	}
	return o, nil
}

// SettledRow holds a resolution's pb.Settled, in each group.
func SettledRow(job string) string { return job + "/t" }

// SkipRows holds each chunk's pb.Skips, by the last key in them.
func SkipRows(job string) string { return job + "/s" }

// ResolveRows holds, by key, the version of a rollback's latest resolve. It lacks those made before format 3.
func ResolveRows(id string) string { return id + "/z" }

// NoteResolve adds a resolve that has just been appended to those rows.
func NoteResolve(w *store.Writer, c *change.Change) {
	w.SetRow(store.Rollbacks, ResolveRows(c.Rollback)+c.Key, VersionValue(c.Version))
}

// FenceRow holds the newest version of a rollback's or a resolution's record that the group has acted on.
func FenceRow(id string) string { return id + "/f" }

// UndoerRows has, in the group of a rollback's record, a row for each rollback that aims at its reverts.
func UndoerRows(id string) string { return id + "/u" }

// SuspensionRow holds the version of the suspension's record that the group last obeyed.
func SuspensionRow(actor string) string { return "suspension/" + actor }

// Reader is a store.Group or a store.Writer.
type Reader interface {
	Row(t store.Table, key string) ([]byte, error)
}

// ReadTally returns an empty tally if the pass has not begun.
func ReadTally(rows Reader, p *pb.Pass) (*pb.Tally, error) {
	value, err := rows.Row(store.Rollbacks, TallyRow(p))
	if err != nil {
		return nil, err
	}
	tally := &pb.Tally{}
	return tally, strict.Unmarshal(value, tally)
}

// SetMessage writes a row, unless the message is empty.
func SetMessage(sw *store.Writer, row string, m interface{ MarshalVT() ([]byte, error) }) error {
	value, err := m.MarshalVT()
	if len(value) > 0 {
		sw.SetRow(store.Rollbacks, row, value)
	}
	return err
}

// VersionValue returns a row's value for ReadVersion.
func VersionValue(version hlc.Timestamp) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(version))
}

// VersionIn is the inverse of VersionValue.
func VersionIn(value []byte) hlc.Timestamp { return hlc.Timestamp(binary.BigEndian.Uint64(value)) }

// ReadVersion returns zero if there is no such row.
func ReadVersion(rows Reader, row string) (hlc.Timestamp, error) {
	value, err := rows.Row(store.Rollbacks, row)
	if value == nil {
		return 0, err
	}
	return VersionIn(value), nil
}

// Obeyed reports whether a group has followed the order that a version of a system record gave, or a newer one. row remembers the version.
func Obeyed(rows Reader, row string, order hlc.Timestamp) (bool, error) {
	obeyed, err := ReadVersion(rows, row)
	return obeyed >= order, err
}

// Fence makes a group refuse the work of a rollback's or a resolution's orders before one.
func Fence(ctx context.Context, r *replica.Replica, id string, order hlc.Timestamp) error {
	return setting.Once(ctx, r,
		func(v setting.View) (bool, error) { return Obeyed(v, FenceRow(id), order) },
		func(w *store.Writer) { NoteOrder(w, FenceRow(id), order) })
}

// ChunkKeys keeps the group's write lock for about a millisecond.
const ChunkKeys = 200

// ErrSuperseded says that a cursor had moved on by the time that a chunk was to be written.
var ErrSuperseded = errors.New("another call has written this chunk")

var errFenced = recantpb.Errorf(recantpb.Code_CODE_VERSION_MISMATCH, "the rollback has been paused or cancelled")

// PassFence refuses work that a newer order has overtaken, and otherwise puts what follows in the
// fragment above the order. Writing the row each time keeps it in memory, so that the next chunk
// does not search the disk for it under the write lock.
func PassFence(w *store.Writer, id string, order hlc.Timestamp) error {
	if fenced, err := CheckFence(w, id, order); err != nil || fenced != nil {
		return cmp.Or[error](err, fenced)
	}
	NoteOrder(w, FenceRow(id), order)
	return nil
}

// CheckFence is the part of PassFence that writes nothing.
func CheckFence(rows Reader, id string, order hlc.Timestamp) (*recantpb.Error, error) {
	if fence, err := ReadVersion(rows, FenceRow(id)); err != nil || fence <= order {
		return nil, err
	}
	return errFenced, nil
}

// NoteOrder makes Obeyed true, and puts what follows in the fragment above the order.
func NoteOrder(w *store.Writer, row string, order hlc.Timestamp) {
	w.Raise(order)
	w.SetRow(store.Rollbacks, row, VersionValue(order))
}

// Space is the rows under one prefix, as a trace.Rows.
type Space struct {
	replica *replica.Replica
	prefix  string
	scanned interface {
		Rows(t store.Table, prefix, from string) iter.Seq2[store.Row, error]
	}
}

// SpaceOf returns the rows under a prefix.
func SpaceOf(r *replica.Replica, prefix string) Space { return Space{r, prefix, r.Store()} }

// In returns a space whose scans use a view of its group.
func (s Space) In(view store.View) Space {
	s.scanned = view
	return s
}

// Scan implements trace.Rows.
func (s Space) Scan(prefix, from string) iter.Seq2[store.Row, error] {
	return func(yield func(store.Row, error) bool) {
		for row, err := range s.scanned.Rows(store.Rollbacks, s.prefix+prefix, s.prefix+from) {
			if err == nil {
				row.Key = row.Key[len(s.prefix):]
			}
			if !yield(row, err) {
				return
			}
		}
	}
}

// HasRows reports whether the space has any.
func (s Space) HasRows() (bool, error) {
	for _, err := range s.Scan("", "") {
		return true, err
	}
	return false, nil
}

// A fragment of 256 rows or 128 KiB takes each replica about a millisecond to apply, and to follow for its marks.
const (
	rowsPerFragment   = 256
	fragmentRowBytes  = 128 << 10
	fragmentsInFlight = 4
)

// Save implements trace.Rows.
func (s Space) Save(ctx context.Context, rows []store.Row) error {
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
			return s.replica.Update(ctx, replica.Derived, func(w *store.Writer) error {
				for _, row := range chunk {
					w.SetRow(store.Rollbacks, s.prefix+row.Key, row.Value)
				}
				return nil
			})
		})
	}
	return updates.Wait()
}

// Raise implements trace.Rows.
func (s Space) Raise(ctx context.Context, row store.Row) error {
	return s.RaiseAll(ctx, []store.Row{row})
}

// raisedAtOnce rows are each read under the write lock.
const raisedAtOnce = 64

// RaiseAll is Raise for any number of rows.
func (s Space) RaiseAll(ctx context.Context, rows []store.Row) error {
	for some := range slices.Chunk(rows, raisedAtOnce) {
		err := s.replica.Update(ctx, replica.Derived, func(w *store.Writer) error {
			for _, row := range some {
				if stored, err := w.Row(store.Rollbacks, s.prefix+row.Key); err != nil {
					return err
				} else if bytes.Compare(stored, row.Value) < 0 {
					w.SetRow(store.Rollbacks, s.prefix+row.Key, row.Value)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// LacksRoom implements trace.Rows.
func (Space) LacksRoom(err error) bool { return replica.LacksRoom(err) }
