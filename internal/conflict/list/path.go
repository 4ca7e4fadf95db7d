package list

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/format"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/conflict/review"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/rollback/lookup"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/system/fanout"
	"github.com/harbor-mutual/recant/recantpb"
)

// GetConflictPath returns a page of the chain from a key's first tainted flagged change back to a
// target: each step read or restored the next. A key with no such change has no steps.
func (s *Lists) GetConflictPath(ctx context.Context, by records.Author, req *recantpb.GetConflictPathRequest) (*recantpb.ConflictPath, error) {
	return route.Replan(func() (*recantpb.ConflictPath, error) { return s.pathOf(ctx, by, req) })
}

func (s *Lists) pathOf(ctx context.Context, by records.Author, req *recantpb.GetConflictPathRequest) (*recantpb.ConflictPath, error) {
	l, err := s.OpenTraced(ctx, by.After, req.GetId(), fmt.Appendf(nil, "path %q", req.GetKey()), req.GetCursor(), 0)
	if err != nil {
		return nil, err
	}
	path := &recantpb.ConflictPath{AsOf: uint64(l.At.AsOf)}
	start := change.Ref{Key: l.At.Key, Version: l.At.Version}
	if req.GetCursor() == "" {
		entry, err := s.entryOf(ctx, l, req.GetKey())
		if err != nil || entry.GetFirstTainted() == 0 {
			return path, err
		}
		start = change.Ref{Key: req.GetKey(), Version: hlc.Timestamp(entry.GetFirstTainted())}
	}
	bytes := 0
	for resp := (&pb.RetraceResponse{Causes: []*recantpb.Ref{start.Proto()}}); hasCauses(resp) || mayBeLateMember(resp); {
		last := resp
		if resp, err = s.stepBack(ctx, l, last.GetCauses(), last.GetScans(), by.Subject); errors.Is(err, errBreaksOff) && last.GetStep() != nil {
			resp, err = s.stepToWitness(ctx, l, last, by.Subject)
		}
		if errors.Is(err, errBreaksOff) && !hasCauses(last) {
			break
		} else if err != nil {
			return nil, err
		}
		step := resp.GetStep()
		if full := len(path.Steps) == int(fanout.PageRows(req.GetLimit())) || !recantpb.Fits(len(path.Steps), bytes, step.SizeVT()); full && !step.GetLost() {
			l.At.Version = hlc.Timestamp(step.GetVersion())
			path.Cursor = l.CursorAt(step.GetKey())
			break
		}
		path.Steps, bytes = append(path.Steps, step), bytes+step.SizeVT()
	}
	return path, nil
}

func hasCauses(resp *pb.RetraceResponse) bool { return len(resp.GetCauses())+len(resp.GetScans()) > 0 }

// mayBeLateMember reports whether a step may owe its taint to an absent key, which only its transaction's first change declares.
func mayBeLateMember(resp *pb.RetraceResponse) bool {
	return resp.GetStep().GetTxn() != "" && !resp.GetStep().GetTarget()
}

// isUnconfirmed reports whether a recovery's rollback lists a change for its own sake.
func (s *Lists) isUnconfirmed(sel *recantpb.Selector, c *change.Change) bool {
	var gaps []cluster.Gap
	for _, gap := range sel.GetGaps() {
		gaps = append(gaps, cluster.GapOf(gap))
	}
	return lookup.Unconfirmed(s.rt.Layout(), gaps, c)
}

// stepBack goes to the first of some versions that is tainted, or else to the first that some scans
// read. That is the trace's own choice, so the path agrees with a conflict's `because`.
func (s *Lists) stepBack(ctx context.Context, l *Position, causes []*recantpb.Ref, scans []*recantpb.ScanRange, caller string) (*pb.RetraceResponse, error) {
	taint, err := s.trace.TaintedSince(ctx, l.Pass, l.At.AsOf, causes)
	if err != nil {
		return nil, err
	}
	for i, since := range taint {
		if since == 0 {
			continue
		}
		req := &pb.RetraceRequest{Targets: l.Record.Targets(), Ref: causes[i], TaintedSince: since, Caller: caller}
		if resp, err := s.retrace.CallFor(ctx, causes[i].GetKey(), req); err != nil {
			return nil, err
		} else if resp.GetStep() != nil {
			return resp, s.followTrail(ctx, l, resp, caller)
		}
	}
	scanned, err := s.trace.ScannedCause(ctx, l.Pass, scans, caller)
	if err != nil {
		return nil, err
	}
	if len(scanned) == 0 {
		return s.lostStep(ctx, l, causes, scans, caller)
	}
	return s.stepBack(ctx, l, scanned, nil, caller)
}

// followTrail puts first among a resolve's causes the versions of its own key, with those that its scans read, from the oldest on.
// The trail goes on at the first of those that is tainted.
func (s *Lists) followTrail(ctx context.Context, l *Position, resp *pb.RetraceResponse, caller string) error {
	if resp.GetStep().GetOp() != recantpb.Op_OP_RESOLVE {
		return nil
	}
	key := resp.GetStep().GetKey()
	scanned, err := s.trace.ScannedVersions(ctx, l.Pass, resp.GetScans(), key, caller)
	rank := func(read *recantpb.Ref) uint64 {
		if read.GetKey() == key {
			return read.GetVersion()
		}
		return uint64(hlc.Max)
	}
	resp.Causes = append(resp.Causes, scanned...)
	slices.SortStableFunc(resp.Causes, func(a, b *recantpb.Ref) int { return cmp.Compare(rank(a), rank(b)) })
	return err
}

// lostStep ends a path at the first of some versions, or else of some scans, that a gap has lost.
func (s *Lists) lostStep(ctx context.Context, l *Position, causes []*recantpb.Ref, scans []*recantpb.ScanRange, caller string) (*pb.RetraceResponse, error) {
	inGap := func(version uint64, keys ...string) bool {
		return len(s.rt.Layout().GapsBetween(hlc.Timestamp(version), hlc.Timestamp(version), keys)) > 0
	}
	for _, cause := range causes {
		if !inGap(cause.Version, cause.Key) {
			continue
		}
		kept, err := s.retrace.CallFor(ctx, cause.Key, &pb.RetraceRequest{Targets: l.Record.Targets(), Ref: cause, TaintedSince: cause.Version, Caller: caller})
		if err != nil || kept.GetStep() == nil {
			return &pb.RetraceResponse{Step: &recantpb.PathStep{Key: cause.Key, Version: cause.Version, Lost: true}}, err
		}
	}
	for _, scan := range scans {
		if inGap(scan.AsOf) {
			return &pb.RetraceResponse{Step: &recantpb.PathStep{Key: scan.Prefix, Version: scan.AsOf, Lost: true}}, nil
		}
	}
	return nil, errBreaksOff
}

// stepToWitness goes on from a step that is a replay's late reader, to the version that the trace blames.
func (s *Lists) stepToWitness(ctx context.Context, l *Position, from *pb.RetraceResponse, caller string) (*pb.RetraceResponse, error) {
	if !s.rt.Layout().Has(format.Intents) {
		return nil, errBreaksOff
	}
	step := from.GetStep()
	c := &change.Change{Key: step.Key, Version: hlc.Timestamp(step.Version), Op: change.Op(step.Op), Reads: change.AppendRefs(nil, from.GetCauses())}
	if step.Txn != "" {
		c.Txn, _ = change.ParseTxnID(step.Txn) // a node wrote it
	}
	for _, scan := range from.GetScans() {
		c.Scans = append(c.Scans, change.ScanOf(scan))
	}
	cause, err := s.trace.LateCause(ctx, l.Pass, c)
	if err != nil || cause.Version == 0 {
		return nil, cmp.Or[error](err, errBreaksOff)
	}
	return s.stepBack(ctx, l, []*recantpb.Ref{cause.Proto()}, nil, caller)
}

// The trace has passed such a change, so no retry brings its cause back.
var errBreaksOff = recantpb.Errorf(recantpb.Code_CODE_NOT_FOUND,
	"the path breaks off at a tainted change that read nothing tainted, as after a vouch for old disks; the conflict can still be resolved")

// draws reports whether a change is a resolve that may have read older versions of its key.
func draws(c *change.Change) bool { return len(c.Drawn())+len(c.ScannedAt()) > 0 }

func (s *Lists) handleRetrace(ctx context.Context, r *replica.Replica, req *pb.RetraceRequest) (*pb.RetraceResponse, error) {
	version := hlc.Timestamp(req.GetRef().GetVersion())
	if err := s.rt.Reach(ctx, r, version); err != nil {
		return nil, err
	}
	e, err := review.NewReader(ctx, s.budget.Start(budget.Query, req.GetCaller()), s.rt, s.rollbacks, r, req.GetTargets())
	if err != nil {
		return nil, err
	}
	defer e.Job.Pause()
	c, err := e.Change(version)
	if errors.Is(err, store.ErrNoVersion) || err == nil && c.Key != req.GetRef().GetKey() {
		return &pb.RetraceResponse{}, nil // a declared read can name a version that never was
	}
	if err != nil {
		return nil, err
	}
	resp := &pb.RetraceResponse{Step: &recantpb.PathStep{
		Key: c.Key, Version: uint64(c.Version), Actor: c.Actor, Op: recantpb.Op(c.Op), Run: c.Run, Target: e.Targets.Contains(c),
	}}
	if s.rt.Layout().Has(format.NamedTxns) {
		resp.Step.Txn = c.Txn.String()
	}
	inherits := func(c *change.Change) bool {
		return !e.Targets.Contains(c) && c.Op != change.Revert && !draws(c) && c.ReadPrev() && c.Prev >= hlc.Timestamp(req.GetTaintedSince())
	}
	switch {
	case resp.GetStep().GetTarget(), s.isUnconfirmed(req.GetTargets().GetSelect(), c):
	case c.Op == change.Revert:
		resp.Causes = []*recantpb.Ref{{Key: c.Key, Version: uint64(c.Restores)}}
	case inherits(c):
		// A hot key may have handed the taint down a million times.
		for began := time.Now(); ; resp.Step.Omitted++ {
			if c, err = e.Change(c.Prev); err != nil {
				return nil, err
			}
			if !inherits(c) || time.Since(began) > fanout.CallWork {
				break
			}
		}
		resp.Causes = []*recantpb.Ref{{Key: c.Key, Version: uint64(c.Version)}}
	default:
		shown := c.Proto(nil)
		resp.Causes, resp.Scans = shown.GetReads(), shown.GetScans()
		if len(c.Drawn()) > 0 { // release 0.3.0 takes them as they come, and what it replaced counts last
			resp.Causes = append(change.RefProtos(c.Suspects()), resp.Causes[0])
		} else if prev := (change.Ref{Key: c.Key, Version: c.Prev}); c.Overwrite && slices.Contains(c.Reads, prev) {
			resp.Causes = slices.Insert(resp.Causes, 0, prev.Proto())
		}
	}
	return resp, nil
}
