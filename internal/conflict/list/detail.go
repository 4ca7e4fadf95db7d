package list

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/conflict/linked"
	"github.com/harbor-mutual/recant/internal/conflict/review"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/sched/admit"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/system/fanout"
	"github.com/harbor-mutual/recant/recantpb"
)

// Detail returns one entry of the conflict list, with a page of its flagged changes. extend may add to a first page before those fill it.
func (s *Lists) Detail(ctx context.Context, by records.Author, req *recantpb.GetConflictRequest, extend func(*Position, *recantpb.ConflictDetail) error) (*recantpb.ConflictDetail, error) {
	key := req.GetKey()
	if err := recantpb.CheckText("key", key, recantpb.MaxKeyBytes); err != nil {
		return nil, err
	}
	l, err := s.OpenTraced(ctx, by.After, req.GetId(), fmt.Appendf(nil, "conflict %q", key), req.GetCursor(), 0)
	if err != nil {
		return nil, err
	}
	entry, err := s.entryOf(ctx, l, key)
	if err != nil {
		return nil, err
	}
	if err := by.Ticket.Reserve(ctx, 0, detailBytes+recantpb.MaxPageBytes); err != nil {
		return nil, err
	}
	asOf := uint64(l.At.AsOf)
	detail, err := s.detail.CallFor(ctx, key, &pb.DetailRequest{Targets: l.Record.Targets(), AsOf: asOf, Entry: entry, Caller: by.Caller(), Brief: req.GetCursor() != ""})
	if err != nil {
		return nil, err
	}
	if err := s.records.AddMarks(ctx, by.Caller(), []*recantpb.Record{detail.GetCurrent()}); err != nil {
		return nil, err
	}
	if req.GetCursor() == "" {
		if err := s.addLinked(ctx, l.Scope(nil, by), detail); lacksOlder(detail, err) {
			detail.MoreLinked, detail.NoRestore = true, review.NeedsArchive
		} else if err != nil {
			return nil, err
		}
		if err := extend(l, detail); err != nil {
			return nil, err
		}
	}
	flagged := func(after hlc.Timestamp) (*pb.ExpandResponse, error) {
		return s.expand.CallFor(ctx, key, &pb.ExpandRequest{
			Targets: l.Record.Targets(), Key: key, AsOf: asOf, Entry: entry, After: uint64(after), Limit: fanout.PageRows(req.GetLimit()), Caller: by.Caller(),
		})
	}
	page, err := flagged(l.At.Version)
	if lacksOlder(detail, err) {
		page, err = flagged(review.CaseOf(entry, 0).Onset - 1)
	}
	if err != nil {
		return nil, err
	}
	// The first page's values may leave no room for a change. A later one has one, if any was found.
	changes, next := page.GetChanges(), page.GetNext()
	n := recantpb.Fitting(changes, recantpb.MaxPageBytes-detail.SizeVT())
	if req.GetCursor() != "" {
		n = min(max(n, 1), len(changes))
	}
	if detail.Changes = changes[:n]; n < len(changes) {
		next = changes[n].GetVersion()
	}
	if next != 0 {
		l.At.Version = hlc.Timestamp(next - 1)
		detail.Cursor = l.cursor()
	}
	return detail, nil
}

// lacksOlder reports whether a failure is one of which the detail already warns.
func lacksOlder(d *recantpb.ConflictDetail, err error) bool {
	return d.GetNoMerge() == review.NeedsArchive && recantpb.CodeOf(err) == recantpb.Code_CODE_UNAVAILABLE
}

// linkedBytes leaves room in a detail for its values.
const linkedBytes = 256 << 10

// addLinked tells of the conflicts that would be settled with one.
func (s *Lists) addLinked(ctx context.Context, scope *pb.Scope, d *recantpb.ConflictDetail) error {
	if d.GetConflict().GetState() != recantpb.ConflictState_CONFLICT_STATE_OPEN {
		return nil
	}
	like := &pb.ExamineRequest{Scope: scope, Action: recantpb.ResolveAction_RESOLVE_ACTION_RESTORE, Purpose: pb.ExamineRequest_REVIEW}
	set, err := linked.Find(ctx, s.linked.Source(like, nil), d.GetConflict().GetKey(), recantpb.MaxUnitKeys)
	if err != nil {
		return err
	}
	for _, e := range set.Keys[1:] {
		d.Linked = append(d.Linked, &recantpb.LinkedConflict{
			Key: e.GetKey(), Kind: e.GetConflict().GetKind(), Version: e.GetHead(), Actors: e.GetActors(), Fields: e.GetFields(), NoMerge: e.GetNoMerge(),
		})
	}
	n := recantpb.Fitting(d.Linked, linkedBytes)
	d.Linked, d.MoreLinked, d.NoRestore = d.Linked[:n], set.TooLarge || n < len(d.Linked), set.Obstacle()
	if len(set.Keys) > 1 || d.NoRestore != "" {
		s.judgeMerge(ctx, scope, d)
	}
	return nil
}

// judgeMerge withdraws the offer of a merge that linked conflicts stand in the way of. The merged value stays, for a merge alone.
func (s *Lists) judgeMerge(ctx context.Context, scope *pb.Scope, d *recantpb.ConflictDetail) {
	if d.GetNoMerge() != "" {
		return
	}
	var err error
	if d.NoMerge, err = s.linked.Merges(scope).NoMerge(ctx, d.GetConflict().GetKey(), nil); err != nil { // the other actions may not need what is away
		d.NoMerge = "the conflicts that may be linked to it cannot be read now"
	}
}

// entryOf returns what the trace knows of a key, which must be in the list.
func (s *Lists) entryOf(ctx context.Context, l *Position, key string) (*pb.ConflictResponse, error) {
	if l.IsEmpty() {
		return nil, NotListed(l.Record.ID, key)
	}
	entry, err := s.trace.Entry(ctx, l.Pass, l.At.AsOf, key)
	if err == nil && entry.GetConflict() == nil {
		err = NotListed(l.Record.ID, key)
		if l.Record.Mark && !l.Record.Ended() {
			err = recantpb.Errorf(recantpb.Code_CODE_NOT_FOUND, "%.40q is not in the conflict list of rollback %s; if that has marked it, it is to be reverted", key, l.Record.ID)
		}
	}
	return entry, err
}

// longestExpansion ends a page early, well within a call's time limit, if the ranges hold millions of targets.
const longestExpansion = 20 * time.Second

// flaggedRanges returns ascending ranges above the request's version, in which each change is a target or flagged.
func flaggedRanges(e review.Reader, req *pb.ExpandRequest) ([]store.Range, error) {
	head, err := e.Group.VersionShown(req.GetKey(), hlc.Timestamp(req.GetAsOf()))
	if err != nil {
		return nil, err
	}
	c, after := review.CaseOf(req.GetEntry(), head), hlc.Timestamp(req.GetAfter())
	all := c.Flagged
	if after < c.Onset-1 {
		older, err := e.Stranded(c)
		if err != nil {
			return nil, err
		}
		for _, version := range older {
			all = append(all, store.Range{After: version - 1, UpTo: version})
		}
		slices.SortFunc(all, func(a, b store.Range) int { return cmp.Compare(a.After, b.After) })
	}
	var ranges []store.Range
	for _, r := range all {
		if r.UpTo > after {
			ranges, after = append(ranges, store.Range{After: max(r.After, after), UpTo: r.UpTo}), r.UpTo
		}
	}
	return ranges, nil
}

// handleExpand replies with a page of a conflict's flagged changes.
func (s *Lists) handleExpand(ctx context.Context, r *replica.Replica, req *pb.ExpandRequest) (*pb.ExpandResponse, error) {
	if err := s.rt.Reach(ctx, r, hlc.Timestamp(req.GetAsOf())); err != nil {
		return nil, err
	}
	job := s.budget.StartPage(budget.ListingOf(req.GetKey(), req.GetAsOf()), budget.Export, req.GetCaller())
	defer job.Pause()
	e, err := review.NewReader(ctx, job, s.rt, s.rollbacks, r, req.GetTargets())
	if err != nil {
		return nil, err
	}
	ranges, err := flaggedRanges(e, req)
	if err != nil {
		return nil, err
	}
	g, set := e.Group, e.Targets
	resp, valueBytes, began, looked := &pb.ExpandResponse{}, 0, time.Now(), false
	for _, versions := range ranges {
		for found, err := range g.KeyVersions(req.GetKey(), versions) {
			if err := cmp.Or(err, job.Step(ctx)); err != nil {
				return nil, err
			}
			c, err := g.Change(found.Version)
			if err != nil {
				return nil, err
			}
			late := looked && time.Since(began) > longestExpansion
			if looked = true; set.Contains(c) && !late {
				continue
			}
			if len(resp.Changes) == int(req.GetLimit()) || late {
				resp.Next = uint64(found.Version)
				return resp, nil
			}
			value, err := g.Value(found.Version)
			if err != nil {
				return nil, err
			}
			shown := c.Proto(value)
			size := shown.SizeVT()
			if !recantpb.Fits(len(resp.Changes), valueBytes, size) {
				resp.Next = uint64(found.Version)
				return resp, nil
			}
			if err := admit.MeterOf(ctx).Take(size); err != nil {
				return nil, err
			}
			resp.Changes, valueBytes = append(resp.Changes, shown), valueBytes+size
		}
	}
	return resp, nil
}

// NotListed is the error for a key with no conflict.
func NotListed(id, key string) error {
	return recantpb.Errorf(recantpb.Code_CODE_NOT_FOUND, "%.40q is not in the conflict list of rollback %s", key, id)
}

// handleDetail replies with all of a conflict's detail but its changes.
func (s *Lists) handleDetail(ctx context.Context, r *replica.Replica, req *pb.DetailRequest) (*recantpb.ConflictDetail, error) {
	asOf, key := hlc.Timestamp(req.GetAsOf()), req.GetEntry().GetConflict().GetKey()
	if err := s.rt.Reach(ctx, r, asOf); err != nil {
		return nil, err
	}
	// The moment before a version can show it already, if a transaction made it.
	before, readErr := r.Store().VersionAt(key, hlc.Timestamp(req.GetEntry().GetOnset()-1))
	recordAt := func(t hlc.Timestamp) *recantpb.Record {
		stored, err := r.Store().Record(key, t)
		readErr = cmp.Or(readErr, err, admit.MeterOf(ctx).Take(len(stored.Value)))
		if !s.rt.Layout().Has(format.RecordCommits) {
			stored.Commit = 0
		}
		return &recantpb.Record{Key: key, Version: uint64(stored.Version), Commit: uint64(stored.Commit), Actor: stored.Actor, Value: stored.Value}
	}
	detail := &recantpb.ConflictDetail{
		AsOf: uint64(asOf), Conflict: req.GetEntry().GetConflict(),
		Before: recordAt(before), Current: recordAt(asOf),
	}
	if req.GetBrief() || readErr != nil {
		return detail, readErr
	}
	job := s.budget.Start(budget.Query, req.GetCaller())
	defer job.Pause()
	e, err := review.NewReader(ctx, job, s.rt, s.rollbacks, r, req.GetTargets())
	if err != nil {
		return nil, err
	}
	found, err := e.Survey(review.CaseOf(req.GetEntry(), hlc.Timestamp(detail.GetCurrent().GetVersion())))
	if err != nil {
		return nil, err
	}
	detail.Merged, detail.NoMerge = found.Merged(), found.NoMerge
	detail.Actors, detail.Fields, detail.TargetFields = found.Actors, found.Fields, found.TargetFields
	if found.Bad != 0 {
		detail.Bad = recordAt(found.Bad)
	}
	return detail, readErr
}
