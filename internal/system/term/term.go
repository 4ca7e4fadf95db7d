// Package term runs background work on a group's leader, for one term of leading it.
//
// Each system record under a watched prefix has one task, which is replaced whenever the record
// changes, groups are split or the format rises, and retried until it succeeds. A new leader starts the unfinished ones again (agenda.go),
// so a task keeps nothing that it cannot read back. What a package holds in memory for a term is its Local.
package term

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/harbor-mutual/recant/internal/base/cluster"
	"github.com/harbor-mutual/recant/internal/base/contain"
	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/replica"
)

const (
	// rereadEvery catches a write to a system record that committed after its handler gave up.
	rereadEvery = 5 * time.Second
	firstRetry  = 20 * time.Millisecond
	slowRetry   = time.Second
	// warnEvery is for one piece of work, which may be retried in thousands of groups at once.
	warnEvery = 10 * time.Second
)

// Task does what one version of a system record calls for. Its context ends when the record, the set of groups or the format changes, or the term ends.
type Task func(ctx context.Context, lead *Term, value []byte, version hlc.Timestamp) error

// Runner keeps a Term for each group that the node leads.
type Runner struct {
	log  *slog.Logger
	view *cluster.View
	// These are fixed before the host runs.
	watches []watch
	locals  []func(*Term) any

	terms sync.Map // cluster.GroupID to *Term
	// warnings has a *rate.Sometimes for each piece of work that has ever been delayed here.
	warnings sync.Map
}

type watch struct {
	prefix string
	task   Task
}

// NewRunner returns a runner for the groups that a host comes to lead.
func NewRunner(host *replica.Host, log *slog.Logger) *Runner {
	s := &Runner{log: log, view: host.View}
	host.OnLead(s.lead)
	return s
}

// Watch gives a task to each system record under a prefix. Call it before the host runs.
func (s *Runner) Watch(prefix string, task Task) { s.watches = append(s.watches, watch{prefix, task}) }

// Of returns the current term of a replica, or replica.ErrNotLeader.
func (s *Runner) Of(r *replica.Replica) (*Term, error) {
	if t, ok := s.terms.Load(r.ID()); ok {
		return t.(*Term), nil
	}
	return nil, replica.ErrNotLeader
}

// Leads reports whether the node has a term in a group.
func (s *Runner) Leads(g cluster.GroupID) bool {
	_, ok := s.terms.Load(g)
	return ok
}

// Term is one spell of leading a group, from when its store holds all that earlier leaders wrote.
type Term struct {
	Ctx     context.Context // ends with the term
	Replica *replica.Replica

	runner *Runner
	locals []any
	woken  chan struct{}
	tasks  map[string]running // by key; only for the goroutine in lead
	work   wait.Group
}

type running struct {
	version   hlc.Timestamp
	shape     shape
	stop      context.CancelFunc
	succeeded *atomic.Bool
}

// shape is what a task may take for granted of the layout.
type shape struct {
	groups int
	format cluster.Format
}

func (s *Runner) lead(ctx context.Context, r *replica.Replica) {
	// Only after this does the store hold all that earlier leaders wrote.
	if !s.Persist(ctx, "taking over rollbacks", func() error { _, err := r.Confirm(ctx); return err }) {
		return
	}
	t := &Term{Ctx: ctx, Replica: r, runner: s, woken: make(chan struct{}, 1), tasks: map[string]running{}}
	for _, start := range s.locals {
		t.locals = append(t.locals, start(t))
	}
	s.terms.Store(r.ID(), t)
	defer t.close()
	reread := time.NewTicker(rereadEvery)
	defer reread.Stop()
	for {
		layout, newer := s.view.Watch()
		if !s.Persist(ctx, "reading system records", func() error { return t.assignTasks(shape{len(layout.Ranges), layout.ActiveFormat()}) }) {
			return
		}
		select {
		case <-newer:
		case <-t.woken:
		case <-reread.C:
			t.pruneAgenda()
		case <-ctx.Done():
			return
		}
	}
}

func (t *Term) close() {
	t.runner.terms.CompareAndDelete(t.Replica.ID(), t)
	t.work.Close()
}

// Over reports whether the term has ended.
func (t *Term) Over() bool { return t.work.Closed() }

// Go starts work that the end of the term waits for, unless the term is over. It reports whether it did.
func (t *Term) Go(work func()) bool { return t.work.Go(work) }

// Wake tells the term that a system record may have changed.
func (t *Term) Wake() { wait.Nudge(t.woken) }

// assignTasks gives each unfinished record a task for its newest version, and for that shape.
func (t *Term) assignTasks(now shape) error {
	keys, err := t.unfinished()
	if err != nil {
		return err
	}
	for _, key := range keys {
		version, err := t.Replica.Store().VersionAt(key, hlc.Max)
		if err != nil {
			return err
		}
		if old := t.tasks[key]; version != old.version || now != old.shape {
			t.replaceTask(key, version, now, t.runner.taskFor(key))
		}
	}
	return nil
}

func (t *Term) replaceTask(key string, version hlc.Timestamp, now shape, task Task) {
	if old, ok := t.tasks[key]; ok {
		old.stop()
	}
	ctx, stop := context.WithCancel(t.Ctx)
	succeeded := new(atomic.Bool)
	t.tasks[key] = running{version, now, stop, succeeded}
	t.Go(func() {
		defer stop()
		done := t.runner.Persist(ctx, key, func() (err error) {
			defer contain.Panic(&err)
			if err := t.checkNotDeferred(key); err != nil {
				return err
			}
			value, err := t.Replica.Store().Value(version)
			if err != nil {
				return err
			}
			return task(ctx, t, value, version)
		})
		succeeded.Store(done && ctx.Err() == nil)
	})
}

// Persist repeats work until it succeeds, and reports false if ctx ends first.
func (s *Runner) Persist(ctx context.Context, what string, work func() error) bool {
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
