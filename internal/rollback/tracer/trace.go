package tracer

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/base/wait"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/rollback/names"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/system/term"
)

const (
	// glanceLasts keeps a trace moving between the requests of somebody who watches its status.
	glanceLasts = 2 * time.Second
	// dropWithin is how long the groups get to hear that a step has been given up.
	dropWithin = time.Second
)

// Trace drives one pass's trace in a goroutine of its own, as far as anybody has asked. So a long
// trace outlives the request that began it, and all who wait share it.
type Trace struct {
	tracer *Tracer
	lead   *term.Term
	groups *groups
	woken  chan struct{}
	// driver is only for run, apart from its Found and what another learns from it.
	driver *trace.Driver
	// underWay counts the callers of UnderWay.
	underWay atomic.Int32

	mu              sync.Mutex
	traceTo, saveTo hlc.Timestamp
	seen            trace.Progress // never goes back, though the trace may
	unconditional   names.Counts   // as of seen; never changed
	saved           trace.Settled  // ahead of the driver's while the trace sleeps
	news            *news
	// needed says that more than a glance has asked for the present work. cancel ends that work.
	needed bool
	cancel context.CancelFunc
	// glancing counts the callers of Glance. glanced runs from when the last of them left.
	glancing int
	glanced  *time.Timer
	stint    stint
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

func newTrace(s *Tracer, lead *term.Term, p *pb.Pass, rec *record.Record) (t *Trace, err error) {
	t = &Trace{
		tracer: s, lead: lead, woken: make(chan struct{}, 1), news: &news{ready: make(chan struct{})},
		groups: &groups{Tracer: s, pass: p, targets: rec.Targets(), swaying: swaying{home: lead.Replica, asking: make(chan struct{}, 1)}},
	}
	swayed, err := t.groups.expectsSways()
	if err != nil {
		return nil, err
	}
	t.groups.swaying.wakeful.Store(swayed)
	c := trace.DriverConfig{
		Cluster: t.groups, Pass: p, Targets: rec.Targets(), Pacer: s.budget.Start(budget.Trace, p.GetId()), Rows: table.SpaceOf(lead.Replica, table.TraceRows(p)),
		Helpers: s.helpersFor(p), Log: s.log, FewScans: s.fewScans, SmallNews: s.smallNews, LeastAllowance: s.leastAllowance, RoundBytes: s.roundBytes, Memory: &s.memory, AtRest: func() bool { return t.underWay.Load() == 0 },
	}
	if !p.GetDry() && rec.State != record.Complete && rec.Totals.Targets > 0 { // before the real pass ends, only a finished plan has counted any
		old, err := table.HasOldTrace(lead.Replica, &pb.Pass{Id: p.GetId(), Dry: true})
		if c.Adopt = !old && (rec.Adoptable || !table.FollowsRepairs(p)); err != nil {
			return nil, err
		}
	}
	since := s.traces.In(lead).since
	if c.Inherited = rec.Version <= since; c.Inherited && (rec.State == record.Planning || rec.State == record.Running) {
		c.Wasted = since.Time().Sub(rec.Version.Time())
	}
	t.driver, err = trace.NewDriver(c)
	t.publish(nil)
	return t, err
}

func (t *Trace) run() {
	for ctx := t.lead.Ctx; ; {
		select {
		case <-t.woken:
			ended, err := t.work(ctx)
			// The driver of a pass that is under way will ask again, so the groups keep a search that one of them has interrupted.
			goesOn := t.driver.Interrupted() && err != nil && t.underWay.Load() > 0
			if t.publish(err); (!ended || t.driver.Interrupted()) && !goesOn && ctx.Err() == nil {
				brief, cancel := context.WithTimeout(ctx, dropWithin)
				t.driver.DropStep(brief)
				cancel()
			}
		case <-ctx.Done():
			return
		}
	}
}

// UnderWay puts the trace ahead of those of rollbacks at rest, until its result is called.
func (t *Trace) UnderWay() (done func()) {
	t.underWay.Add(1)
	return func() { t.underWay.Add(-1) }
}

// work reports whether it did all that had been asked for.
func (t *Trace) work(ctx context.Context) (ended bool, err error) {
	wanted, cancel := context.WithCancel(ctx)
	defer cancel()
	t.mu.Lock()
	traceTo, save := t.traceTo, t.saveTo > t.saved.Through
	t.driver.Skip(t.saved)
	t.cancel, t.stint = cancel, stint{began: time.Now()}
	t.mu.Unlock()
	err = t.driver.Advance(wanted, traceTo, save, t.moved)
	if ended = err == nil; wanted.Err() != nil {
		err = nil // whoever still waits will ask again
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.needed, t.stint = t.needed && (t.traceTo > traceTo || err != nil), stint{}
	return ended, err
}

func (t *Trace) stop() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.stopLocked()
}

func (t *Trace) stopLocked() {
	if t.traceTo, t.saveTo, t.needed = 0, 0, false; t.cancel != nil {
		t.cancel()
		wait.Nudge(t.woken) // to drop an interrupted search
	}
}

// Glance is Await for one who may give up. Unless somebody needs it, the work stops soon after the last such call has returned.
func (t *Trace) Glance(ctx context.Context, upTo hlc.Timestamp) error {
	t.mu.Lock()
	t.glancing++
	t.mu.Unlock()
	defer t.endGlance()
	return awaitNews(ctx, t.lead, func() *news { return t.ask(upTo, true, false) })
}

func (t *Trace) endGlance() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.glancing--; t.glanced != nil {
		t.glanced.Stop()
	}
	t.glanced = time.AfterFunc(glanceLasts, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if !t.needed && t.glancing == 0 {
			t.stopLocked()
		}
	})
}

func (t *Trace) publish(err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p := t.driver.Progress(); p.Through > t.seen.Through {
		t.seen, t.unconditional = p, t.driver.Unconditional()
	}
	if saved := t.driver.Saved(); saved.Through > t.saved.Through {
		t.saved = saved
	}
	t.news = t.news.tell(err)
}

func (t *Trace) savedNow() trace.Settled {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.saved
}

// skipTo is trace.Driver's Skip.
func (t *Trace) skipTo(to trace.Settled) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if to.Through > t.saved.Through {
		t.saved, t.seen.Through = to, max(t.seen.Through, to.Through)
	}
}

// Progress returns how far the trace has been.
func (t *Trace) Progress() trace.Progress {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.seen
}

// Await returns once the trace has passed upTo and, if saved is set, its rows can be read up to there.
func (t *Trace) Await(ctx context.Context, upTo hlc.Timestamp, saved bool) error {
	return awaitNews(ctx, t.lead, func() *news { return t.ask(upTo, saved, true) })
}

// awaitNews waits for one news after another, until ask has none to wait for.
func awaitNews(ctx context.Context, lead *term.Term, ask func() *news) error {
	for {
		news := ask()
		if news == nil {
			return nil
		}
		select {
		case <-news.ready:
		case <-lead.Ctx.Done():
		case <-ctx.Done():
			return ctx.Err()
		}
		if lead.Ctx.Err() != nil {
			return replica.ErrNotLeader
		}
		if news.err != nil {
			return news.err
		}
	}
}

// ask returns the news to wait for, or nil if the trace is already there.
func (t *Trace) ask(upTo hlc.Timestamp, saved, needed bool) *news {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.saved.Through >= upTo || !saved && t.seen.Through >= upTo {
		return nil
	}
	t.traceTo, t.needed = max(t.traceTo, upTo), t.needed || needed
	if saved {
		t.saveTo = max(t.saveTo, upTo)
	}
	wait.Nudge(t.woken)
	return t.news
}

// helpersFor returns a job for each of the other cores that a driver can use.
func (s *Tracer) helpersFor(p *pb.Pass) (jobs []trace.Pacer) {
	const mostCores = 8
	for range min(runtime.GOMAXPROCS(0), mostCores) - 1 {
		jobs = append(jobs, s.budget.Start(budget.Trace, p.GetId()))
	}
	return jobs
}
