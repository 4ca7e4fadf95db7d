package records

import (
	"context"
	"slices"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/replication/wire"
	"github.com/harbor-mutual/recant/internal/sched/admit"
	"github.com/harbor-mutual/recant/recantpb"
)

// Only a group's leader is sure to have the latest marks, and a snapshot is read from any replica. But the leaders give the
// snapshot its cut, and with that the marks of its keys. A scan has no keys yet, so it asks again if they hold any mark.

// Marker knows the open conflicts of a node's replicas.
type Marker interface {
	// Mark fills in the OpenConflicts of some of a group's records.
	Mark(*replica.Replica, []*recantpb.Record) error
	// MarkedIn returns, by place, a marked record for each of some scans and lookups that read any of a group's.
	MarkedIn(context.Context, *replica.Replica, *wire.DeclaredScans) (map[uint32]*recantpb.Record, error)
	// MayMark is false only if Mark would do nothing. It reads no row.
	MayMark(*replica.Replica) bool
	// BearsOnMarks reports whether a row of the rollbacks' table may change any.
	BearsOnMarks(row string) bool
	// AwaitSettled waits for a proposal that has resolves, and takes their keys' marks off.
	AwaitSettled(context.Context, *replica.Replica, *replica.Proposal, []Settled) error
}

type noMarks struct{}

func (noMarks) Mark(*replica.Replica, []*recantpb.Record) error { return nil }
func (noMarks) BearsOnMarks(string) bool                        { return false }
func (noMarks) MayMark(*replica.Replica) bool                   { return false }

func (noMarks) MarkedIn(context.Context, *replica.Replica, *wire.DeclaredScans) (map[uint32]*recantpb.Record, error) {
	return nil, nil
}

func (noMarks) AwaitSettled(ctx context.Context, _ *replica.Replica, p *replica.Proposal, _ []Settled) error {
	return p.Wait(ctx)
}

// MarkWith has m mark every read of the present. It must be called before the node runs.
func (s *Records) MarkWith(m Marker) { s.marker = m }

// leadersMarks are the leaders' replies to one question.
type leadersMarks map[cluster.GroupID]*wire.MarkedStamp

// any reports whether some key may have an open conflict, even one that was not asked about.
func (l leadersMarks) any() bool {
	for _, reply := range l {
		if reply.GetMarked() {
			return true
		}
	}
	return false
}

func (l leadersMarks) addTo(records []*recantpb.Record) {
	open := map[string][]string{}
	for _, reply := range l {
		for _, marked := range reply.GetOpen() {
			open[marked.Key] = marked.OpenConflicts
		}
	}
	for _, record := range records {
		record.OpenConflicts = open[record.Key]
	}
}

// snapshot returns the time that a caller asked for or, with none, a cut of the parts' groups and the marks of their keys.
// It asks for the parts again after a split.
func (s *Records) snapshot(ctx context.Context, keys []string, parts func() []part, after, asked hlc.Timestamp) (hlc.Timestamp, leadersMarks, error) {
	if asked != 0 {
		return asked, nil, s.router.Clock().Admit(ctx, asked)
	}
	return s.askLeaders(ctx, admit.TicketOf(ctx).Caller(), keys, parts, after)
}

func (s *Records) askLeaders(ctx context.Context, caller string, keys []string, parts func() []part, after hlc.Timestamp) (hlc.Timestamp, leadersMarks, error) {
	return route.Cut(ctx, s.router, s.marks, after, func() map[cluster.GroupID]*wire.Reads {
		reqs := map[cluster.GroupID]*wire.Reads{}
		for _, p := range parts() {
			reqs[p.group] = &wire.Reads{Keys: pick(keys, p.items), Caller: caller, Bulk: len(keys) > 0 && isBulk(ctx, len(keys))}
		}
		return reqs
	})
}

// AddMarks gives some records the conflicts that are open on their keys now.
func (s *Records) AddMarks(ctx context.Context, caller string, records []*recantpb.Record) error {
	keys := make([]string, len(records))
	for i, record := range records {
		keys[i] = record.Key
	}
	_, marks, err := s.askLeaders(ctx, caller, keys, func() []part { return s.splitKeys(keys) }, 0)
	marks.addTo(records)
	return err
}

// findMarks replies with a confirmed stamp, and those of the keys that have an open conflict.
func (s *Records) findMarks(ctx context.Context, r *replica.Replica, req *wire.Reads) (*wire.MarkedStamp, error) {
	_, err := r.Confirm(ctx)
	if err == nil && len(req.Keys) > 0 {
		err = s.router.ReachPresent(ctx, r, req.Keys)
	}
	resp := &wire.MarkedStamp{At: uint64(r.Store().Applied().Stamp), Marked: s.marker.MayMark(r)}
	if err != nil || !resp.Marked || len(req.Keys) == 0 {
		return resp, err
	}
	room, records := make([]recantpb.Record, len(req.Keys)), make([]*recantpb.Record, len(req.Keys))
	for i, key := range req.Keys {
		room[i].Key, records[i] = key, &room[i]
	}
	err = s.paced(ctx, req, func() error { return s.marker.Mark(r, records) })
	resp.Open = slices.DeleteFunc(records, func(r *recantpb.Record) bool { return len(r.OpenConflicts) == 0 })
	return resp, err
}

// scansAtOnce bound a request that goes to every group.
const scansAtOnce = 256

// MarkedIn returns, for each of some scans and lookups, a record that it read and that has a mark now or has since been put right, or nil.
// For a caller that is blind to the past it may also return one that a lookup could have read, as the truth would tell what that record held.
func (s *Records) MarkedIn(ctx context.Context, caller string, blind bool, scans []*recantpb.ScanRange) ([]*recantpb.Record, error) {
	if blind && !s.router.Layout().Has(format.BlindLookups) {
		scans, blind = slices.Clone(scans), false
		for i, scan := range scans {
			if scan.Field != "" {
				scans[i] = &recantpb.ScanRange{Prefix: scan.Prefix, AsOf: scan.AsOf}
			}
		}
	}
	first := make([]*recantpb.Record, len(scans))
	for from := 0; from < len(scans); from += scansAtOnce {
		replies, err := s.markedScans.CallEvery(ctx, &wire.DeclaredScans{Scans: scans[from:min(from+scansAtOnce, len(scans))], Caller: caller, Blind: blind})
		if err != nil {
			return nil, err
		}
		for _, reply := range replies {
			for i, record := range reply.GetFirst() {
				if held := &first[from+int(i)]; *held == nil || record.Key < (*held).Key {
					*held = record
				}
			}
		}
	}
	return first, nil
}

func (s *Records) findMarkedScans(ctx context.Context, r *replica.Replica, req *wire.DeclaredScans) (_ *wire.MarkedScans, err error) {
	if _, err := r.Confirm(ctx); err != nil {
		return nil, err
	}
	resp := &wire.MarkedScans{Marked: s.marker.MayMark(r)}
	resp.First, err = s.marker.MarkedIn(ctx, r, req)
	return resp, err
}
