package resolve

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/jsondoc"
	"github.com/harbor-mutual/recant/internal/conflict/list"
	"github.com/harbor-mutual/recant/internal/conflict/marks"
	"github.com/harbor-mutual/recant/internal/conflict/review"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/sched/admit"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/delta"
	"github.com/harbor-mutual/recant/internal/system"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	keep    = recantpb.ResolveAction_RESOLVE_ACTION_KEEP
	restore = recantpb.ResolveAction_RESOLVE_ACTION_RESTORE
	merge   = recantpb.ResolveAction_RESOLVE_ACTION_MERGE

	open = recantpb.ConflictState_CONFLICT_STATE_OPEN
)

// Resolve settles one open conflict, if the key is still at the version that the caller looked at.
// The request has been validated, and its value compacted.
func (s *Resolver) Resolve(ctx context.Context, by records.Author, req *recantpb.ResolveRequest) (*recantpb.Ref, error) {
	// Without a key of the caller's, one is still needed to repeat the call through a failover.
	id := max(1, xxhash.Sum64(fmt.Appendf(nil, "resolve %q %q", by.Subject, cmp.Or(by.IdempotencyKey, rand.Text()))))
	detail, err := s.lookUp(ctx, by, req)
	refusal := records.FinalRefusal(err)
	if err != nil && (refusal == nil || by.IdempotencyKey == "") {
		return nil, system.BeforeWriting(err)
	}
	resp, err := s.resolve.CallFor(ctx, req.GetKey(), &pb.ResolveOneRequest{
		Resolve: req, Detail: detail, Author: system.AuthorOf(by),
		RequestId: id, Refusal: refusal,
	})
	if err != nil {
		return nil, err
	}
	s.rt.Clock().Observe(hlc.Timestamp(resp.GetStamp()))
	return &recantpb.Ref{Key: req.GetKey(), Version: resp.GetStamp()}, nil
}

func outcomeID(requestID uint64) uint64 { return requestID | 1 }

// lookUp returns the key's entry in the conflict list as of now.
func (s *Resolver) lookUp(ctx context.Context, by records.Author, req *recantpb.ResolveRequest) (*pb.DetailRequest, error) {
	rec, err := s.rollbacks.LoadEnded(ctx, req.GetId(), 0)
	if err != nil {
		return nil, err
	}
	// A cancel is recorded before the groups have heard of it. This stops them.
	if _, err := s.decider.SumTallies(ctx, rec); err != nil {
		return nil, err
	}
	asOf, err := s.trace.AwaitNow(ctx, rec, by.After)
	if err != nil {
		return nil, err
	}
	entry, err := s.trace.Entry(ctx, rec.Pass(), asOf, req.GetKey())
	return &pb.DetailRequest{Targets: rec.Targets(), AsOf: uint64(asOf), Entry: entry, Caller: by.Subject}, err
}

// handleResolve relies on this: a key's conflict depends on no version of the key but those it has.
// So what the trace said as of a moment holds for as long as the key's newest version stays the same.
func (s *Resolver) handleResolve(ctx context.Context, r *replica.Replica, req *pb.ResolveOneRequest) (*pb.Stamp, error) {
	asked, by := req.GetResolve(), req.GetAuthor()
	if err := s.rt.Reach(ctx, r, hlc.Timestamp(req.GetDetail().GetAsOf())); err != nil {
		return nil, system.BeforeWriting(err)
	}
	planned, refusal := s.planResolve(ctx, r.Store(), req)
	wrote := false
	if errors.Is(refusal, admit.ErrNoRoom) {
		return nil, refusal
	}
	request := change.Digest{ID: req.GetRequestId(), Body: uint32(xxhash.Sum64(fmt.Appendf(nil, "%q %d %q %s", asked.GetId(), asked.GetAction(), by.GetActor(), asked.GetValue())))}
	var version hlc.Timestamp
	// A refusal too waits for the commit, since what it was judged against might not have survived.
	judge := func(w *store.Writer) error {
		first, moved, err := checkUnmoved(w, asked, request)
		if err != nil {
			return err
		}
		if version = first; first != 0 {
			refusal = nil
			return nil
		}
		suspended, err := records.CheckSuspension(w, by.GetActor(), by.GetVia())
		if graver := cmp.Or(req.GetRefusal(), suspended); graver != nil {
			moved = graver
		}
		if refusal = cmp.Or(moved, refusal); refusal != nil || err != nil {
			return err
		}
		w.Raise(hlc.Timestamp(max(by.GetAfter(), req.GetDetail().GetAsOf())))
		version, err = planned.write(w, change.Change{Rollback: asked.GetId(), Actor: by.GetActor(), Via: by.GetVia(), Reason: asked.GetReason(), Request: request})
		wrote = err == nil
		return err
	}
	body := request.Body ^ uint32(xxhash.Sum64(fmt.Append(nil, asked.GetIfVersion())))
	write := func(w *store.Writer) error {
		outcomes := s.system.Outcomes(r, w)
		wrote = false
		first, err := outcomes.Find(asked.GetKey(), outcomeID(request.ID))
		if err != nil {
			return err
		}
		if first != nil {
			version, refusal = first.Version, repeatOf(first, body, asked.GetKey())
			return nil
		}
		if err := judge(w); err != nil || refusal != nil && records.FinalRefusal(refusal) == nil {
			return err
		}
		return outcomes.Add(asked.GetKey(), outcomeID(request.ID), records.Outcome{Version: version, Refusal: records.FinalRefusal(refusal), Body: body})
	}
	mark := func(m *marks.Marks) {
		if wrote { // a repeat's conflict may have opened again
			m.Set(asked.GetId(), version, marks.SettledHere, asked.GetKey())
		}
	}
	err := store.Fetching(ctx, func() error { return s.index.Update(ctx, r, replica.Foreground, write, mark) })
	if err := cmp.Or(err, refusal); err != nil {
		return nil, err
	}
	return &pb.Stamp{Stamp: uint64(version)}, nil
}

// repeatOf returns the refusal, if any, of a resolve whose idempotency key has had an outcome.
func repeatOf(first *records.Outcome, body uint32, key string) error {
	switch {
	case first.Refusal != nil:
		return records.RefusedBefore(first.Refusal)
	case first.Body != body:
		return errReused(key, first.Version)
	}
	return nil
}

func errReused(key string, version hlc.Timestamp) error {
	return recantpb.Invalidf("this idempotency key was already used for a different resolve of %.40q, at version %s", key, version)
}

// checkUnmoved returns the version that an earlier attempt at the request made, if that has no row, as those of
// release 0.1.0 have not. Otherwise it returns a refusal if the key is not at the version that the request names.
func checkUnmoved(w *store.Writer, asked *recantpb.ResolveRequest, request change.Digest) (first hlc.Timestamp, refusal, err error) {
	key, want := asked.GetKey(), hlc.Timestamp(asked.GetIfVersion())
	head, err := w.VersionAt(key, hlc.Max)
	if err != nil || head == want || head == 0 {
		return 0, nil, err
	}
	refusal = recantpb.Errorf(recantpb.Code_CODE_VERSION_MISMATCH, "%.40q is at version %s, not %s; look at the conflict again", key, head, want)
	next, err := w.RecentNext(key, want)
	if err != nil || next == 0 {
		return 0, refusal, err
	}
	c, err := w.Change(next)
	switch {
	case err != nil || c.Request.ID != request.ID || c.Prev != want:
		return 0, refusal, err
	case c.Request.Body != request.Body:
		return 0, errReused(key, next), nil
	}
	return next, nil, nil
}

// planResolve returns what to write if the key turns out to be at the version asked for.
func (s *Resolver) planResolve(ctx context.Context, g *store.Group, req *pb.ResolveOneRequest) (*resolve, error) {
	if req.GetRefusal() != nil {
		return nil, req.GetRefusal()
	}
	asked, detail := req.GetResolve(), req.GetDetail()
	key := asked.GetKey()
	head, err := g.VersionAt(key, hlc.Timestamp(detail.GetAsOf()))
	switch conflict := detail.GetEntry().GetConflict(); {
	case err != nil:
		return nil, system.BeforeWriting(err)
	case head != 0 && head != hlc.Timestamp(asked.GetIfVersion()):
		return nil, recantpb.Errorf(recantpb.Code_CODE_VERSION_MISMATCH, "%.40q changed during the call; look at the conflict again", key)
	case conflict == nil:
		return nil, list.NotListed(asked.GetId(), key)
	case conflict.GetState() != open:
		return nil, recantpb.Invalidf("the conflict on %.40q is already resolved; to change the record again, write to it", key)
	}
	job := s.budget.Start(budget.Query, detail.GetCaller())
	defer job.Pause()
	e := review.NewReader(ctx, job, g, detail.GetTargets())
	planned, noMerge, err := prepare(e, review.CaseOf(detail.GetEntry(), head), asked.GetAction(), asked.GetValue())
	if err != nil {
		return nil, system.BeforeWriting(err)
	}
	if noMerge != "" {
		return nil, recantpb.Invalidf("%.40q cannot be merged: %s; use keep, restore or set", key, noMerge)
	}
	return planned, nil
}

// resolve is a change that is ready to be written on top of one version.
type resolve struct {
	key      string
	replaces hlc.Timestamp
	// reads are older versions of the key: where the value was taken from, and what undone resolves had replaced.
	reads   []hlc.Timestamp
	content store.Content
	// bytes is the size of the old value and the new, which the time to write it follows.
	bytes int
	// deletes says that the record exists, and will not.
	deletes bool
	// erases is, for a restore in bulk, the actors and fields of the changes that it erases.
	erases review.Profile
}

// prepare returns what an action would write, or why a merge is not offered. value is for set.
func prepare(e review.Reader, c review.Case, action recantpb.ResolveAction, value []byte) (_ *resolve, noMerge string, err error) {
	r := &resolve{key: c.GetKey(), replaces: c.Head}
	var current []byte
	if action == merge {
		found, err := e.Analyze(c)
		if err != nil {
			return nil, "", err
		}
		if found.Undecided != nil {
			return nil, "", found.Undecided
		}
		if found.NoMerge != "" {
			return r, found.NoMerge, nil
		}
		current, value = found.Current, bytes.Clone(found.Merged())
		r.reads, err = found.MergeReads(c, value)
		if err != nil {
			return nil, "", err
		}
	} else {
		var readsErr error
		r.reads, readsErr = e.Withdrawn(c)
		if current, err = e.Value(c.Head); cmp.Or(readsErr, err) != nil {
			return nil, "", cmp.Or(readsErr, err)
		}
	}
	switch action {
	case keep:
		value = current
	case restore:
		var source hlc.Timestamp
		if source, err = e.Group.VersionAt(r.key, c.Onset-1); err == nil {
			value, err = e.Value(source)
		}
		r.reads = append(r.reads, source)
	default:
	}
	r.bytes, r.deletes = len(current)+len(value), current != nil && value == nil
	if r.content.Value = value; current != nil && value != nil {
		r.content.Delta = jsondoc.Diff(delta.Delta{}, current, value)
	}
	return r, "", err
}

// write appends the resolve with the labels of c. It declares its reads, so that a rollback of those
// versions finds it. The oldest comes first, since a trail goes on at the first that is tainted.
func (r *resolve) write(w *store.Writer, c change.Change) (hlc.Timestamp, error) {
	c.Key, c.Op = r.key, change.Resolve
	for _, version := range slices.Compact(slices.Sorted(slices.Values(r.reads))) {
		if version != 0 && len(c.Reads) < recantpb.MaxReads {
			c.Reads = append(c.Reads, change.Ref{Key: r.key, Version: version})
		}
	}
	err := w.Append(&c, r.content)
	if err == nil && w.Format() >= cluster.Format3 {
		w.SetRow(store.Rollbacks, table.ResolveRows(c.Rollback)+r.key, table.VersionValue(c.Version))
	}
	return c.Version, err
}
