package node

import (
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harbor-mutual/recant/internal/conflict/index"
	"github.com/harbor-mutual/recant/internal/conflict/linked"
	"github.com/harbor-mutual/recant/internal/conflict/list"
	"github.com/harbor-mutual/recant/internal/conflict/replay"
	"github.com/harbor-mutual/recant/internal/conflict/resolve"
	"github.com/harbor-mutual/recant/internal/records"
	"github.com/harbor-mutual/recant/internal/replication/replica"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/rollback"
	"github.com/harbor-mutual/recant/internal/rollback/decide"
	"github.com/harbor-mutual/recant/internal/rollback/drive"
	"github.com/harbor-mutual/recant/internal/rollback/link"
	"github.com/harbor-mutual/recant/internal/rollback/lookup"
	"github.com/harbor-mutual/recant/internal/rollback/plan"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	"github.com/harbor-mutual/recant/internal/rollback/tracer"
	"github.com/harbor-mutual/recant/internal/rollback/undone"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/store"
	"github.com/harbor-mutual/recant/internal/suspension"
	"github.com/harbor-mutual/recant/internal/system"
	"github.com/harbor-mutual/recant/internal/system/repair"
	"github.com/harbor-mutual/recant/internal/system/term"
)

// rollbackCalls is the service's one view of rollbacks, conflicts and suspensions.
type rollbackCalls struct {
	*rollback.Rollbacks
	*list.Lists
	*resolve.Resolver
	*suspension.Suspensions
	repairs *repair.Repairs
	system  *system.Records
	terms   *term.Runner
	indexes *index.Index
	// forReplays lacks only the Indexes.
	forReplays replay.Deps
}

// newRollbacks registers the handlers and tasks of rollbacks, conflicts and suspensions.
func newRollbacks(rt *route.Router, host *replica.Host, recs *records.Records, b *budget.Budget, log *slog.Logger, o Options) rollbackCalls {
	terms := term.NewRunner(host, log)
	sys := system.New(rt, recs, terms)
	suspensions := suspension.New(rt, recs, sys, terms)
	rollbacks := record.NewStore(rt, sys)
	history := lookup.New(rt, b, rollbacks)
	linker := link.New(rt, b, terms, rollbacks, history, o.Store.CacheBytes)
	decider := decide.New(rt, b, terms, rollbacks, recs.Transactions())
	indexes := index.New(rt, host, recs, rollbacks, terms, o.ConflictMarkBytes)
	traces := tracer.New(rt, b, terms, sys, rollbacks, history, indexes, log, tracer.Limits{CacheBytes: o.Store.CacheBytes, LeastAllowance: o.SearchAllowance, FewScans: o.FewScans, SmallNews: o.SmallNews})
	finder := linked.New(rt, b, indexes, history)
	lists := list.New(rt, b, recs, rollbacks, traces, indexes, finder)
	planner := plan.New(rt, b, terms, recs, rollbacks, lists)
	undoers := undone.New(rt, rollbacks, decider, planner)
	drive.Register(drive.Deps{
		Router: rt, Log: log, Terms: terms, System: sys, Rollbacks: rollbacks, Linker: linker, Decider: decider, Trace: traces, Planner: planner, Undone: undoers, Marker: indexes,
	})
	requests := rollback.New(rollback.Deps{
		Router: rt, Log: log, System: sys, Rollbacks: rollbacks, Suspensions: suspensions,
		Lookup: history, Linker: linker, Decider: decider, Trace: traces, Lists: lists, Planner: planner, Undone: undoers, SetMarks: indexes.SetMarks,
	})
	resolver := resolve.New(resolve.Deps{
		Router: rt, Budget: b, Terms: terms, System: sys, Rollbacks: rollbacks, Suspensions: suspensions,
		Decider: decider, Trace: traces, Index: indexes, Lists: lists, Linked: finder, Transactions: recs.Transactions(),
	})
	repairs := repair.New(rt, host, sys, terms)
	repairs.AddRecordStep(suspensions.Repair, store.SuspensionsState, store.ReadOnlyState)
	repairs.AddRecordStep(rollback.Repair, store.RollbacksState)
	repairs.AddRecordStep(resolve.Repair, store.RollbacksState)
	repairs.OnGaps = requests.TraceGaps
	forReplays := replay.Deps{Router: rt, Budget: b, Records: recs, Rollbacks: rollbacks, Undone: undoers, Lookup: history, Trace: traces, Lists: lists, Conflicts: indexes, PageKeys: o.ReplayPage}
	if o.TuneReplays != nil {
		o.TuneReplays(&forReplays)
	}
	return rollbackCalls{requests, lists, resolver, suspensions, repairs, sys, terms, indexes, forReplays}
}

func registerMarkMetrics(registry prometheus.Registerer, indexes *index.Index) {
	registry.MustRegister(prometheus.NewCounterFunc(
		prometheus.CounterOpts{Namespace: "recant", Name: "mark_lookups_total", Help: "Times that a read looked for a key in a conflict index, for want of marks in memory."},
		func() float64 { return float64(indexes.LookedUp()) }))
}
