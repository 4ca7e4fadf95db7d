package records

import (
	"context"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/recantpb"
)

// Only a group's leader knows its open conflicts, and a snapshot is read from any replica. But the leaders give the
// snapshot its cut, and say with that whether they have any. Only then are they asked about the keys that were read.

// Marker knows the open conflicts of the groups that a node leads.
type Marker interface {
	// Mark fills in the OpenConflicts of some of a group's records.
	Mark(*replica.Replica, []*recantpb.Record) error
	// MayMark is false only if Mark would do nothing. It reads no row.
	MayMark(*replica.Replica) bool
}

type noMarks struct{}

func (noMarks) Mark(*replica.Replica, []*recantpb.Record) error { return nil }
func (noMarks) MayMark(*replica.Replica) bool                   { return false }

// MarkWith has m mark every read of the present. It must be called before the node runs.
func (s *Records) MarkWith(m Marker) { s.marker = m }

// leadersTellMarks is false in format 2, whose nodes lack the calls.
func (s *Records) leadersTellMarks() bool { return s.router.Layout().ActiveFormat() >= cluster.Format3 }

// snapshot returns the time that a caller asked for or, with none, a cut of the groups and whether its records need AddMarks.
func (s *Records) snapshot(ctx context.Context, groups []cluster.GroupID, after, asked hlc.Timestamp) (_ hlc.Timestamp, marked bool, _ error) {
	if asked != 0 {
		return asked, false, s.router.Clock().Admit(ctx, asked)
	}
	if !s.leadersTellMarks() {
		cut, err := s.router.Now(ctx, groups, after)
		return cut, false, err
	}
	cut, stamps, err := route.Cut(ctx, s.router, s.markedStamp, groups, after)
	for _, stamp := range stamps {
		marked = marked || stamp.GetMarked()
	}
	return cut, marked, err
}

func (s *Records) confirmMarkedStamp(ctx context.Context, r *replica.Replica, _ *wire.Stamp) (*wire.MarkedStamp, error) {
	stamp, err := r.Confirm(ctx)
	return &wire.MarkedStamp{At: uint64(stamp), Marked: s.marker.MayMark(r)}, err
}

// AddMarks gives some records the conflicts that are open on their keys now.
func (s *Records) AddMarks(ctx context.Context, caller string, records []*recantpb.Record) error {
	if !s.leadersTellMarks() {
		return nil
	}
	keys := make([]string, len(records))
	for i, record := range records {
		keys[i] = record.Key
	}
	replies, err := route.Replan(func() (map[cluster.GroupID]*recantpb.GetResponse, error) {
		reqs := map[cluster.GroupID]*wire.Reads{}
		for _, p := range s.splitKeys(keys) {
			reqs[p.group] = &wire.Reads{Keys: pick(keys, p.items), Caller: caller, Bulk: isBulk(ctx, len(keys))}
		}
		return s.marks.CallAll(ctx, reqs)
	})
	open := map[string][]string{}
	for _, reply := range replies {
		for _, marked := range reply.GetRecords() {
			open[marked.Key] = marked.OpenConflicts
		}
	}
	for _, record := range records {
		record.OpenConflicts = open[record.Key]
	}
	return err
}

// findMarks replies with those of the keys that have an open conflict.
func (s *Records) findMarks(ctx context.Context, r *replica.Replica, req *wire.Reads) (*recantpb.GetResponse, error) {
	if _, err := r.Confirm(ctx); err != nil {
		return nil, err
	}
	records := make([]*recantpb.Record, len(req.Keys))
	for i, key := range req.Keys {
		records[i] = &recantpb.Record{Key: key}
	}
	err := s.paced(ctx, req, func() error { return s.marker.Mark(r, records) })
	return &recantpb.GetResponse{Records: slices.DeleteFunc(records, func(r *recantpb.Record) bool { return len(r.OpenConflicts) == 0 })}, err
}
