// Package resolve settles conflicts, by writing a resolve on top of the version that was looked at.
//
// One key is resolved in one call (resolve.go). A resolution is a job that resolves all the conflicts
// that pass a filter. It is a system record, driven by the leader of that record's group
// (resolution.go), and each group works through its own conflict index in chunks (settle.go).
//
// Either way, conflicts that transactions link are settled in one transaction (together.go).
package resolve

import (
	"golang.org/x/sync/semaphore"

	"github.com/harbor-mutual/recant/internal/conflict/index"
	"github.com/harbor-mutual/recant/internal/conflict/linked"
	"github.com/harbor-mutual/recant/internal/conflict/list"
	"github.com/harbor-mutual/recant/internal/replication/route"
	"github.com/harbor-mutual/recant/internal/rollback/decide"
	"github.com/harbor-mutual/recant/internal/rollback/record"
	pb "github.com/harbor-mutual/recant/internal/rollback/rollbackpb"
	"github.com/harbor-mutual/recant/internal/sched/budget"
	"github.com/harbor-mutual/recant/internal/suspension"
	"github.com/harbor-mutual/recant/internal/system"
	"github.com/harbor-mutual/recant/internal/system/term"
	"github.com/harbor-mutual/recant/internal/txn"
)

// Deps are what a Resolver is built on.
type Deps struct {
	Router       *route.Router
	Budget       *budget.Budget
	Terms        *term.Runner
	System       *system.Records
	Rollbacks    *record.Store
	Suspensions  *suspension.Suspensions
	Decider      *decide.Decider
	Trace        list.Trace
	Index        *index.Index
	Lists        *list.Lists
	Linked       *linked.Finder
	Transactions *txn.Hub
}

// Resolver is one node's part in every resolve. Its callers have already been authorized.
type Resolver struct {
	rt          *route.Router
	budget      *budget.Budget
	terms       *term.Runner
	system      *system.Records
	rollbacks   *record.Store
	suspensions *suspension.Suspensions
	decider     *decide.Decider
	trace       list.Trace
	index       *index.Index
	lists       *list.Lists
	linked      *linked.Finder
	settlements *txn.Coordinator
	fates       fates
	largeSets   *semaphore.Weighted

	resolve *route.Method[*pb.ResolveOneRequest, *pb.Stamp]
	settle  *route.Method[*pb.SettleRequest, *pb.Settled]
	settled *route.Method[*pb.SettledRequest, *pb.Settled]
	skips   *route.Method[*pb.SkipsRequest, *pb.SkipsResponse]
}

// New registers the node's handlers, and drives the resolutions of the groups that it comes to lead.
func New(d Deps) *Resolver {
	s := &Resolver{
		rt: d.Router, budget: d.Budget, terms: d.Terms, system: d.System, rollbacks: d.Rollbacks,
		suspensions: d.Suspensions, decider: d.Decider, trace: d.Trace, index: d.Index, lists: d.Lists, linked: d.Linked, largeSets: semaphore.NewWeighted(1),
	}
	s.settlements = d.Transactions.Register("resolve", settlementKind{s})
	s.resolve = route.Register(s.rt, "rollback.resolve", route.Leader|route.Writes, s.handleResolve).Metered(needToResolve)
	s.settle = route.Register(s.rt, "rollback.settle", route.Leader, s.handleSettle)
	s.settled = route.Register(s.rt, "rollback.settled", route.Leader, s.handleSettled)
	s.skips = route.Register(s.rt, "rollback.skips", route.Leader, s.handleSkips)
	system.Date(s.system, resolutionPrefix, parseResolution)
	s.terms.Watch(resolutionPrefix, s.driveResolution)
	return s
}

func needToResolve(req *pb.ResolveOneRequest) route.Need {
	return route.Need{Caller: req.GetDetail().GetCaller(), Buffers: true}
}
