package rollback

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/harbor-mutual/recant/internal/budget"
	"github.com/harbor-mutual/recant/internal/change"
	"github.com/harbor-mutual/recant/internal/delta"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/jsondoc"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replica"
	"github.com/harbor-mutual/recant/internal/rollback/marks"
	"github.com/harbor-mutual/recant/internal/rollback/review"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/store"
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
func (s *Rollbacks) Resolve(ctx context.Context, by records.Author, req *recantpb.ResolveRequest) (*recantpb.Ref, error) {
	examine, err := s.lookUp(ctx, by, req)
	if err != nil {
		return nil, beforeWriting(err)
	}
	resp, err := s.resolve.Call(ctx, s.rt.Layout().GroupOf(req.GetKey()), &pb.ResolveOneRequest{
		Resolve: req, Examine: examine, Author: authorOf(by),
		// Without a key of the caller's, one is still needed to repeat the call through a failover.
		RequestId: max(1, xxhash.Sum64(fmt.Appendf(nil, "resolve %q %q", by.Subject, cmp.Or(by.IdempotencyKey, rand.Text())))),
	})
	if err != nil {
		return nil, err
	}
	s.rt.Clock().Observe(hlc.Timestamp(resp.GetStamp()))
	return &recantpb.Ref{Key: req.GetKey(), Version: resp.GetStamp()}, nil
}

// beforeWriting is for a failure that certainly left no change.
func beforeWriting(err error) error { return recantpb.AsError(err, recantpb.Code_CODE_UNAVAILABLE) }

// lookUp returns the key's entry in the conflict list as of now.
func (s *Rollbacks) lookUp(ctx context.Context, by records.Author, req *recantpb.ResolveRequest) (*pb.ExamineRequest, error) {
	rec, err := s.loadStarted(ctx, req.GetId())
	if err != nil {
		return nil, err
	}
	asOf, err := s.traceToNow(ctx, rec, by.After)
	if err != nil {
		return nil, err
	}
	entry, err := s.conflict.Call(ctx, s.homeGroup(rec.pass()), &pb.ConflictRequest{Pass: rec.pass(), AsOf: uint64(asOf), Key: req.GetKey()})
	return &pb.ExamineRequest{Targets: rec.targets(), AsOf: uint64(asOf), Entry: entry, Caller: by.Subject}, err
}

// loadStarted is load for those who would resolve the rollback's conflicts.
func (s *Rollbacks) loadStarted(ctx context.Context, id string) (*record, error) {
	rec, err := s.load(ctx, id)
	if err == nil && rec.pass().GetDry() {
		err = recantpb.Invalidf("rollback %s is only a plan; start it before resolving its conflicts", id)
	}
	return rec, err
}

func notListed(id, key string) error {
	return recantpb.Errorf(recantpb.Code_CODE_NOT_FOUND, "%.40q is not in the conflict list of rollback %s", key, id)
}

// handleResolve relies on this: a key's conflict depends on no version of the key but those it has.
// So what the trace said as of a moment holds for as long as the key's newest version stays the same.
func (s *Rollbacks) handleResolve(ctx context.Context, r *replica.Replica, req *pb.ResolveOneRequest) (*pb.Stamp, error) {
	h, err := s.homeOf(r)
	if err != nil {
		return nil, err
	}
	asked, by := req.GetResolve(), req.GetAuthor()
	if err := s.rt.Reach(ctx, r, hlc.Timestamp(req.GetExamine().GetAsOf())); err != nil {
		return nil, beforeWriting(err)
	}
	planned, refusal := s.planResolve(ctx, r.Store(), req)
	request := change.Digest{ID: req.GetRequestId(), Body: uint32(xxhash.Sum64(fmt.Appendf(nil, "%q %d %q %s", asked.GetId(), asked.GetAction(), by.GetActor(), asked.GetValue())))}
	var version hlc.Timestamp
	// A refusal too waits for the commit, since what it was judged against might not have survived.
	err = r.Update(ctx, replica.Foreground, func(w *store.Writer) error {
		first, moved, err := checkUnmoved(w, asked, request)
		if version = first; first != 0 || err != nil {
			refusal = nil
			return err
		}
		suspended, err := records.CheckSuspension(w, by.GetActor(), by.GetVia())
		if suspended != nil {
			moved = suspended
		}
		if refusal = cmp.Or(moved, refusal); refusal != nil || err != nil {
			return err
		}
		w.Raise(hlc.Timestamp(max(by.GetAfter(), req.GetExamine().GetAsOf())))
		version, err = planned.write(w, change.Change{Rollback: asked.GetId(), Actor: by.GetActor(), Via: by.GetVia(), Reason: asked.GetReason(), Request: request})
		return err
	})
	if err := cmp.Or(err, refusal); err != nil {
		return nil, err
	}
	h.marks.Set(asked.GetId(), version, marks.SettledHere, asked.GetKey())
	return &pb.Stamp{Stamp: uint64(version)}, nil
}

// checkUnmoved returns the version that an earlier attempt at the request made, or else a refusal if
// the key is not at the version that the request names.
func checkUnmoved(w *store.Writer, asked *recantpb.ResolveRequest, request change.Digest) (first hlc.Timestamp, refusal, err error) {
	key, want := asked.GetKey(), hlc.Timestamp(asked.GetIfVersion())
	head, err := w.VersionAt(key, hlc.Max)
	if err != nil || head == want || head == 0 {
		return 0, nil, err
	}
	refusal = recantpb.Errorf(recantpb.Code_CODE_VERSION_MISMATCH, "%.40q is at version %s, not %s; look at the conflict again", key, head, want)
	next, err := w.Next(key, want)
	if err != nil || next == 0 {
		return 0, refusal, err
	}
	c, err := w.Change(next)
	switch {
	case err != nil || c.Request.ID != request.ID || c.Prev != want:
		return 0, refusal, err
	case c.Request.Body != request.Body:
		return 0, recantpb.Invalidf("this idempotency key was already used for a different resolve of %.40q, at version %s", key, next), nil
	}
	return next, nil, nil
}

// planResolve returns what to write if the key turns out to be at the version asked for.
func (s *Rollbacks) planResolve(ctx context.Context, g *store.Group, req *pb.ResolveOneRequest) (*resolve, error) {
	asked, examine := req.GetResolve(), req.GetExamine()
	key := asked.GetKey()
	head, err := g.VersionAt(key, hlc.Timestamp(examine.GetAsOf()))
	switch conflict := examine.GetEntry().GetConflict(); {
	case err != nil:
		return nil, beforeWriting(err)
	case head != 0 && head != hlc.Timestamp(asked.GetIfVersion()):
		return nil, recantpb.Errorf(recantpb.Code_CODE_VERSION_MISMATCH, "%.40q changed during the call; look at the conflict again", key)
	case conflict == nil:
		return nil, notListed(asked.GetId(), key)
	case conflict.GetState() != open:
		return nil, recantpb.Invalidf("the conflict on %.40q is already resolved; to change the record again, write to it", key)
	}
	job := s.budget.Start(budget.Query, examine.GetCaller())
	defer job.Pause()
	e := newExaminer(ctx, job, g, examine.GetTargets())
	planned, noMerge, err := e.plan(caseOf(examine.GetEntry(), head), asked.GetAction(), asked.GetValue())
	if err != nil {
		return nil, beforeWriting(err)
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
	// source is the older version that the value was taken from in whole or in part, if any.
	source  hlc.Timestamp
	content store.Content
}

// plan returns what an action would write, or why a merge is not offered. value is for set.
func (e examiner) plan(c review.Case, action recantpb.ResolveAction, value []byte) (_ *resolve, noMerge string, err error) {
	r := &resolve{key: c.GetKey(), replaces: c.Head}
	var current []byte
	if action == merge {
		found, err := e.examine(c)
		if err != nil {
			return nil, "", err
		}
		current, value, r.source, noMerge = found.Current, bytes.Clone(found.Merged()), found.Base, found.NoMerge
	} else if current, err = e.Value(c.Head); err != nil {
		return nil, "", err
	}
	switch action {
	case keep:
		value = current
	case restore:
		if r.source, err = e.group.VersionAt(r.key, c.Onset-1); err == nil {
			value, err = e.Value(r.source)
		}
	default:
	}
	if r.content.Value = value; current != nil && value != nil {
		r.content.Delta = jsondoc.Diff(delta.Delta{}, current, value)
	}
	return r, noMerge, err
}

// write appends the resolve with the labels of c. It declares its source as read, so that a later
// rollback of that version finds it.
func (r *resolve) write(w *store.Writer, c change.Change) (hlc.Timestamp, error) {
	c.Key, c.Op = r.key, change.Resolve
	if r.source != 0 {
		c.Reads = []change.Ref{{Key: r.key, Version: r.source}}
	}
	err := w.Append(&c, r.content)
	return c.Version, err
}
