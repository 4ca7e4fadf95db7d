package rollback

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/harbor-mutual/recant/internal/hlc"
	"github.com/harbor-mutual/recant/internal/replica"
	"github.com/harbor-mutual/recant/internal/rollback/decide"
	"github.com/harbor-mutual/recant/internal/rollback/marks"
	"github.com/harbor-mutual/recant/internal/rollback/review"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/wait"
)

const (
	// reviewEvery catches a write to a system record that committed after its handler gave up.
	reviewEvery = 5 * time.Second
	firstRetry  = 20 * time.Millisecond
	slowRetry   = time.Second
	// warnEvery is for one piece of work, which may be retried in thousands of groups at once.
	warnEvery = 10 * time.Second
)

// home carries out what one group's system records ask for, for one term of leading it. Each
// record has one task, which is replaced whenever the record changes.
type home struct {
	*Rollbacks
	ctx     context.Context // ends with the term
	replica *replica.Replica
	woken   chan struct{}
	tasks   map[string]task // by key; only for the goroutine in lead

	marks marks.Marks
	// marksLoaded is closed once the dockets have been read. Deliveries wait for that.
	marksLoaded chan struct{}
	profiles    review.Cache
	heads       review.Heads
	deciding    decide.Group

	mu      sync.Mutex
	tracers map[string]*tracer // by their rows' prefix; nil once the term is over
	wg      sync.WaitGroup
}

type task struct {
	version hlc.Timestamp
	stop    context.CancelFunc
}

func (s *Rollbacks) lead(ctx context.Context, r *replica.Replica) {
	h := &home{
		Rollbacks: s, ctx: ctx, replica: r, woken: make(chan struct{}, 1),
		tasks: map[string]task{}, tracers: map[string]*tracer{}, marksLoaded: make(chan struct{}),
	}
	// Only after this does the store hold all that earlier leaders wrote.
	if !s.persist(ctx, "taking over rollbacks", func() error { _, err := r.Confirm(ctx); return err }) {
		return
	}
	s.homes.Store(r.ID(), h)
	defer h.close()
	h.wg.Go(func() { s.persist(ctx, "reading open conflicts", h.loadMarks) })
	for s.persist(ctx, "reading system records", h.review) {
		select {
		case <-h.woken:
		case <-time.After(reviewEvery):
		case <-ctx.Done():
			return
		}
	}
}

func (h *home) close() {
	h.homes.CompareAndDelete(h.replica.ID(), h)
	h.mu.Lock()
	h.tracers = nil
	h.mu.Unlock()
	h.wg.Wait()
}

func (s *Rollbacks) homeOf(r *replica.Replica) (*home, error) {
	if h, ok := s.homes.Load(r.ID()); ok {
		return h.(*home), nil
	}
	return nil, replica.ErrNotLeader
}

func (h *home) wake() { wait.Nudge(h.woken) }

// review gives each system record a task for its newest version.
func (h *home) review() error {
	g := h.replica.Store()
	for _, prefix := range []string{suspensionPrefix, recordPrefix, resolutionPrefix} {
		for key, err := range g.Keys(prefix, prefix) {
			if err != nil {
				return err
			}
			version, err := g.VersionAt(key, hlc.Max)
			if err != nil {
				return err
			}
			if version != h.tasks[key].version {
				h.replaceTask(key, version)
			}
		}
	}
	return nil
}

func (h *home) replaceTask(key string, version hlc.Timestamp) {
	if old, ok := h.tasks[key]; ok {
		old.stop()
	}
	ctx, stop := context.WithCancel(h.ctx)
	h.tasks[key] = task{version, stop}
	run := h.drive
	switch {
	case strings.HasPrefix(key, suspensionPrefix):
		run = h.enforce
	case strings.HasPrefix(key, resolutionPrefix):
		run = h.driveResolution
	}
	h.wg.Go(func() {
		defer stop()
		h.persist(ctx, key, func() error {
			value, err := h.replica.Store().Value(version)
			if err != nil {
				return err
			}
			return run(ctx, value, version)
		})
	})
}

// persist repeats work until it succeeds, and reports false if ctx ends first.
func (s *Rollbacks) persist(ctx context.Context, what string, work func() error) bool {
	for pause := firstRetry; ; pause = min(2*pause, slowRetry) {
		err := work()
		if err == nil {
			return true
		}
		if !wait.Sleep(ctx, pause) {
			return false
		}
		if !errors.Is(err, replica.ErrNotLeader) {
			warning, _ := s.warnings.LoadOrStore(what, &rate.Sometimes{Interval: warnEvery})
			warning.(*rate.Sometimes).Do(func() { s.log.Warn("background work is delayed", "work", what, "error", err) })
		}
	}
}

// tracerOf returns a pass's tracer, which it starts if need be.
func (h *home) tracerOf(p *pb.Pass) (*tracer, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.tracers == nil {
		return nil, replica.ErrNotLeader
	}
	if t := h.tracers[table.TraceRows(p)]; t != nil {
		return t, nil
	}
	stored, err := h.replica.Store().Record(recordPrefix+p.GetId(), hlc.Max)
	if err != nil {
		return nil, err
	}
	if stored.Value == nil {
		return nil, replica.ErrNotLeader // a newer leader has created it
	}
	rec, err := parseRecord(stored.Value, stored.Version)
	if err != nil {
		return nil, err
	}
	t, err := newTracer(h, p, rec.targets())
	if err != nil {
		return nil, err
	}
	h.tracers[table.TraceRows(p)] = t
	h.wg.Go(t.run)
	h.wg.Go(t.courier.run)
	return t, nil
}
