package rollback

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/harbor-mutual/recant/internal/budget"
	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/replica"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/internal/route"
	"github.com/harbor-mutual/recant/internal/wait"
	"github.com/harbor-mutual/recant/recantpb"
)

const (
	// maxTracedKeys, about 340 MB, bounds each trace that is at work, and all of a node's idle ones together.
	maxTracedKeys   = 5 << 20
	maxBacklogBytes = 64 << 20
	// packFrom leaves the steps of following as loose rows, which add nothing to the cost of a look-up.
	packFrom = 1 << 14
	// unloadAfter is how long an idle trace stays in memory.
	unloadAfter = 2 * time.Minute
)

// tracer runs one pass's trace in a goroutine of its own, as far as anybody has asked. So a long
// sweep outlives the request that began it, and all who wait share it.
type tracer struct {
	home    *home
	rows    table.Space
	courier *courier
	woken   chan struct{}
	// Only for run:
	trace *trace.Trace
	keys  int // this trace's part of Rollbacks.tracedKeys

	mu              sync.Mutex
	sweepTo, saveTo hlc.Timestamp
	seen            trace.Progress // never goes back, though the trace may
	savedThrough    hlc.Timestamp
	news            *news
}

// news tells those who wait that the trace has moved, or why it has not.
type news struct {
	ready chan struct{}
	err   error
}

// tell wakes those who wait, and returns the next news.
func (n *news) tell(err error) *news {
	n.err = err
	close(n.ready)
	return &news{ready: make(chan struct{})}
}

func newTracer(h *home, p *pb.Pass, targets *pb.Targets) (*tracer, error) {
	t := &tracer{home: h, rows: table.SpaceOf(h.replica, table.TraceRows(p)), woken: make(chan struct{}, 1), news: &news{ready: make(chan struct{})}}
	var err error
	if t.courier, err = newCourier(h, p); err != nil {
		return nil, err
	}
	t.trace, err = trace.Open(trace.Config{
		Groups: h.rt.Layout().AllGroups(), Source: source{h.Rollbacks, p, targets}, Rows: t.courier,
		Pacer: h.budget.Start(budget.Trace, p.GetId()), MaxKeys: maxTracedKeys, MaxBacklogBytes: maxBacklogBytes, PackFrom: packFrom,
	})
	t.publish(nil)
	return t, err
}

func (t *tracer) run() {
	defer t.unload()
	ctx := t.home.ctx
	var idle <-chan time.Time
	for {
		select {
		case <-t.woken:
			t.publish(t.work(ctx))
			idle = time.After(unloadAfter)
		case <-idle:
			t.publish(t.trace.Save(ctx))
			t.unload()
		case <-ctx.Done():
			return
		}
	}
}

func (t *tracer) work(ctx context.Context) error {
	t.mu.Lock()
	sweepTo, save := t.sweepTo, t.saveTo > t.savedThrough
	t.mu.Unlock()
	err := t.trace.Advance(ctx, sweepTo, func() { t.publish(nil) })
	if err == nil && save {
		err = t.trace.Save(ctx)
		t.courier.advance(t.trace.Saved().Through)
		t.courier.offer()
	}
	if t.account() > maxTracedKeys && t.trace.Saved() == t.trace.Progress() {
		t.unload()
	}
	return err
}

func (t *tracer) unload() {
	t.trace.Unload()
	t.account()
}

// account returns how many keys the node's traces hold.
func (t *tracer) account() int64 {
	was := t.keys
	t.keys = t.trace.Keys()
	return t.home.tracedKeys.Add(int64(t.keys - was))
}

func (t *tracer) publish(err error) {
	t.courier.advance(t.trace.Saved().Through)
	t.mu.Lock()
	defer t.mu.Unlock()
	if p := t.trace.Progress(); p.Through > t.seen.Through {
		t.seen = p
	}
	t.savedThrough = t.trace.Saved().Through
	t.news = t.news.tell(err)
}

func (t *tracer) progress() trace.Progress {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.seen
}

// await returns once the trace has passed upTo and, if saved is set, its rows can be read up to there.
func (t *tracer) await(ctx context.Context, upTo hlc.Timestamp, saved bool) error {
	return t.home.awaitNews(ctx, func() *news { return t.ask(upTo, saved) })
}

// awaitNews waits for one news after another, until ask has none to wait for.
func (h *home) awaitNews(ctx context.Context, ask func() *news) error {
	for {
		news := ask()
		if news == nil {
			return nil
		}
		select {
		case <-news.ready:
		case <-h.ctx.Done():
		case <-ctx.Done():
			return ctx.Err()
		}
		if h.ctx.Err() != nil {
			return replica.ErrNotLeader
		}
		if news.err != nil {
			return news.err
		}
	}
}

// ask returns the news to wait for, or nil if the trace is already there.
func (t *tracer) ask(upTo hlc.Timestamp, saved bool) *news {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.savedThrough >= upTo || !saved && t.seen.Through >= upTo {
		return nil
	}
	t.sweepTo = max(t.sweepTo, upTo)
	if saved {
		t.saveTo = max(t.saveTo, upTo)
	}
	wait.Nudge(t.woken)
	return t.news
}

// savedTrace returns a pass's tracer once its rows can be read as of a moment.
func (s *Rollbacks) savedTrace(ctx context.Context, r *replica.Replica, p *pb.Pass, asOf hlc.Timestamp) (*tracer, error) {
	h, err := s.homeOf(r)
	if err != nil {
		return nil, err
	}
	t, err := h.tracerOf(p)
	if err != nil {
		return nil, err
	}
	err = t.await(ctx, asOf, true)
	if recantpb.CodeOf(err) == recantpb.Code_CODE_OUTCOME_UNKNOWN {
		// The write in doubt is the trace's own. To the caller this is a read that failed.
		err = recantpb.Errorf(recantpb.Code_CODE_UNAVAILABLE, "%s could not save the trace", s.rt.Layout().Describe(r.ID()))
	}
	return t, err
}

// readPage shows saved keys to add, which returns the length of its page, until that is limit or
// the call has worked long enough. It returns the first key not shown, or "" at the end.
func (t *tracer) readPage(ctx context.Context, job *budget.Job, prefix, from string, asOf hlc.Timestamp, limit uint32, add func(*trace.History) int) (next string, err error) {
	const keysPerLook = 256 // at the clock, which costs as much as a key
	began, shown, length := time.Now(), 0, 0
	for h, err := range trace.Histories(t.rows, prefix, from, asOf) {
		if err == nil {
			err = job.Step(ctx)
		}
		if err != nil {
			return "", err
		}
		if shown++; length == int(limit) || shown%keysPerLook == 0 && time.Since(began) > callWork {
			return h.Key, nil
		}
		length = add(h)
	}
	return "", nil
}

func (s *Rollbacks) handleProgress(ctx context.Context, r *replica.Replica, req *pb.TraceRequest) (*pb.TraceResponse, error) {
	brief, cancel := context.WithTimeout(ctx, callWork)
	defer cancel()
	t, err := s.savedTrace(brief, r, req.GetPass(), hlc.Timestamp(req.GetAsOf()))
	if err != nil && (t == nil || !errors.Is(err, brief.Err())) {
		return nil, err
	}
	p := t.progress()
	return &pb.TraceResponse{Reached: err == nil, Through: uint64(p.Through), Undecided: p.Undecided, Counts: &recantpb.RollbackCounts{
		Targets: p.Targets, AfterCut: p.AfterCut, Derived: p.Derived, Open: p.Open, Resolved: p.Resolved,
	}}, nil
}

// traceTo waits, from any node and for as long as the trace is moving, until it can be read as of a moment.
func (s *Rollbacks) traceTo(ctx context.Context, p *pb.Pass, asOf hlc.Timestamp) error {
	return s.askUntilReached(ctx, s.progress, p, asOf)
}

func (s *Rollbacks) askUntilReached(ctx context.Context, ask *route.Method[*pb.TraceRequest, *pb.TraceResponse], p *pb.Pass, asOf hlc.Timestamp) error {
	for ctx.Err() == nil { // a local handler answers "not yet" even once ctx has ended
		resp, err := ask.Call(ctx, s.homeGroup(p), &pb.TraceRequest{Pass: p, AsOf: uint64(asOf)})
		if err != nil || resp.GetReached() {
			return err
		}
	}
	return recantpb.AsError(ctx.Err(), recantpb.Code_CODE_UNAVAILABLE)
}

func (s *Rollbacks) traceToNow(ctx context.Context, rec *record, after hlc.Timestamp) (hlc.Timestamp, error) {
	now, err := s.now(ctx, max(after, rec.version))
	if err != nil {
		return 0, err
	}
	return now, s.traceTo(ctx, rec.pass(), now)
}
