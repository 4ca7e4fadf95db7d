package tracer

import (
	"context"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/rollback/lookup"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/rollback/target"
	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/system/fanout"
	"github.com/harbor-mutual/recant/internal/system/term"
)

const (
	maxBacklogBytes = 32 << 20
	// packFrom leaves the steps of following as loose rows, which add nothing to the cost of a look-up.
	packFrom  = 1 << 12
	lookEvery = 2500 * time.Millisecond
	// A part that nobody asks about stops its work and leaves memory after unloadAfter, or if it is idle and light, after unloadLightAfter.
	// A driver may take long to come back, as large requests go to a node's groups in turn. One that gives a step up says so.
	unloadAfter, unloadLightAfter = 2 * time.Minute, 2 * longestRest
)

// parts are a group's, for one term.
type parts struct {
	lead    *term.Term
	shared  sharedWindows
	watched *watched

	mu     sync.Mutex
	byRows map[string]*worker
}

// worker has one part do one request at a time, in the background, so that no call is long. It keeps
// the last reply, as a call may be repeated.
type worker struct {
	part   *trace.Part
	source *source     // the part's
	job    *budget.Job // the part's
	// These are under the lock of the parts.
	last    *turn
	askedAt time.Time
}

// turn is the work on one request.
type turn struct {
	step   uint64
	number uint32
	cancel context.CancelFunc
	// done is closed once the result is set.
	done chan struct{}
	resp *pb.StepResponse
	err  error
}

func (t *turn) over() bool {
	select {
	case <-t.done:
		return true
	default:
		return false
	}
}

func (s *Tracer) handleStep(ctx context.Context, r *replica.Replica, req *pb.StepRequest) (*pb.StepResponse, error) {
	all, err := s.parts.Of(r)
	if err != nil {
		return nil, err
	}
	if !req.GetAtRest() {
		r.PutOffHandovers()
	}
	w, t := s.turnFor(all, req)
	if t == nil {
		return &pb.StepResponse{Lost: true}, nil
	}
	brief, cancel := context.WithTimeout(ctx, fanout.CallWork)
	defer cancel()
	select {
	case <-t.done:
	case <-brief.Done():
	}
	switch {
	case all.lead.Ctx.Err() != nil:
		return nil, replica.ErrNotLeader
	case t.over():
		return t.resp, t.err
	}
	return &pb.StepResponse{Pending: true, Found: w.part.Found()}, ctx.Err()
}

// turnFor returns the work on a request, which it starts if need be, in place of any other. It returns none for one that cannot be done.
func (s *Tracer) turnFor(all *parts, req *pb.StepRequest) (*worker, *turn) {
	all.mu.Lock()
	defer all.mu.Unlock()
	name := table.IndexRows(req.GetPass())
	w := all.byRows[name]
	if w == nil {
		if req.GetDo() != pb.StepRequest_OPEN || req.GetPoll() {
			return nil, nil
		}
		job := s.budget.Start(budget.Trace, "")
		part, source := s.newPart(all, req, job)
		w = &worker{part: part, source: source, job: job, last: &turn{cancel: func() {}, done: make(chan struct{})}}
		close(w.last.done)
		if !all.lead.Go(func() { all.watch(name, w) }) {
			return nil, nil
		}
		all.byRows[name] = w
	}
	before := w.last
	switch w.askedAt = time.Now(); {
	case req.GetPoll() && before.step == req.GetStep() && before.number == req.GetTurn():
		return w, before
	case req.GetPoll():
		return nil, nil
	case before.step != req.GetStep():
	case before.number == req.GetTurn() && (!before.over() || before.err == nil):
		return w, before
	case before.number > req.GetTurn():
		return nil, nil
	}
	ctx, cancel := context.WithCancel(all.lead.Ctx)
	if req.GetKeepSearch() { // the work under way may be the search's
		context.AfterFunc(ctx, before.cancel)
	} else {
		before.cancel()
	}
	t := &turn{step: req.GetStep(), number: req.GetTurn(), cancel: cancel, done: make(chan struct{})}
	started := all.lead.Go(func() {
		defer close(t.done)
		defer cancel()
		<-before.done
		w.job.SetCaller(callerOf(req))
		if t.err = s.rt.Reach(ctx, all.lead.Replica, hlc.Timestamp(req.GetUpTo())); t.err == nil {
			t.err = s.learnSways(ctx, w.source, req)
		}
		if t.err == nil {
			t.resp, t.err = w.part.Handle(ctx, req)
		}
		if t.err != nil && ctx.Err() != nil {
			t.resp, t.err = &pb.StepResponse{Lost: true}, nil
		}
	})
	if !started {
		cancel()
		return nil, nil
	}
	w.last = t
	return w, t
}

// watch stops a worker that nobody asks about, and in the end frees its memory.
func (all *parts) watch(name string, w *worker) {
	look := time.NewTicker(lookEvery)
	defer look.Stop()
	for ended := false; !ended; {
		select {
		case <-look.C:
		case <-all.lead.Ctx.Done():
			ended = true
		}
		all.mu.Lock()
		unasked := time.Since(w.askedAt)
		if ended = ended || unasked > unloadAfter || unasked > unloadLightAfter && w.last.over() && w.part.Light(); ended {
			delete(all.byRows, name)
			w.last.cancel()
		}
		all.mu.Unlock()
	}
	<-w.last.done
	w.part.Unload()
}

// callerOf gives each pass that is under way its own share of the time for tracing, and one to all the others together.
func callerOf(req *pb.StepRequest) string {
	if req.GetAtRest() {
		return budget.CallerFor("rollbacks at rest", req.GetPass().GetId())
	}
	return req.GetPass().GetId()
}

func (s *Tracer) newPart(all *parts, req *pb.StepRequest, job *budget.Job) (*trace.Part, *source) {
	r, p, targets := all.lead.Replica, req.GetPass(), target.Share(req.GetTargets())
	source := &source{Group: r.Store(), pass: p, targets: targets, set: targets.Set, job: job, holds: fanout.HeldBy(s.rt, r), leading: all.lead.Ctx}
	c := trace.Config{
		Source: source, Rows: table.SpaceOf(r, table.IndexRows(p)), Pacer: job, Memory: &s.memory, Cut: hlc.Timestamp(targets.GetCut()),
		History: r.Store(), Repairs: lookup.Repairs{Lookup: s.lookup, Rollback: p.GetId()}, MaxBacklogBytes: maxBacklogBytes, PackFrom: packFrom,
		Gaps:    func() int { return len(s.rt.Layout().Gaps) },
		Publish: func(overlay *trace.Overlay) { s.index.Publish(all.lead, p, overlay) },
		Confirm: func(ctx context.Context) (err error) {
			if _, err := r.Confirm(ctx); err != nil {
				return err
			}
			if source.set, err = source.set.With(ctx, s.rt, r, targets.GetLinks()); err != nil {
				return err
			}
			if table.FollowsRepairs(p) {
				if source.rulesSince, err = s.rollbacks.RulesSince(ctx, p); err != nil {
					return err
				}
			}
			return source.learnLosses(ctx, s.lookup)
		},
		Shared: func(ctx context.Context, id uint64) (*trace.Window, error) { return all.shared.seenBy(ctx, id, source) },
	}
	if !p.GetDry() {
		c.Plan, c.Marks = table.SpaceOf(r, table.IndexRows(&pb.Pass{Id: p.GetId(), Dry: true})), s.index.MarksFor(all.lead, p)
		c.SpansSaved = func() { all.watched.Changed(p.GetId(), 0) }
	}
	return trace.NewPart(c), source
}
