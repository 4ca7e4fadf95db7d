package resolve

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/conflict/linked"
	"github.com/harbor-mutual/recant/internal/conflict/list"
	"github.com/harbor-mutual/recant/internal/conflict/marks"
	"github.com/harbor-mutual/recant/internal/conflict/review"
	"github.com/harbor-mutual/recant/internal/gate"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/sched/admit"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/store/delta"
	"github.com/harbor-mutual/recant/internal/system"
	"github.com/harbor-mutual/recant/internal/txn"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	keep     = recantpb.ResolveAction_RESOLVE_ACTION_KEEP
	restore  = recantpb.ResolveAction_RESOLVE_ACTION_RESTORE
	merge    = recantpb.ResolveAction_RESOLVE_ACTION_MERGE
	setValue = recantpb.ResolveAction_RESOLVE_ACTION_SET

	open = recantpb.ConflictState_CONFLICT_STATE_OPEN

	changed      = recantpb.SkipReason_SKIP_REASON_CHANGED
	notMergeable = recantpb.SkipReason_SKIP_REASON_NOT_MERGEABLE
	forOthers    = recantpb.SkipReason_SKIP_REASON_LINKED
)

// Resolve settles one open conflict and those linked to it, if the key is still at the version that the caller looked at.
// The request has been validated, and its value compacted.
func (s *Resolver) Resolve(ctx context.Context, by records.Author, req *recantpb.ResolveRequest) (*recantpb.Ref, error) {
	// Without a key of the caller's, one is still needed to repeat the call through a failover.
	id := max(1, xxhash.Sum64(fmt.Appendf(nil, "resolve %q %q", by.Subject, cmp.Or(by.IdempotencyKey, rand.Text()))))
	one := &pb.ResolveOneRequest{Resolve: req, Author: system.AuthorOf(by), RequestId: id}
	set, err := s.lookUp(ctx, by, one)
	doubted := false
	if set != nil && err == nil {
		var result txn.Result
		if result, doubted = s.resolveSet(ctx, one, set); result.Err == nil {
			s.rt.Clock().Observe(hlc.Timestamp(slices.Max(result.Versions)))
			return &recantpb.Ref{Key: req.GetKey(), Version: result.Versions[0]}, nil
		}
		err = result.Err
	}
	var resp *pb.Stamp
	if one.Refusal = records.FinalRefusal(err); err == nil || one.Refusal != nil && (doubted || by.IdempotencyKey != "" || one.Refusal.Breach != nil) {
		resp, err = s.resolve.CallFor(ctx, req.GetKey(), one)
	} else {
		err = system.BeforeWriting(err)
	}
	if err != nil && doubted && records.FinalRefusal(err) == nil {
		return nil, system.Unfinished(err, "the resolve may have been written")
	} else if err != nil {
		return nil, err
	}
	s.rt.Clock().Observe(hlc.Timestamp(resp.GetStamp()))
	return &recantpb.Ref{Key: req.GetKey(), Version: resp.GetStamp()}, nil
}

func outcomeID(requestID uint64) uint64 { return requestID | 1 }

// lookUp gives a request its key's entry in the conflict list as of now, and returns its linkedSet.
func (s *Resolver) lookUp(ctx context.Context, by records.Author, one *pb.ResolveOneRequest) (*linked.Set, error) {
	req := one.GetResolve()
	rec, scope, err := s.traceToNow(ctx, req.GetId(), by.After)
	if err != nil {
		return nil, err
	}
	// New rules can alter what a restore discards, and what is linked, with no new version of any key.
	if since, err := s.rollbacks.RulesSince(ctx, scope.GetPass()); err != nil {
		return nil, err
	} else if reviewed := hlc.Timestamp(req.GetAsOf()); reviewed != 0 && reviewed < since {
		return nil, recantpb.Errorf(recantpb.Code_CODE_VERSION_MISMATCH, "an upgrade has traced rollback %s again since %s; look at the conflict again, and give its as_of (--as-of)", rec.ID, reviewed)
	}
	entry, err := s.trace.Entry(ctx, scope.GetPass(), hlc.Timestamp(scope.GetAsOf()), req.GetKey())
	if err != nil {
		return nil, err
	}
	scope.Caller = by.Subject
	one.Detail = &pb.DetailRequest{Targets: rec.Targets(), AsOf: scope.GetAsOf(), Entry: entry, Caller: by.Subject}
	return s.linkedSet(ctx, one, scope, rec.Version, by.Prefixes)
}

// traceToNow returns a rollback that has ended, and its conflicts at a moment that covers every acknowledged write.
func (s *Resolver) traceToNow(ctx context.Context, id string, after hlc.Timestamp) (*record.Record, *pb.Scope, error) {
	rec, err := s.rollbacks.LoadEnded(ctx, id, 0)
	if err != nil {
		return nil, nil, err
	}
	// A cancel is recorded before the groups have heard of it. This stops them.
	if _, err := s.decider.SumTallies(ctx, rec); err != nil {
		return nil, nil, err
	}
	scope, err := s.trace.AwaitNow(ctx, rec, after)
	return rec, scope, err
}

// handleResolve relies on this: a key's conflict depends on no version of the key but those it has.
// So what the trace said as of a moment holds for as long as the key's newest version stays the same.
func (s *Resolver) handleResolve(ctx context.Context, r *replica.Replica, req *pb.ResolveOneRequest) (*pb.Stamp, error) {
	asked, by := req.GetResolve(), req.GetAuthor()
	if err := s.rt.Reach(ctx, r, hlc.Timestamp(req.GetDetail().GetAsOf())); err != nil {
		return nil, system.BeforeWriting(err)
	}
	planned, refusal := s.planResolve(ctx, r, req)
	wrote := false
	if errors.Is(refusal, admit.ErrNoRoom) {
		return nil, refusal
	}
	request, body := digestsOf(req)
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
		suspended, err := admitResolves(w, by)
		if graver := cmp.Or(req.GetRefusal(), suspended); graver != nil {
			moved = graver
		}
		if refusal = cmp.Or(moved, refusal); refusal != nil || err != nil {
			return cmp.Or(err, gate.Of(w).NoteOutcome(req.GetRefusal()))
		}
		if breach, err := planned.admit(w, by); breach != nil || err != nil {
			refusal = breach
			return cmp.Or(err, gate.Of(w).NoteOutcome(breach))
		}
		w.Raise(hlc.Timestamp(max(by.GetAfter(), req.GetDetail().GetAsOf())))
		c := planned.change(change.Change{Rollback: asked.GetId(), Actor: by.GetActor(), Via: by.GetVia(), Reason: asked.GetReason(), Request: request})
		err = planned.write(w, c)
		version, wrote = c.Version, err == nil
		return err
	}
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

// digestsOf returns what a request's change keeps of it, and what its outcome does.
func digestsOf(req *pb.ResolveOneRequest) (_ change.Digest, body uint32) {
	asked, by := req.GetResolve(), req.GetAuthor()
	request := change.Digest{ID: req.GetRequestId(), Body: uint32(xxhash.Sum64(fmt.Appendf(nil, "%q %d %q %s", asked.GetId(), asked.GetAction(), by.GetActor(), asked.GetValue())))}
	conditions := fmt.Append(nil, asked.GetIfVersion())
	if asked.GetOthers() != 0 || asked.GetAlone() {
		conditions = fmt.Append(conditions, " ", int(asked.GetOthers()), asked.GetAlone())
	}
	return request, request.Body ^ uint32(xxhash.Sum64(conditions))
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
func (s *Resolver) planResolve(ctx context.Context, r *replica.Replica, req *pb.ResolveOneRequest) (*resolve, error) {
	if req.GetRefusal() != nil {
		return nil, req.GetRefusal()
	}
	asked, detail := req.GetResolve(), req.GetDetail()
	key := asked.GetKey()
	head, err := r.Store().VersionShown(key, hlc.Timestamp(detail.GetAsOf()))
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
	e, err := review.NewReader(ctx, job, s.rt, s.rollbacks, r, detail.GetTargets())
	if err != nil {
		return nil, system.BeforeWriting(err)
	}
	draft, noMerge, err := e.Draft(review.CaseOf(detail.GetEntry(), head), asked.GetAction(), asked.GetValue(), false)
	if err != nil {
		return nil, system.BeforeWriting(err)
	}
	if noMerge != "" {
		return nil, errNoMerge(key, noMerge)
	}
	if asked.GetAction() == setValue {
		draft.Onset = s.onsetOf(detail, head)
	}
	return &resolve{key: key, Draft: draft}, nil
}

func errNoMerge(key, why string) error {
	return recantpb.Invalidf("%.40q cannot be merged: %s; use keep, restore or set", key, why)
}

// resolve is a key's draft.
type resolve struct {
	key string
	*pb.Draft

	// The rest is for a resolution. skip is why it will not write the draft, if that is known.
	skip recantpb.SkipReason
	// linked says that the key is settled with its set, and not by its chunk.
	linked bool
	// along has, in a dry run and at one key of a set, the drafts of the set's keys that do not pass the filter.
	along []*pb.Draft
}

// change returns the resolve with some labels. It declares its reads, so that a rollback of those
// versions finds it. The oldest comes first, since a trail goes on at the first that is tainted.
func (r *resolve) change(c change.Change) *change.Change {
	c.Key, c.Op = r.key, change.Resolve
	for _, version := range olderReads(r.Draft) {
		c.Reads = append(c.Reads, change.Ref{Key: r.key, Version: hlc.Timestamp(version)})
	}
	return &c
}

// olderReads returns a draft's reads as they are declared.
func olderReads(d *pb.Draft) []uint64 {
	reads := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(d.GetReads()))), func(version uint64) bool { return version == 0 })
	return reads[:min(len(reads), recantpb.MaxReads)]
}

// admitResolves returns the gate's refusal of an author's resolves, or nil.
func admitResolves(w *store.Writer, by *pb.Author) (*recantpb.Error, error) {
	return gate.Of(w).Admit(gate.Proposal{Op: change.Resolve, Actor: by.GetActor(), Via: by.GetVia()})
}

// write appends that change.
func (r *resolve) write(w *store.Writer, c *change.Change) error {
	var content store.Content
	if len(r.GetValue()) > 0 {
		content.Value = r.GetValue()
	}
	if content.Delta = r.GetDelta(); content.Delta == nil && r.GetHasDelta() {
		content.Delta = delta.Delta{}
	}
	g := gate.Of(w)
	if r.GetOnset() != 0 {
		g.NextIsOwn(hlc.Timestamp(r.GetOnset()))
	}
	err := g.Append(c, content)
	if err == nil && r.GetReadsOnLine() && !table.AsBeforeFormat4 {
		table.NoteResolveOnLine(w, c, hlc.Timestamp(r.GetSameAs()))
	} else if err == nil {
		table.NoteResolve(w, c)
	}
	return err
}
