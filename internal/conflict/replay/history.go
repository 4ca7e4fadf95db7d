package replay

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/conflict/index"
	pb "github.com/harbor-mutual/recant/internal/conflict/replay/replaypb"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/system/fanout"
	"github.com/harbor-mutual/recant/recantpb"
)

// This file is what a group's leader tells a replay of its history.

// No answer about one key, range or search has more than mostAnswerBytes.
const mostAnswerBytes = 24 << 20

// view runs read on the group's conflict index and history, as of a scope's moment.
func (s *Replays) view(ctx context.Context, r *replica.Replica, scope *rollbackpb.Scope, read func(*index.View) error) error {
	if err := s.deps.Router.Reach(ctx, r, hlc.Timestamp(scope.GetAsOf())); err != nil {
		return err
	}
	job := s.deps.Budget.Start(budget.Rollback, scope.GetCaller())
	defer job.Pause()
	v, err := s.deps.Conflicts.Open(ctx, r, scope, job)
	if err != nil {
		return err
	}
	return read(v)
}

// room says when a reply is full, which it never is before its first answer.
type room struct {
	bytes int
	until time.Time
}

func (s *Replays) newRoom() room {
	return room{mostAnswerBytes / len(s.deps.Router.Layout().Ranges), time.Now().Add(fanout.CallWork)}
}

func (r *room) fullAfter(bytes int) bool {
	r.bytes -= bytes
	return r.bytes < 0 || time.Now().After(r.until)
}

func keysAsked(req *pb.LinesRequest) (keys []string) {
	for _, ask := range req.Asks {
		keys = append(keys, ask.Key)
	}
	return keys
}

func (s *Replays) handleLines(ctx context.Context, r *replica.Replica, req *pb.LinesRequest) (*pb.LinesResponse, error) {
	resp := &pb.LinesResponse{}
	return resp, s.view(ctx, r, req.Scope, func(v *index.View) error {
		left := s.newRoom()
		for _, ask := range req.Asks {
			reader := lineReader{View: v, key: ask.Key, line: &pb.Line{}}
			if err := reader.answer(ask); err != nil {
				return err
			}
			if resp.Lines = append(resp.Lines, reader.line); left.fullAfter(reader.bytes) {
				break
			}
		}
		return nil
	})
}

// lineReader answers one ask, and stops once that is too large.
type lineReader struct {
	*index.View
	key   string
	line  *pb.Line
	bytes int
}

// Past mostRepeatedBytes, an answer leaves out the moments that follow from a later one. Release 0.5.0 then asks for those again.
const mostRepeatedBytes = 64 << 10

// answer gives the latest moments that fit. The rest are asked for again.
func (l *lineReader) answer(ask *pb.Ask) error {
	if ask.Changes {
		if err := l.readChanges(hlc.Timestamp(ask.From)); err != nil {
			return err
		} else if l.bytes > mostAnswerBytes {
			l.line = &pb.Line{TooLarge: true}
		}
	}
	var last *pb.Entry
	for _, moment := range slices.Backward(ask.Moments) {
		implied := last != nil && last.Version <= moment && l.bytes > mostRepeatedBytes
		if implied || l.line.Base != nil && moment >= l.line.Base.Commit || l.bytes > mostAnswerBytes {
			continue
		}
		version, err := l.Group.VersionShown(l.key, hlc.Timestamp(moment))
		if err == nil && (last == nil || last.Version != uint64(version)) {
			last = &pb.Entry{Version: uint64(version)}
			last.Value, err = l.Value(version)
		}
		if err != nil {
			return err
		}
		if l.line.At == nil {
			l.line.At = map[uint64]*pb.Entry{}
		}
		l.line.At[moment], l.bytes = last, l.bytes+last.SizeVT()
	}
	return nil
}

func (l *lineReader) readChanges(from hlc.Timestamp) error {
	h, err := l.History(l.key)
	if err != nil || h.Began() == 0 && from == 0 {
		return err
	}
	asOf, began := l.AsOf.For(l.key), cmp.Or(h.Began(), hlc.Max)
	if l.line.Traced = h.Began() != 0; h.Open(asOf) {
		l.line.Onset = uint64(h.Onset(asOf))
	}
	version, err := l.Group.VersionAt(l.key, asOf)
	for l.line.Base = (&pb.Entry{}); err == nil && version != 0 && l.bytes <= mostAnswerBytes; {
		var c *change.Change
		if c, err = l.Change(version); err != nil {
			break
		}
		e := &pb.Entry{Version: uint64(version), Commit: uint64(c.Commit())}
		e.Value, err = l.Value(version)
		if version < began && c.Commit() <= cmp.Or(from, hlc.Max) {
			l.line.Base, l.bytes = e, l.bytes+len(e.Value)
			break
		}
		l.describe(e, c, h)
		l.line.Changes, l.bytes, version = append(l.line.Changes, e), l.bytes+e.SizeVT(), c.Prev
	}
	slices.Reverse(l.line.Changes)
	return err
}

func (l *lineReader) describe(e *pb.Entry, c *change.Change, h *trace.History) {
	e.Op, e.Target, e.Tainted, e.Overwrite = recantpb.Op(c.Op), l.Targets.Contains(c), h.TaintedSince(c.Version) != 0, c.Overwrite
	e.Own, e.Restores, e.Members, e.Shard = c.Rollback == l.Pass.GetId(), uint64(c.Restores), uint32(c.Members), c.Txn.Shard
	if e.Target || c.Op == change.Revert {
		return
	}
	e.Reads = change.RefProtos(c.Reads)
	for _, scan := range c.Scans {
		e.Scans = append(e.Scans, scan.Proto())
	}
	if c.Intent.Name != change.ByReplay {
		e.Intent = c.Intent.Proto()
	} else if e.Own {
		e.Run = c.Run
	}
}

func (s *Replays) handleTraced(ctx context.Context, r *replica.Replica, req *pb.TracedRequest) (*pb.TracedResponse, error) {
	resp := &pb.TracedResponse{}
	return resp, s.view(ctx, r, req.Scope, func(v *index.View) error {
		left := s.newRoom()
		for _, wanted := range req.Ranges {
			found, scan, bytes := &pb.Keys{}, change.ScanOf(wanted), 0
			for h, err := range v.Traced(scan.Prefix, scan.After) {
				if err != nil {
					return err
				}
				place := scan.Place(h.Key)
				if found.TooLarge = len(found.Keys) > mostChanges/len(s.deps.Router.Layout().Ranges) || bytes > mostAnswerBytes; place > 0 || found.TooLarge {
					break
				} else if place == 0 {
					found.Keys, bytes = append(found.Keys, h.Key), bytes+len(h.Key)
				}
			}
			withSpans := len(found.Keys)
			for row, err := range table.ReadSways(v.Group, table.SwayRows(v.Pass.GetId())+scan.Prefix) { // for a replay that release 0.5.0 runs
				if err != nil {
					return err
				} else if found.TooLarge = found.TooLarge || bytes > mostAnswerBytes; found.TooLarge {
					break
				} else if _, traced := slices.BinarySearch(found.Keys[:withSpans], row.Key); !traced && scan.Place(row.Key) == 0 {
					found.Keys, bytes = append(found.Keys, row.Key), bytes+len(row.Key)
				}
			}
			if found.TooLarge {
				found.Keys = nil
			}
			if resp.Ranges = append(resp.Ranges, found); left.fullAfter(bytes) {
				break
			}
		}
		return nil
	})
}

func (s *Replays) handleReaders(ctx context.Context, r *replica.Replica, req *pb.ReadersRequest) (*pb.ReadersResponse, error) {
	resp := &pb.ReadersResponse{}
	return resp, s.view(ctx, r, req.Scope, func(v *index.View) error {
		span, versions, bytes := store.Range{After: v.AsOf.At, UpTo: v.AsOf.At}, []hlc.Timestamp{recantpb.NeverExisted}, 0
		for _, w := range req.Watches {
			span.After = min(span.After, hlc.Timestamp(w.After))
			for _, version := range w.Versions {
				versions = append(versions, hlc.Timestamp(version))
			}
		}
		slices.Sort(versions)
		find := func(key string) (int, bool) {
			return slices.BinarySearchFunc(req.Watches, key, func(w *pb.Watch, key string) int { return cmp.Compare(w.Key, key) })
		}
		note := func(watch int, c *change.Change) {
			if resp.TooLarge = bytes > mostAnswerBytes; !resp.TooLarge && uint64(c.Commit()) > req.Watches[watch].After && !v.Targets.Contains(c) {
				resp.Readers, bytes = append(resp.Readers, &pb.Reader{Watch: uint32(watch), Key: string([]byte(c.Key)), Commit: uint64(c.Commit())}), bytes+len(c.Key)+changeBytes
			}
		}
		pace := func() error { return v.Job.Step(ctx) }
		for c, err := range v.Group.ReadersOf(slices.Compact(versions), span, pace) {
			if err != nil {
				return err
			}
			for _, read := range c.Reads {
				if watch, found := find(read.Key); found {
					note(watch, c)
				}
			}
		}
		for c, err := range v.Group.Scanners(span, pace) {
			if err != nil {
				return err
			}
			for _, scan := range c.Scans {
				for watch, _ := find(scan.Prefix); watch < len(req.Watches) && scan.Place(req.Watches[watch].Key) <= 0; watch++ {
					if scan.Place(req.Watches[watch].Key) == 0 {
						note(watch, c)
					}
				}
			}
		}
		return nil
	})
}
