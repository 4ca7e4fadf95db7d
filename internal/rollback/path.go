package rollback

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/harbor-mutual/recant/internal/budget"
	"github.com/harbor-mutual/recant/internal/change"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replica"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/recantpb"
)

// GetConflictPath returns a page of the chain from a key's first tainted flagged change back to a
// target: each step read or restored the next. A key with no such change has no steps.
func (s *Rollbacks) GetConflictPath(ctx context.Context, by records.Author, req *recantpb.GetConflictPathRequest) (*recantpb.ConflictPath, error) {
	l, err := s.openTraced(ctx, by.After, req.GetId(), fmt.Appendf(nil, "path %q", req.GetKey()), req.GetCursor(), 0)
	if err != nil {
		return nil, err
	}
	path := &recantpb.ConflictPath{AsOf: uint64(l.at.AsOf)}
	start := change.Ref{Key: l.at.Key, Version: l.at.Version}
	if req.GetCursor() == "" {
		entry, err := s.entryOf(ctx, l, req.GetKey())
		if err != nil || entry.GetFirstTainted() == 0 {
			return path, err
		}
		start = change.Ref{Key: req.GetKey(), Version: hlc.Timestamp(entry.GetFirstTainted())}
	}
	for causes := []*recantpb.Ref{start.Proto()}; len(causes) > 0; {
		resp, err := s.stepBack(ctx, l, causes, by.Subject)
		if err != nil {
			return nil, err
		}
		step := resp.GetStep()
		if len(path.Steps) == int(pageRows(req.GetLimit())) {
			l.at.Version = hlc.Timestamp(step.GetVersion())
			path.Cursor = l.cursorAt(step.GetKey())
			break
		}
		path.Steps, causes = append(path.Steps, step), resp.GetCauses()
	}
	return path, nil
}

// stepBack goes to the first of some versions that is tainted. That is the trace's own choice, so
// the path agrees with a conflict's `because`.
func (s *Rollbacks) stepBack(ctx context.Context, l *list, causes []*recantpb.Ref, caller string) (*pb.RetraceResponse, error) {
	taint, err := s.taint.Call(ctx, s.homeGroup(l.pass), &pb.TaintRequest{Pass: l.pass, AsOf: uint64(l.at.AsOf), Refs: causes})
	if err != nil {
		return nil, err
	}
	for i, since := range taint.GetSince() {
		if since == 0 {
			continue
		}
		req := &pb.RetraceRequest{Targets: l.rec.targets(), Ref: causes[i], TaintedSince: since, Caller: caller}
		if resp, err := s.retrace.Call(ctx, s.rt.Layout().GroupOf(causes[i].GetKey()), req); err != nil || resp.GetStep() != nil {
			return resp, err
		}
	}
	return nil, errors.New("the trace has a tainted change that read nothing tainted")
}

func (s *Rollbacks) handleTaint(ctx context.Context, r *replica.Replica, req *pb.TaintRequest) (*pb.TaintResponse, error) {
	asOf := hlc.Timestamp(req.GetAsOf())
	t, err := s.savedTrace(ctx, r, req.GetPass(), asOf)
	if err != nil {
		return nil, err
	}
	resp := &pb.TaintResponse{}
	for _, ref := range req.GetRefs() {
		h, err := trace.HistoryOf(t.rows, ref.GetKey(), asOf)
		if err != nil {
			return nil, err
		}
		resp.Since = append(resp.Since, uint64(h.TaintedSince(hlc.Timestamp(ref.GetVersion()))))
	}
	return resp, nil
}

func (s *Rollbacks) handleRetrace(ctx context.Context, r *replica.Replica, req *pb.RetraceRequest) (*pb.RetraceResponse, error) {
	version := hlc.Timestamp(req.GetRef().GetVersion())
	if err := s.rt.Reach(ctx, r, version); err != nil {
		return nil, err
	}
	e := newExaminer(ctx, s.budget.Start(budget.Query, req.GetCaller()), r.Store(), req.GetTargets())
	defer e.job.Pause()
	c, err := e.Change(version)
	if errors.Is(err, store.ErrNoVersion) || err == nil && c.Key != req.GetRef().GetKey() {
		return &pb.RetraceResponse{}, nil // a declared read can name a version that never was
	}
	if err != nil {
		return nil, err
	}
	resp := &pb.RetraceResponse{Step: &recantpb.PathStep{
		Key: c.Key, Version: uint64(c.Version), Actor: c.Actor, Op: recantpb.Op(c.Op), Run: c.Run, Target: e.targets.Contains(c),
	}}
	inherits := func(c *change.Change) bool {
		return !e.targets.Contains(c) && c.Op != change.Revert && c.ReadPrev() && c.Prev >= hlc.Timestamp(req.GetTaintedSince())
	}
	switch {
	case resp.GetStep().GetTarget():
	case c.Op == change.Revert:
		resp.Causes = []*recantpb.Ref{{Key: c.Key, Version: uint64(c.Restores)}}
	case inherits(c):
		// A hot key may have handed the taint down a million times.
		for began := time.Now(); ; resp.Step.Omitted++ {
			if c, err = e.Change(c.Prev); err != nil {
				return nil, err
			}
			if !inherits(c) || time.Since(began) > callWork {
				break
			}
		}
		resp.Causes = []*recantpb.Ref{{Key: c.Key, Version: uint64(c.Version)}}
	default:
		resp.Causes = c.Proto(nil).GetReads()
	}
	return resp, nil
}
