package rollback

import (
	"cmp"
	"context"
	"fmt"

	"github.com/harbor-mutual/recant/internal/budget"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replica"
	"github.com/harbor-mutual/recant/internal/rollback/review"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// ListConflicts returns a page of the conflict list, in key order. The first page covers every
// change acknowledged before the call, and the later ones are as of the same moment.
func (s *Rollbacks) ListConflicts(ctx context.Context, by records.Author, req *recantpb.ListConflictsRequest) (*recantpb.ListConflictsResponse, error) {
	if recantpb.ConflictKind_name[int32(req.GetKind())] == "" || recantpb.ConflictState_name[int32(req.GetState())] == "" {
		return nil, recantpb.Invalidf("the kind must be edited or derived, and the state open or resolved")
	}
	if err := recantpb.CheckText("prefix", req.GetPrefix(), recantpb.MaxKeyBytes); err != nil {
		return nil, err
	}
	filter := req.Filter()
	query, err := filter.MarshalVT()
	if err != nil {
		return nil, err
	}
	l, err := s.openTraced(ctx, by.After, req.GetId(), fmt.Appendf(query, "conflicts %d", req.GetAsOf()), req.GetCursor(), hlc.Timestamp(req.GetAsOf()))
	if err != nil {
		return nil, err
	}
	pageOf := s.pageOfTrace
	if review.NewFilter(filter).NeedsProfile() {
		pageOf = s.pageOfDockets
	}
	conflicts, next, err := pageOf(ctx, l.scope(filter, by), l.at.Key, pageRows(req.GetLimit()))
	if err != nil {
		return nil, err
	}
	return &recantpb.ListConflictsResponse{AsOf: uint64(l.at.AsOf), Conflicts: conflicts, Cursor: l.cursorAt(next)}, nil
}

// pageOfTrace is fillPage for a filter by kind, state and prefix alone.
func (s *Rollbacks) pageOfTrace(ctx context.Context, scope *pb.Scope, from string, limit uint32) ([]*recantpb.Conflict, string, error) {
	f := scope.GetFilter()
	return fillPage(from, limit, func(from string, limit uint32) ([]*recantpb.Conflict, string, error) {
		resp, err := s.conflicts.Call(ctx, s.homeGroup(scope.GetPass()), &pb.ConflictsRequest{
			Pass: scope.GetPass(), AsOf: scope.GetAsOf(), Kind: f.GetKind(), State: f.GetState(), Prefix: f.GetPrefix(),
			From: from, Limit: limit, Caller: scope.GetCaller(),
		})
		return resp.GetConflicts(), resp.GetNext(), err
	})
}

func (s *Rollbacks) handleConflicts(ctx context.Context, r *replica.Replica, req *pb.ConflictsRequest) (*pb.ConflictsResponse, error) {
	asOf := hlc.Timestamp(req.GetAsOf())
	t, err := s.savedTrace(ctx, r, req.GetPass(), asOf)
	if err != nil {
		return nil, err
	}
	// The list is part of the undo, and gets its share of the node.
	job := s.budget.Start(budget.Trace, req.GetCaller())
	defer job.Pause()
	resp := &pb.ConflictsResponse{}
	resp.Next, err = t.readPage(ctx, job, req.GetPrefix(), req.GetFrom(), asOf, req.GetLimit(), func(h *trace.History) int {
		if c := h.Conflict(asOf); c != nil && admits(req.GetKind(), c.GetKind()) && admits(req.GetState(), c.GetState()) {
			resp.Conflicts = append(resp.Conflicts, c)
		}
		return len(resp.Conflicts)
	})
	return resp, err
}

// GetConflict returns one entry of the conflict list, with a page of its flagged changes.
func (s *Rollbacks) GetConflict(ctx context.Context, by records.Author, req *recantpb.GetConflictRequest) (*recantpb.ConflictDetail, error) {
	key := req.GetKey()
	if err := recantpb.CheckText("key", key, recantpb.MaxKeyBytes); err != nil {
		return nil, err
	}
	l, err := s.openTraced(ctx, by.After, req.GetId(), fmt.Appendf(nil, "conflict %q", key), req.GetCursor(), 0)
	if err != nil {
		return nil, err
	}
	entry, err := s.entryOf(ctx, l, key)
	if err != nil {
		return nil, err
	}
	g, asOf := s.rt.Layout().GroupOf(key), uint64(l.at.AsOf)
	detail, err := s.examine.Call(ctx, g, &pb.ExamineRequest{Targets: l.rec.targets(), AsOf: asOf, Entry: entry, Caller: by.Subject, Brief: req.GetCursor() != ""})
	if err != nil {
		return nil, err
	}
	expand := &pb.ExpandRequest{Targets: l.rec.targets(), Key: key, AsOf: asOf, Limit: pageRows(req.GetLimit()), Caller: by.Subject}
	for _, versions := range entry.GetFlagged() {
		if after := max(versions.GetAfter(), uint64(l.at.Version)); after < versions.GetUpTo() {
			expand.Ranges = append(expand.Ranges, &pb.Range{After: after, UpTo: versions.GetUpTo()})
		}
	}
	page, err := s.expand.Call(ctx, g, expand)
	if err != nil {
		return nil, err
	}
	detail.Changes = page.GetChanges()
	if page.GetNext() != 0 {
		l.at.Version = hlc.Timestamp(page.GetNext() - 1)
		detail.Cursor = l.cursor()
	}
	return detail, nil
}

// entryOf returns what the trace knows of a key, which must be in the list.
func (s *Rollbacks) entryOf(ctx context.Context, l *list, key string) (*pb.ConflictResponse, error) {
	entry, err := s.conflict.Call(ctx, s.homeGroup(l.pass), &pb.ConflictRequest{Pass: l.pass, AsOf: uint64(l.at.AsOf), Key: key})
	if err == nil && entry.GetConflict() == nil {
		err = notListed(l.rec.ID, key)
	}
	return entry, err
}

func (s *Rollbacks) handleConflict(ctx context.Context, r *replica.Replica, req *pb.ConflictRequest) (*pb.ConflictResponse, error) {
	asOf := hlc.Timestamp(req.GetAsOf())
	t, err := s.savedTrace(ctx, r, req.GetPass(), asOf)
	if err != nil {
		return nil, err
	}
	h, err := trace.HistoryOf(t.rows, req.GetKey(), asOf)
	if err != nil {
		return nil, err
	}
	resp := &pb.ConflictResponse{Conflict: h.Conflict(asOf), Onset: uint64(h.Onset(asOf)), FirstTainted: uint64(h.FirstTainted(asOf))}
	for _, versions := range h.Flagged(asOf) {
		resp.Flagged = append(resp.Flagged, &pb.Range{After: uint64(versions.After), UpTo: uint64(versions.UpTo)})
	}
	return resp, nil
}

// handleExpand turns ranges of a key's versions into the changes in them that are not targets.
func (s *Rollbacks) handleExpand(ctx context.Context, r *replica.Replica, req *pb.ExpandRequest) (*pb.ExpandResponse, error) {
	if err := s.rt.Reach(ctx, r, hlc.Timestamp(req.GetAsOf())); err != nil {
		return nil, err
	}
	job := s.budget.Start(budget.ClassOfPage(req.GetLimit()), req.GetCaller())
	defer job.Pause()
	g, set := r.Store(), targetSet(req.GetTargets())
	resp, valueBytes := &pb.ExpandResponse{}, 0
	for _, versions := range req.GetRanges() {
		for found, err := range g.KeyVersions(req.GetKey(), store.Range{After: hlc.Timestamp(versions.GetAfter()), UpTo: hlc.Timestamp(versions.GetUpTo())}) {
			if err := cmp.Or(err, job.Step(ctx)); err != nil {
				return nil, err
			}
			c, err := g.Change(found.Version)
			if err != nil {
				return nil, err
			}
			if set.Contains(c) {
				continue
			}
			if len(resp.Changes) == int(req.GetLimit()) || valueBytes > recantpb.MaxPageBytes {
				resp.Next = uint64(found.Version)
				return resp, nil
			}
			value, err := g.Value(found.Version)
			if err != nil {
				return nil, err
			}
			shown := c.Proto(value)
			resp.Changes, valueBytes = append(resp.Changes, shown), valueBytes+shown.SizeVT()
		}
	}
	return resp, nil
}
