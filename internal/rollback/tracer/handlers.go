package tracer

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/harbor-mutual/recant/internal/base/change"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/system/fanout"
	"github.com/harbor-mutual/recant/recantpb"
)

func (s *Tracer) awaitTrace(r *replica.Replica, p *pb.Pass, await func(*Trace) error) (*Trace, error) {
	lead, err := s.terms.Of(r)
	if err != nil {
		return nil, err
	}
	t, err := s.TraceOf(lead, p)
	if err != nil {
		return nil, err
	}
	err = await(t)
	if recantpb.CodeOf(err) == recantpb.Code_CODE_OUTCOME_UNKNOWN {
		// The write in doubt is the trace's own. To the caller this is a read that failed.
		err = recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "%s could not save the trace", s.rt.Layout().Describe(r.ID()))
	}
	return t, err
}

// OpenConflicts is for a pass that the replica's node drives. It does not move the trace.
func (s *Tracer) OpenConflicts(r *replica.Replica, p *pb.Pass) (open uint64, err error) {
	_, err = s.awaitTrace(r, p, func(t *Trace) error {
		open = t.Progress().Open
		return nil
	})
	if errors.Is(err, errLinking) {
		return 0, nil
	}
	return open, err
}

// readPage shows saved keys to add, which returns the length of its page, until that is limit or
// the call has worked long enough. It returns the first key not shown, or "" at the end.
func readPage(ctx context.Context, job *budget.Job, rows trace.Rows, prefix, from string, asOf trace.Moment, limit uint32, add func(*trace.History) int) (next string, err error) {
	const keysPerLook = 256 // at the clock, which costs as much as a key
	began, shown, length := time.Now(), 0, 0
	for h, err := range trace.Histories(rows, prefix, from, asOf) {
		if err == nil {
			err = job.Step(ctx)
		}
		if err != nil {
			return "", err
		}
		if shown++; length == int(limit) || shown%keysPerLook == 0 && time.Since(began) > fanout.CallWork {
			return h.Key, nil
		}
		length = add(h)
	}
	return "", nil
}

func (s *Tracer) handleProgress(ctx context.Context, r *replica.Replica, req *pb.TraceRequest) (*pb.TraceResponse, error) {
	brief, cancel := context.WithTimeout(ctx, fanout.CallWork)
	defer cancel()
	t, err := s.awaitTrace(r, req.GetPass(), func(t *Trace) error {
		if req.GetGlance() {
			return t.Glance(brief, hlc.Timestamp(req.GetAsOf()))
		}
		return t.Await(brief, hlc.Timestamp(req.GetAsOf()), true)
	})
	if errors.Is(err, errLinking) {
		if req.GetAsOf() != 0 {
			wait.Sleep(ctx, record.LinkPoll)
		}
		return &pb.TraceResponse{}, nil
	}
	if err != nil && (t == nil || !errors.Is(err, brief.Err())) {
		return nil, err
	}
	var tracing *recantpb.TraceProgress
	if req.GetAsOf() == 0 {
		tracing = t.outlook(brief)
	}
	t.mu.Lock()
	p, unconditional := t.seen, t.unconditional
	t.mu.Unlock()
	return &pb.TraceResponse{Reached: err == nil, Tracing: tracing, Through: uint64(p.Through), Undecided: p.Undecided, Unconditional: unconditional, Counts: &recantpb.RollbackCounts{
		Targets: p.Targets, AfterCut: p.AfterCut, Derived: p.Derived, Open: p.Open, Resolved: p.Resolved,
	}}, nil
}

func (s *Tracer) handleConflict(ctx context.Context, r *replica.Replica, req *pb.ConflictRequest) (*pb.ConflictResponse, error) {
	rows, moment, err := s.index.Rows(ctx, r, req.GetPass(), hlc.Timestamp(req.GetAsOf()))
	if err != nil {
		return nil, err
	}
	asOf := moment.For(req.GetKey())
	h, err := trace.HistoryOf(rows, req.GetKey(), moment)
	if err != nil {
		return nil, err
	}
	resp := &pb.ConflictResponse{Conflict: h.Conflict(asOf), Onset: uint64(h.Onset(asOf)), FirstTainted: uint64(h.FirstTainted(asOf))}
	for _, versions := range h.Flagged(asOf) {
		resp.Flagged = append(resp.Flagged, &pb.Range{After: uint64(versions.After), UpTo: uint64(versions.UpTo)})
	}
	return resp, nil
}

func (s *Tracer) handleOutcomes(ctx context.Context, r *replica.Replica, req *pb.OutcomesRequest) (*pb.OutcomesResponse, error) {
	rows, moment, err := s.index.Rows(ctx, r, req.GetPass(), hlc.Timestamp(req.GetAsOf()))
	if err != nil {
		return nil, err
	}
	job := s.budget.StartPage(budget.ListingOf("outcomes of "+req.GetPass().GetId(), req.GetAsOf()), budget.Export, req.GetCaller())
	defer job.Pause()
	resp := &pb.OutcomesResponse{}
	var reverted []revertedKey
	resp.Next, err = readPage(ctx, job, rows, "", req.GetFrom(), moment, req.GetLimit(), func(h *trace.History) int {
		if outcome := h.Outcome(moment.For(h.Key)); outcome != 0 && fanout.Admits(req.GetOutcome(), outcome) {
			row := &recantpb.KeyOutcome{Key: h.Key, Outcome: outcome}
			if resp.Keys = append(resp.Keys, row); outcome == recantpb.Outcome_OUTCOME_REVERTED {
				reverted = append(reverted, revertedKey{row, h.RevertedAt()})
			}
		}
		return len(resp.Keys)
	})
	if err == nil {
		err = markDeleted(ctx, job, r.Store(), req.GetPass(), reverted)
	}
	return resp, err
}

func (s *Tracer) handleTaint(ctx context.Context, r *replica.Replica, req *pb.TaintRequest) (*pb.TaintResponse, error) {
	rows, moment, err := s.index.Rows(ctx, r, req.GetPass(), hlc.Timestamp(req.GetAsOf()))
	if err != nil {
		return nil, err
	}
	resp := &pb.TaintResponse{}
	for _, ref := range req.GetRefs() {
		h, err := trace.HistoryOf(rows, ref.GetKey(), moment)
		if err != nil {
			return nil, err
		}
		resp.Since = append(resp.Since, uint64(h.TaintedSince(hlc.Timestamp(ref.GetVersion()))))
	}
	return resp, nil
}

func (s *Tracer) handleScanTaint(ctx context.Context, r *replica.Replica, req *pb.ScanTaintRequest) (*pb.ScanTaintResponse, error) {
	scan := change.ScanOf(req.GetScan())
	rows, moment, err := s.index.Rows(ctx, r, req.GetPass(), scan.AsOf)
	if err != nil {
		return nil, err
	}
	job := s.budget.Start(budget.Query, req.GetCaller())
	defer job.Pause()
	resp := &pb.ScanTaintResponse{}
	var failure error
	next, err := readPage(ctx, job, rows, scan.Prefix, req.GetFrom(), moment, 1, func(h *trace.History) int {
		place := scan.Place(h.Key)
		if place < 0 || place == 0 && h.TaintedSince(moment.For(h.Key)) == 0 {
			return 0
		}
		if place > 0 {
			return 1
		}
		read, err := h.ReadBy(scan, r.Store(), func() error { return job.Step(ctx) })
		if !read && err == nil {
			return 0
		}
		resp.Key, failure = h.Key, err
		return 1
	})
	if resp.GetKey() == "" && scan.Place(next) == 0 {
		resp.Next = next
	}
	return resp, cmp.Or(failure, err)
}
