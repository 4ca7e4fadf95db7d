// Package tracer runs each pass's trace on the cluster, and answers questions about its results.
// The rules of taint are in package trace.
//
// The leader of the group of a rollback's record, its driver, runs a Trace (trace.go). That has each group's
// leader move its own part (parts.go), and save it as the group's conflict index. None of this holds up a write.
//
// Complete rollbacks follow new changes together (recent.go), and take steps only for those that may concern them (follower.go).
//
// Other packages use the methods in results.go, and the driver moves the trace with Trace.Await.
package tracer

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/harbor-mutual/recant/internal/base/hlc"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/rollback/lookup"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/rollback/table"
	"github.com/harbor-mutual/recant/internal/rollback/trace"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/system"
	"github.com/harbor-mutual/recant/internal/system/term"
)

// Index is the groups' conflict indexes.
type Index interface {
	MarksFor(lead *term.Term, p *pb.Pass) trace.Marks
	Outdated(lead *term.Term) ([]string, error)
	Publish(lead *term.Term, p *pb.Pass, overlay *trace.Overlay)
	Rows(ctx context.Context, r *replica.Replica, p *pb.Pass, asOf hlc.Timestamp) (trace.Rows, trace.Moment, error)
}

// Limits are a node's.
type Limits struct {
	// CacheBytes sizes what traces may hold: a quarter as much for each of the bounds in trace.Memory, and for the watched keys.
	CacheBytes int64
	// These are trace.DriverConfig's. Zero is each one's default.
	LeastAllowance      int64
	FewScans, SmallNews int
}

const (
	// leastBytes is for each of those however small the cache, and for all the groups' windows in a step.
	leastBytes = 64 << 20
	// With a large cache those may grow to mostRoundBytes.
	mostRoundBytes = 512 << 20
	// fewScans take a group about as long to judge as a turn takes.
	fewScans = 1 << 12
)

// Tracer is one node's part in every trace.
type Tracer struct {
	rt        *route.Router
	budget    *budget.Budget
	terms     *term.Runner
	system    *system.Records
	rollbacks *record.Store
	lookup    *lookup.Lookup
	index     Index
	log       *slog.Logger

	// progress is a call to a rollback's driver, and watch to the watcher. The others are to the groups that have the keys.
	progress    *route.Method[*pb.TraceRequest, *pb.TraceResponse]
	watch       *route.Method[*pb.WatchRequest, *pb.WatchResponse]
	check       *route.Method[*pb.CheckRequest, *pb.CheckResponse]
	unread      *route.Method[*pb.Stamp, *pb.Unread]
	step, share *route.Method[*pb.StepRequest, *pb.StepResponse]
	give        *route.Method[*pb.Gift, *pb.StepResponse]
	countScans  *route.Method[*pb.Range, *pb.Extent]
	extent      *route.Method[*pb.Range, *pb.Extent]
	conflict    *route.Method[*pb.ConflictRequest, *pb.ConflictResponse]
	outcomes    *route.Method[*pb.OutcomesRequest, *pb.OutcomesResponse]
	taint       *route.Method[*pb.TaintRequest, *pb.TaintResponse]
	scanTaint   *route.Method[*pb.ScanTaintRequest, *pb.ScanTaintResponse]

	leastAllowance      int64
	fewScans, smallNews int
	roundBytes          int
	memory              trace.Memory
	traces              term.Local[traces]
	parts               term.Local[parts]
	watchers            term.Local[watcher]
	watchRoom           atomic.Int64
	recent              recent
	// turn is how long a call to every group has lately taken.
	turn atomic.Int64
}

// traces are those that one term has started to drive.
type traces struct {
	// since is the last stamp from before the term.
	since hlc.Timestamp

	mu     sync.Mutex
	byRows map[string]*Trace // by their rows' prefix
}

// New registers the node's handlers.
func New(rt *route.Router, b *budget.Budget, terms *term.Runner, sys *system.Records, rollbacks *record.Store, history *lookup.Lookup, index Index, log *slog.Logger, limits Limits) *Tracer {
	s := &Tracer{rt: rt, budget: b, terms: terms, system: sys, rollbacks: rollbacks, lookup: history, index: index, log: log, leastAllowance: limits.LeastAllowance}
	bytes := max(limits.CacheBytes/4, leastBytes)
	s.roundBytes = int(min(max(bytes/2, leastBytes), mostRoundBytes))
	s.memory = trace.Memory{Keys: bytes / trace.BytesPerKey, BacklogBytes: bytes, SearchBytes: bytes, WindowBytes: 2 * int64(s.roundBytes)}
	s.fewScans, s.smallNews = cmp.Or(limits.FewScans, fewScans), limits.SmallNews
	s.watchRoom.Store(bytes)
	s.recent.turn, s.recent.followers = make(chan struct{}, 1), map[*Follower]bool{}
	s.traces = term.NewLocal(terms, func(lead *term.Term) *traces {
		return &traces{since: lead.Replica.Store().Applied().Stamp, byRows: map[string]*Trace{}}
	})
	s.parts = term.NewLocal(terms, func(lead *term.Term) *parts {
		return &parts{lead: lead, watched: s.newWatched(lead), byRows: map[string]*worker{}}
	})
	s.watchers = term.NewLocal(terms, func(lead *term.Term) *watcher { return &watcher{lead: lead, running: make(chan struct{}, 1)} })
	s.progress = route.Register(rt, "rollback.progress", route.Leader, s.handleProgress)
	s.step = route.Register(rt, "rollback.step", route.Leader, s.handleStep).Shared(func(*pb.StepRequest) bool { return true })
	s.give = route.Register(rt, "rollback.give", route.AnyReplica, s.handleGive).Divided()
	s.share = route.Register(rt, "rollback.share", route.Leader, s.handleShare)
	s.watch = route.Register(rt, "rollback.watch", route.Leader, s.handleWatch).Divided()
	s.check = route.Register(rt, "rollback.check", route.Leader, s.handleCheck)
	s.unread = route.Register(rt, "rollback.unread", route.AnyReplica, handleUnread)
	s.extent = route.Register(rt, "rollback.extent", route.AnyReplica, handleExtent)
	s.countScans = route.Register(rt, "rollback.countScans", route.AnyReplica, s.handleCountScans)
	s.conflict = route.Register(rt, "rollback.conflict", route.Leader, s.handleConflict).ByKeys(route.OneKey)
	s.outcomes = route.Register(rt, "rollback.outcomes", route.Leader, s.handleOutcomes)
	s.taint = route.Register(rt, "rollback.taint", route.Leader, s.handleTaint).ByKeys(route.KeysOfRefs)
	s.scanTaint = route.Register(rt, "rollback.scanTaint", route.Leader, s.handleScanTaint)
	return s
}

// Stop ends whatever work a pass's trace is doing for nobody. Those who still wait for it start it again.
func (s *Tracer) Stop(lead *term.Term, p *pb.Pass) {
	all := s.traces.In(lead)
	all.mu.Lock()
	defer all.mu.Unlock()
	if t := all.byRows[table.TraceRows(p)]; t != nil {
		t.stop()
	}
}

var errLinking = errors.New("the rollback's targets are not yet known")

// TraceOf returns a pass's trace, which it starts if need be.
func (s *Tracer) TraceOf(lead *term.Term, p *pb.Pass) (*Trace, error) {
	all := s.traces.In(lead)
	all.mu.Lock()
	defer all.mu.Unlock()
	if lead.Over() {
		return nil, replica.ErrNotLeader
	}
	if t := all.byRows[table.TraceRows(p)]; t != nil {
		return t, nil
	}
	stored, err := lead.Replica.Store().Record(record.Prefix+p.GetId(), hlc.Max)
	if err != nil {
		return nil, err
	}
	if stored.Value == nil {
		return nil, replica.ErrNotLeader // a newer leader has created it
	}
	rec, err := record.Parse(stored.Value, stored.Version)
	if err != nil {
		return nil, err
	}
	if rec.Linking() {
		return nil, errLinking
	}
	t, err := newTrace(s, lead, p, rec)
	if err != nil {
		return nil, err
	}
	if plan := all.byRows[table.TraceRows(&pb.Pass{Id: p.GetId(), Dry: true})]; plan != nil {
		t.driver.LearnFrom(plan.driver)
	}
	if !lead.Go(t.run) {
		return nil, replica.ErrNotLeader
	}
	all.byRows[table.TraceRows(p)] = t
	return t, nil
}
